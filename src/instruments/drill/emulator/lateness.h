// How long after their time packets were delivered.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "time/time.h"

namespace framelock {

/// One thread at a time adds, and any may read.
struct Lateness {
  static constexpr Duration kStep = 10us;
  static constexpr std::size_t kSteps = 10'000;

  std::array<std::atomic<std::uint64_t>, kSteps> packets{};  ///< The last step has all that were later still.
  std::atomic<Duration> worst{};

  void add(Duration late, std::size_t count);
};

/// The sum of several, as they stood.
class LatenessTotals {
 public:
  void add(const Lateness& lateness);
  Duration quantile(double share) const;
  Duration worst() const { return worst_; }

 private:
  std::vector<std::uint64_t> running_ = std::vector<std::uint64_t>(Lateness::kSteps);
  Duration worst_{};
};

}  // namespace framelock
