// Each command adds itself to the program, with a callback that does its work. The callback reports a
// failure by throwing: CLI::RuntimeError(status) exits quietly, and anything else is printed, with status 2.
#pragma once

#include <CLI/CLI.hpp>

namespace framelock {

/// Status 1 is left for a command that ran and whose answer is no: a refused take, or a failed drill.
inline constexpr int kCouldNotRun = 2;

// Setting up.
void add_init(CLI::App& app);
void add_secrets(CLI::App& app);
void add_check(CLI::App& app);
void add_up(CLI::App& app);

// Running nodes.
void add_nodes(CLI::App& app);
void add_hand_off(CLI::App& app);

// Operating.
void add_take(CLI::App& app);
void add_status(CLI::App& app);
void add_incidents(CLI::App& app);
void add_start(CLI::App& app);
void add_token(CLI::App& app);

// Rehearsing.
void add_drill(CLI::App& app);
void add_rehearse(CLI::App& app);
void add_emulator(CLI::App& app);
void add_simulate(CLI::App& app);

}  // namespace framelock
