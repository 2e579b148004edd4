#pragma once

#include <memory>

#include "time/time.h"
#include "wire/port.h"

namespace framelock {

class Observer;
struct WorkerKit;

/// A node's threads. The first is control, and worker w is thread w + 1.
inline constexpr int kControlThread = 0;

/// All that a node's logic gets from the machine. A process has one kind, and the simulator another.
/// Any thread may call it.
class Host {
 public:
  virtual ~Host() = default;

  virtual Port& port(int thread) = 0;
  /// The host's own idea of TAI at `now`. It may be wrong, and may step.
  virtual ShowTime wall(MonoTime now) = 0;
  /// Fit for keys in a process, and seeded in the simulator.
  virtual std::uint64_t random() = 0;
  /// The processor time that one of the node's threads has used.
  virtual Duration cpu_time(int thread) const = 0;
  /// The time that it has spent in its turns, with all that it had to wait for in them.
  virtual Duration busy_time(int thread) const = 0;
  /// How often its sockets have had no room for what arrived.
  virtual std::uint64_t overflows(int thread) const = 0;

  /// For one media thread. It does nothing, unless a drill is watching this node (media/observer.h).
  virtual std::unique_ptr<Observer> make_observer(WorkerKit& kit) = 0;
};

}  // namespace framelock
