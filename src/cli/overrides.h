#pragma once

#include <CLI/CLI.hpp>

#include "drill/file/drill_file.h"

namespace framelock {

/// Adds the flags that replace a drill file's own values, but for its seed.
inline void add_overrides(CLI::App& command, drill::Overrides& overrides) {
  command.add_option("--mbps", overrides.mbps, "Each camera's mean rate")
      ->check(CLI::Range(drill::kMinMbps, drill::kMaxMbps));
  command.add_option("--duration-s", overrides.duration_s, "How long it runs, once on air")
      ->check(CLI::Range(0.1, to_seconds(drill::kMaxDuration)));
  command.add_option("--delay-ms", overrides.delay_ms, "Every production's delay")
      ->check(CLI::Range(1.0, to_ms(kMaxDelay)));
}

}  // namespace framelock
