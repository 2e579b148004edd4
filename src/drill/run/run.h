#pragma once

#include <filesystem>

#include "drill/file/drill_file.h"

namespace framelock::drill {

/// Starts the drill's cluster on this machine, plays the file against it, and leaves the record in `out`.
/// With `stay`, the show then stays on air until Ctrl-C.
/// Returns whether every check held. Throws if the drill could not run.
bool run_drill(const std::filesystem::path& file, const Overrides& overrides,
               const std::filesystem::path& out, bool stay);

}  // namespace framelock::drill
