#pragma once

#include "schedule/store.h"

namespace framelock {

/// By production.
using TimeSpans = std::map<std::string, TimeSpan>;

/// Makes that production's span take this one in.
void widen(TimeSpans& spans, const std::string& production, TimeSpan span);

/// The times from which a router's as-run log may lack cuts for want of room. They are kept in the file of
/// the schedules, which is written in order, so it has a gap before its schedule can forget the cut.
class AsRunGaps {
 public:
  explicit AsRunGaps(schedule::Store& store);

  std::optional<TimeSpan> of(const std::string& production) const;
  void add(const std::string& production, TimeSpan span) { widen(gaps_, production, span); }
  void fill(const std::string& production) { gaps_.erase(production); }
  void expire(ShowTime before);
  /// Call it in each turn, with the times of the rows that a restart would lose.
  void save(TimeSpans in_memory_only);

 private:
  schedule::Store& store_;
  TimeSpans gaps_;
  Buffer saved_;
};

}  // namespace framelock
