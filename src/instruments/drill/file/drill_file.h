// Reads a drill file (docs/internals/drill-file.md). Every mistake throws an InputError.
#pragma once

#include <filesystem>

#include "drill/file/drill.h"

namespace framelock::drill {

inline constexpr Duration kMaxDuration = 48h;
inline constexpr double kMinMbps = 0.01;
inline constexpr double kMaxMbps = 10'000;

/// What the command line puts in place of the file's own values.
struct Overrides {
  std::optional<double> mbps;
  std::optional<double> duration_s;
  std::optional<double> delay_ms;
  std::optional<std::uint64_t> seed;
};

/// Touches no file: `origin` only names the text in errors. Events that would begin after the drill's end
/// are checked, and left out.
Drill parse_drill(std::string_view text, const std::filesystem::path& origin = "drill.toml",
                  const Overrides& overrides = {});

}  // namespace framelock::drill
