// Each command adds itself to the program, with a callback that does its work. The callback reports a
// failure by throwing: CLI::RuntimeError(status) exits quietly, and anything else is printed, with status 2.
#pragma once

#include <CLI/CLI.hpp>

namespace framelock {

class DeskClient;

/// Status 1 is left for a command that ran and whose answer is no: a refused take, or a failed drill.
inline constexpr int kCouldNotRun = 2;

// Setting up.
void add_init(CLI::App& app);
void add_secrets(CLI::App& app);
void add_check(CLI::App& app);
void add_up(CLI::App& app);
void add_join(CLI::App& app);
void add_reset(CLI::App& app);

// Changing the show.
void add_apply(CLI::App& app);
void add_show(CLI::App& app);
void add_reload(CLI::App& app);
void add_drain(CLI::App& app);
void add_production(CLI::App& app);
void add_upgrade(CLI::App& app);
/// No production can take an order until the catalogue runs. Its own order needs the show's key.
void order_catalogue_if_it_waits(const DeskClient& desk, const std::string& production);
/// Waits, and prints whether it is live. Throws if it is not. It does not start without `survivor`, if that
/// names a router.
void order_start(const DeskClient& desk, const std::string& production, const std::string& survivor,
                 bool as_json);

// Running nodes.
void add_nodes(CLI::App& app);
void add_hand_off(CLI::App& app);
void add_srt_in(CLI::App& app);
void add_record(CLI::App& app);

// Operating.
void add_take(CLI::App& app);
void add_status(CLI::App& app);
void add_incidents(CLI::App& app);
void add_start(CLI::App& app);
void add_token(CLI::App& app);
void add_backup(CLI::App& app);
void add_restore(CLI::App& app);

// Rehearsing.
void add_drill(CLI::App& app);
void add_rehearse(CLI::App& app);
void add_emulator(CLI::App& app);
void add_simulate(CLI::App& app);

}  // namespace framelock
