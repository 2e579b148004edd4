// Plays a drill in simulated time, with the production code of every role, and the drill's own judge.
#pragma once

#include <functional>

#include "drill/file/drill.h"
#include "drill/judge/verdict.h"

namespace framelock::sim {

/// A long drill is judged in parts of this length, so that its record need not be kept.
inline constexpr Duration kJudgedPart = 20min;

struct Outcome {
  /// Of the first part that failed, or else the last. Its figures for switches are for all parts so far.
  drill::Verdict verdict;
  std::vector<std::string> faults;  ///< Beyond the judge's checks.
  Duration to_air{};                ///< From the first node's start until every output had a picture.
  Duration longest_rejoin{};        ///< From a router's restart until it voted again.
  Duration dark_after_events{};     ///< From the undoing of the last event until the last repeat.

  bool passed() const { return verdict.passed() && faults.empty(); }
  std::string to_string() const;
};

/// The same drill always gives the same outcome. `on_part` is called after each part, with its record gone.
Outcome play(const drill::Drill& drill,
             const std::function<void(Duration played, const Outcome&)>& on_part = {});

}  // namespace framelock::sim
