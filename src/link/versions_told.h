#pragma once

#include <cstdint>

namespace framelock {

/// What a node's probes say of its versions of the show.
struct VersionsTold {
  std::uint64_t held = 0;        ///< The newest that can be fetched from it.
  std::uint64_t in_use = 0;      ///< The one that it runs.
  std::uint32_t file = 0;        ///< Part of that one's Show::digest.
  std::uint32_t seats = 0;       ///< A digest of who it takes to hold each schedule.
  bool is_taking_newer = false;  ///< A newer one is on its way to it, and has not stalled.

  bool operator==(const VersionsTold&) const = default;
};

}  // namespace framelock
