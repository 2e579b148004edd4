#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "io/descriptor.h"
#include "io/fault_layer.h"

namespace framelock {

/// One thread that sleeps until a descriptor is readable, a time comes or another thread wakes it.
class Loop {
 public:
  /// While events come closer together than `gather`, the loop sleeps that long and takes them in a bunch.
  /// While it has to wait for a core, it sleeps for `crowded_gather` after every turn, or until it is due.
  explicit Loop(FaultLayer clock = {}, Duration gather = {}, Duration crowded_gather = {});
  ~Loop() { stop(); }

  /// Call before `start`, or from the loop's own thread. Closing the descriptor ends the watch.
  void watch(int fd, std::function<void()> on_readable, bool ends_doze = true);
  /// A dozing loop sleeps through descriptors that do not end a doze, and empties them whenever it wakes. For
  /// its own thread.
  void set_dozing(bool is_dozing) { is_dozing_ = is_dozing; }
  /// Calls `poll` after every event, and by the time that it last returned.
  void start(std::string name, std::function<MonoTime(MonoTime now)> poll);
  /// Waits for the thread to end.
  void stop();
  /// Any thread may call this.
  void wake();

  /// The furthest behind its wake-up time that the loop has been since this was last called.
  Duration take_worst_lag() { return Duration(worst_lag_ns_.exchange(0)); }

 private:
  void wait(MonoTime now, MonoTime due);

  FaultLayer clock_;
  Duration gather_;
  Duration crowded_gather_;
  MonoTime gather_until_;
  MonoTime crowded_until_;
  MonoTime running_since_;
  bool is_dozing_ = false;
  bool is_emptied_ = true;
  Descriptor epoll_;
  Descriptor doze_epoll_;  ///< Of the descriptors that end a doze.
  Descriptor bell_;
  std::deque<std::function<void()>> handlers_;
  std::atomic<bool> rung_ = false;
  std::atomic<Duration::rep> worst_lag_ns_ = 0;
  std::jthread thread_;
};

}  // namespace framelock
