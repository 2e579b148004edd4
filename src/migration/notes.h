// What releases up to 3.0.0 kept in `.last-good`, in a machine's state folder.
#pragma once

#include <filesystem>

#include "show/pins.h"
#include "show/show.h"

namespace framelock::migration {

/// The numbers that the show's receivers gave their destinations, as far as this machine has them.
Pins read_old_pins(const std::filesystem::path& state, const Show& show);

/// The copies that this machine's routers kept of the last file that they ran.
std::vector<std::filesystem::path> last_good_files(const std::filesystem::path& state,
                                                   const std::filesystem::path& show_file, const Show& show);

/// Moves the node's incidents, and its note of who sends to its inputs.
void move_old_notes(const std::filesystem::path& state, const Show& show, Id node,
                    const std::filesystem::path& home);

}  // namespace framelock::migration
