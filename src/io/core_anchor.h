// Linux moves a real-time thread to another core whenever a more urgent one wakes on its own, however
// briefly. A worker then loses its caches in the middle of a frame. If it may not move, the other thread
// takes a free core instead, or the worker waits the few microseconds
// (journal/workers-stay-on-their-cores.md).
#pragma once

#include <sched.h>

#include <vector>

namespace framelock {

/// For one thread's own use.
class CoreAnchor {
 public:
  CoreAnchor();

  /// Keeps the thread to the core that it is on.
  void hold();
  /// Gives it back the cores that it had, unless somebody has given it others meanwhile.
  void release();

 private:
  using CoreSet = std::vector<cpu_set_t>;

  CoreSet allowed_;
  CoreSet held_;
  CoreSet found_;
  bool is_held_ = false;
};

}  // namespace framelock
