#pragma once

#include <optional>

#include "time/time.h"

namespace framelock {

/// Totals of one kind of packet, one way on one path.
struct PacketCount {
  double all = 0;
  double lost = 0;
};

/// Finds the spells in which a path keeps losing packets, from their count a second after a second. The
/// link's own estimate of loss is made to be steady, and so is many seconds late at both ends of one.
class LossWatch {
 public:
  struct Spell {
    MonoTime start;
    MonoTime end;  ///< Of its last lossy second.
    double loss = 0;
  };

  /// Returns the spell that stands, if one does.
  std::optional<Spell> follow(MonoTime now, PacketCount count);

 private:
  struct Reading {
    MonoTime at;
    PacketCount count;
  };

  std::optional<Reading> last_;
  Reading first_;       ///< From before the losses that are in `excess_`.
  Reading last_lossy_;  ///< From just after the newest of them.
  int lossy_seconds_ = 0;
  double excess_ = 0;  ///< Lost packets beyond what a sound path may lose: Page's cumulative sum.
  bool is_spell_ = false;
};

}  // namespace framelock
