// The times at which one of a node's threads should have run, and did not.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "time/time.h"

namespace framelock {

/// From a thread's last turn until it has run again, and has had time to catch up.
struct Standstill {
  ShowTime begin;
  ShowTime end;
};

/// Finds the standstills of one thread.
class StandstillWatch {
 public:
  /// The thread was last polled at `polled`, and asked to be again at `due`.
  void expect(MonoTime polled, MonoTime due) {
    polled_ = polled;
    due_ = std::max(polled, due);
  }
  /// How long it has stood still, at the start of the next poll. Zero if that is in time.
  Duration length(MonoTime now) const { return now - kLate > due_ ? now - polled_ : 0ns; }
  /// Likewise. `time` is the show's at `now`.
  std::optional<Standstill> check(MonoTime now, ShowTime time) const {
    if (length(now) == 0ns) return std::nullopt;
    return Standstill{time - length(now), time + std::min(length(now), kLongestCatchingUp)};
  }

 private:
  /// Less than the shortest hold-up that counts against a path.
  static constexpr Duration kLate = 10ms;
  /// After a longer stop, most of what was missed is too old to send.
  static constexpr Duration kLongestCatchingUp = 500ms;

  MonoTime polled_;
  MonoTime due_ = kNever;
};

/// Those of all a node's threads, for as long as a report on its paths can speak of their time.
class RecentStandstills {
 public:
  void add(Standstill added) {
    std::erase_if(all_, [&](const Standstill& old) {
      if (old.end < added.begin || added.end < old.begin) return false;
      added = {std::min(old.begin, added.begin), std::max(old.end, added.end)};
      return true;
    });
    all_.push_back(added);
  }
  /// One that has yet to begin is from before a step of the show's time.
  void forget_old(ShowTime now) {
    std::erase_if(all_, [&](const Standstill& old) { return old.end + kLife < now || old.begin > now; });
  }
  const std::vector<Standstill>& all() const { return all_; }

 private:
  static constexpr Duration kLife = 1s;

  std::vector<Standstill> all_;
};

}  // namespace framelock
