#pragma once

#include <filesystem>

#include "drill/file/drill_file.h"

namespace framelock::drill {

enum class EmulatorForm : std::uint8_t { kProcess, kLayer };

struct RunOptions {
  std::filesystem::path out;             ///< Where the record is left.
  bool stay = false;                     ///< The show then stays on air until Ctrl-C.
  bool watch_stalls = true;              ///< Without the watch, no stall excuses anything.
  std::optional<EmulatorForm> emulator;  ///< By default, the layer for a large drill.
  std::filesystem::path next_release;    ///< The program that nodes are upgraded to. By default, this one.
};

/// Starts the drill's cluster on this machine, and plays the file against it.
/// Returns whether every check held. Throws if the drill could not run.
bool run_drill(const std::filesystem::path& file, const Overrides& overrides, const RunOptions& options);

}  // namespace framelock::drill
