// Each command adds itself to the program, with a callback that does its work. The callback reports a
// failure by throwing: CLI::RuntimeError(status) exits quietly, and anything else is printed, with status 2.
#pragma once

#include <CLI/CLI.hpp>

namespace framelock {

// Setting up.

// Running nodes.

// Operating.

// Rehearsing.
void add_emulator(CLI::App& app);

}  // namespace framelock
