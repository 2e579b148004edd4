#pragma once

#include "incident/incidents.h"
#include "node/alarm_log.h"

namespace framelock {

/// A line for the start and the end of each incident. It waits until the nodes have had their say, since at
/// first an effect may pass for an incident of its own.
class IncidentLog {
 public:
  explicit IncidentLog(ShowTime started) : logged_until_(started) {}

  /// `facts` may be a month's.
  std::vector<AlarmLog::Line> follow(ShowTime now, const Facts& facts);

 private:
  ShowTime logged_until_;
  std::set<FactId> begun_;  ///< The facts of incidents whose start is logged, and whose end is not.
};

}  // namespace framelock
