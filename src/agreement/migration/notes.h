// What releases up to 3.0.0 kept in `.last-good`, in a machine's state folder.
#pragma once

#include <filesystem>

#include "show/placing/pins.h"
#include "show/show.h"

namespace framelock::migration {

/// The numbers that the show's receivers gave their destinations, as far as this machine has them.
Pins read_old_pins(const std::filesystem::path& state, const Show& show);

/// Where a node kept a copy of the last file that it ran.
std::filesystem::path last_good_file(const std::filesystem::path& state,
                                     const std::filesystem::path& show_file, const std::string& node);
/// Those that this machine's routers have.
std::vector<std::filesystem::path> last_good_files(const std::filesystem::path& state,
                                                   const std::filesystem::path& show_file, const Show& show);
/// Once the show has been founded, they have no say in the founding of another.
void retire_last_good_files(const std::filesystem::path& state, const std::filesystem::path& show_file,
                            const Show& show);

/// Moves the node's incidents, and its note of who sends to its inputs.
void move_old_notes(const std::filesystem::path& state, const Show& show, Id node,
                    const std::filesystem::path& home);

}  // namespace framelock::migration
