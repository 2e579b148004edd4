#pragma once

#include "node/status.h"
#include "time/time.h"

namespace framelock {

/// Turns the alarms that stand at one moment after another into a line for each start and each end.
class AlarmLog {
 public:
  struct Line {
    bool starts = false;
    std::string text;
  };

  /// A text may quote what a stranger sent, which must not pass for a line of its own.
  static Line line(bool starts, std::string text);

  /// An alarm is known by its kind and subject, since its text may hold a figure that keeps changing.
  std::vector<Line> follow(MonoTime now, const std::vector<Alarm>& alarms);

 private:
  std::map<std::pair<std::string, std::string>, MonoTime> started_;
};

}  // namespace framelock
