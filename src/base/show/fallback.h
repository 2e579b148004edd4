// What an output goes to when its source is dead. docs/fallback.md explains it.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "time/time.h"
#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

inline constexpr std::size_t kMaxFallbacks = 4;
inline constexpr Duration kLeastFallbackAfter = 100ms;
inline constexpr Duration kMaxFallbackAfter = 60s;

inline constexpr std::string_view kBlackStill = "still/black";
inline constexpr std::string_view kBarsStill = "still/bars";

/// A source that the routers make themselves.
struct Still {
  Id id{};
  std::string name;            ///< "still/black", "still/bars" or "still/slate.png".
  std::filesystem::path file;  ///< Empty for the first two.
  Buffer bytes;                ///< Of the file, in a show that was read from a version.

  /// A .jxs file, which suits only one format.
  bool is_codestream() const;
  /// A still is named after its file, and a + parts the layers of a take.
  std::optional<std::string> mistake_in_name() const;
};

struct Fallback {
  std::vector<Id> sources;  ///< Cameras and stills, the best first. Empty for no fallback.
  Duration after = 1s;      ///< Of repeats.
  /// If some of `sources` stand in only for their own venue's cameras: the list for each venue that has one,
  /// and under Id{} for the rest.
  std::map<Id, std::vector<Id>> by_venue;

  /// Those that may stand in for a camera of that venue.
  const std::vector<Id>& sources_for(Id venue) const;
};

}  // namespace framelock
