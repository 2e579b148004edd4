// Linux moves a real-time thread whenever it finds its core taken, however briefly, and the thread starts
// again on cold caches. So a busy worker keeps to one core, for as long as it seldom waits there. Nodes that
// share a machine spread out by that rule, with no word between them (journal/workers-stay-on-their-cores.md).
#pragma once

#include <optional>
#include <vector>

#include "io/run_queue_clock.h"

namespace framelock {

/// For one thread's own use.
class HomeCore {
 public:
  /// Call at each turn.
  void tend(MonoTime now) {
    if (now >= next_look_) look(now);
  }

  /// Whether a thread that has spent the last `span` so is to keep to a core.
  static bool is_to_stay(Duration span, RunQueueClock::Times spent, bool is_at_home);

 private:
  void look(MonoTime now);

  RunQueueClock clock_;
  MonoTime last_look_;
  MonoTime next_look_ = MonoTime::min();
  std::optional<int> home_;
  std::vector<int> allowed_;  ///< The cores that it had before it took a home.
};

}  // namespace framelock
