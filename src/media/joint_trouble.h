// Remembers when the paths to one peer were briefly in trouble together. Parity covers any one of them.
#pragma once

#include <deque>
#include <span>

#include "time/time.h"

namespace framelock {

class JointTrouble {
 public:
  /// What one path did with the packets of one interval.
  struct Passage {
    Duration way{};  ///< The longest that they took, or Duration::max() if many were lost.
    bool is_troubled = false;
  };

  /// Takes each interval in turn, with a passage for each path that was used.
  void add(MonoTime now, std::span<const Passage> passages);
  /// Whether, lately and after `since`, one path would have done where several took longer than this.
  bool has_exceeded(MonoTime now, MonoTime since, Duration longest_way) const;

 private:
  struct Spell {
    MonoTime at;
    Duration best_way{};
    Duration second_worst_way{};
  };

  std::deque<Spell> spells_;
  int troubled_intervals_ = 0;  ///< In a row.
};

}  // namespace framelock
