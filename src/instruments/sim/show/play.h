// Plays a drill in simulated time, with the production code of every role, and the drill's own judge.
#pragma once

#include <functional>

#include "drill/file/drill.h"
#include "drill/report/report.h"

namespace framelock::sim {

/// A long drill is judged in parts of this length, so that its record need not be kept.
inline constexpr Duration kJudgedPart = 20min;

/// The verdict is that of the first part that failed, or else the last, with the switches of all parts so
/// far.
struct Outcome : drill::Outcome {
  std::uint64_t media_bytes = 0;  ///< From venues to hubs in that part, headers included.
  std::uint64_t hub_bytes = 0;    ///< The same, from hubs to other hubs.
  std::uint64_t needed_bytes = 0;
  std::map<Role, double> cores;  ///< That the work of all a role's nodes would take in that part.
  Duration to_air{};             ///< From the first node's start until every output had a picture.
  Duration longest_rejoin{};     ///< From a router's restart until it voted again.
  Duration dark_after_events{};  ///< From the undoing of the last event until the last repeat.

  std::string to_string() const;
};

/// The same drill always gives the same outcome. `on_part` is called after each part, with its record gone.
Outcome play(const drill::Drill& drill,
             const std::function<void(Duration played, const Outcome&)>& on_part = {});

}  // namespace framelock::sim
