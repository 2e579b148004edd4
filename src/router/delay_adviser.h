#pragma once

#include <deque>

#include "node/status.h"
#include "router/hindsight.h"

namespace framelock {

/// Tells the engineer, for each venue and output, how much of the delay is to spare, and what delay would
/// have been clean.
class DelayAdviser {
 public:
  void add(MonoTime now, Id venue_or_output, Duration delay, const Advice& advice);
  /// It forgets what has left the show.
  void report(MonoTime now, const Show& show, Status& status);

 private:
  /// The greatest value of the last `kSteps` steps.
  class Peak {
   public:
    explicit Peak(Duration span) : step_(span / kSteps) {}
    void add(MonoTime now, Duration value);
    std::optional<Duration> get(MonoTime now) const;

   private:
    static constexpr int kSteps = 12;
    Duration step_;
    std::deque<std::pair<MonoTime, Duration>> steps_;
  };
  struct Subject {
    Peak shortfall{2s};
    Peak minute{1min};
    Peak hour{1h};
  };

  std::map<Id, Subject> subjects_;
};

}  // namespace framelock
