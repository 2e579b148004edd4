#pragma once

#include <algorithm>
#include <deque>

#include "schedule/seats.h"

namespace framelock::schedule {

/// Where a router's horizon has lately been. A slot is not late until its owner has had time to close it, and
/// while routers catch up they can do that only as the horizon moves.
class Horizons {
 public:
  void note(MonoTime now, FrameNumber horizon) {
    if (past_.empty() || past_.back().second != horizon) past_.emplace_back(now, horizon);
    while (past_.size() > 1 && past_[1].first < now - kKeptFor) past_.pop_front();
  }
  /// The oldest that it has, if that was later than `time`.
  FrameNumber at(MonoTime time) const {
    const auto after = std::ranges::upper_bound(past_, time, {}, &Entry::first);
    return (after == past_.begin() ? after : std::prev(after))->second;
  }

 private:
  using Entry = std::pair<MonoTime, FrameNumber>;
  static constexpr Duration kKeptFor = 4s;

  std::deque<Entry> past_;
};

}  // namespace framelock::schedule
