#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "desk/desk.h"

namespace framelock {

/// After a stall, the API's thread reads what has waited in no particular order: a new connection, for one,
/// must first be accepted. This holds those commands for one beat, and puts each sender's back in their
/// order.
class StallQueue {
 public:
  static constexpr Duration kBeat = 50ms;

  struct Entry {
    Press press;
    std::function<void(const Answer&)> done;
  };

  explicit StallQueue(MonoTime now) : last_beat_(now) {}

  /// Whether a command that is read now is to be added, and not sent on.
  bool is_gathering(MonoTime now) const { return follows_stall_ || is_late(now); }
  void add(Entry entry);
  /// Call it every kBeat. It returns those that are to be sent on.
  std::vector<Entry> beat(MonoTime now);

 private:
  bool is_late(MonoTime now) const { return now - last_beat_ > 3 * kBeat; }

  MonoTime last_beat_;
  bool follows_stall_ = false;
  std::vector<Entry> entries_;
  std::ptrdiff_t due_ =
      0;  ///< How many, from the front, were held at the last beat or go before one that was.
};

}  // namespace framelock
