// Tells whether a start is the one that the design cannot make safe: two routers start alone, and one's disk
// has been put back to about when the other dropped out. It keeps its own account of what each disk could
// know, so that it shares no mistake with the routers' papers.
#pragma once

#include "schedule/member.h"

namespace framelock::schedule::sim {

/// What a process has done and heard. Its disk knows as much as it did when its last save began.
struct Knowledge {
  Point saved;
  std::uint64_t promised = 0;
  Point heard;                       ///< The furthest that it or any sender had come.
  std::map<int, Point> peers_saved;  ///< By member, as of their last reports while they ran together.
  bool is_put_back = false;          ///< It counts as such until it has saved a generation.

  static Knowledge of(const Stored& disk) {
    const Point point = Ledger::restore(disk).value_or(Ledger{}).point();
    return {.saved = point, .promised = disk.papers.number, .heard = point};
  }
};

/// `furthest` is the most that any disk of that member has held.
bool is_unseen_rollback(int member, const Knowledge& disk, const Knowledge& furthest,
                        const Knowledge& partner);

}  // namespace framelock::schedule::sim
