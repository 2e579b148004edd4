// Linux moves a real-time thread whenever it finds its core taken, however briefly, and the thread starts
// again on cold caches. So a busy worker keeps to one core, for as long as it seldom waits there. Nodes that
// share a machine spread out by that rule, with no word between them (journal/home-cores.md).
#pragma once

#include <optional>
#include <vector>

#include "io/home_guard.h"
#include "io/run_queue_clock.h"

namespace framelock {

/// For the use of the thread that made it.
class HomeCore {
 public:
  /// Call after each turn, with the time at which the next is due.
  void tend(MonoTime now, MonoTime due);

  /// Whether a thread that has spent the last `span` so is to keep to a core.
  static bool is_to_stay(Duration span, RunQueueClock::Times spent, bool is_at_home);

 private:
  void look(MonoTime now);
  void leave();

  RunQueueClock clock_;
  MonoTime last_look_;
  MonoTime next_look_ = MonoTime::min();
  std::optional<int> home_;
  std::vector<int> allowed_;  ///< The cores that it had before it took a home.
  HomeGuard guard_;
  MonoTime expected_;  ///< As the guard was last told.
};

}  // namespace framelock
