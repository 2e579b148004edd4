// Remembers when the paths to one peer were briefly in trouble together. Parity covers any one of them.
//
// A machine that stands still, at either end, holds up or drops what is on its way by the slow paths, and
// spares what the quick ones have just delivered. So what was on its way in a standstill is no evidence.
#pragma once

#include <deque>
#include <span>

#include "media/standstills.h"

namespace framelock {

class JointTrouble {
 public:
  /// What one path did with the packets of one interval.
  struct Passage {
    Duration way{};  ///< The longest that they took, or Duration::max() if many were lost.
    bool is_troubled = false;
  };

  /// From the first packet of an interval leaving until the last would usually have arrived.
  struct OnTheWay {
    ShowTime begin;
    ShowTime end;
  };

  /// Takes each interval in turn, with a passage for each path that was used, and both ends' standstills.
  void add(MonoTime now, OnTheWay when, std::span<const Passage> passages,
           std::span<const Standstill> standstills);
  /// A thread can tell of its standstill only afterwards, when the interval may have been added.
  void take_back(std::span<const Standstill> standstills);
  /// Whether, lately and after `since`, one path would have done where several took longer than this.
  bool has_exceeded(MonoTime now, MonoTime since, Duration longest_way) const;

 private:
  struct Spell {
    MonoTime at;
    OnTheWay when;
    Duration best_way{};
    Duration second_worst_way{};
  };

  std::deque<Spell> spells_;
  int troubled_intervals_ = 0;  ///< In a row.
};

}  // namespace framelock
