#pragma once

#include "as_run/row.h"
#include "node/records.h"
#include "schedule/ledger.h"
#include "show/show.h"

namespace framelock {

/// The schedule says what should have aired, and not whether it was in time to. This marks the rows of which
/// a router cannot tell. A booking is marked as a guess, so a router that can tell has the last word.
class RowDoubts {
 public:
  explicit RowDoubts(Records& records);

  void on_show(const Show& before, const Show& after, ShowTime now);
  /// Call it in each turn in which the router is in the production's generation.
  void note_ticks(const Production& production, const schedule::Ledger& ledger, ShowTime now);
  /// The router stops in good order.
  void close();

  /// Whether it was there when that volume stopped, and so knows that nothing aired after what was `saved`.
  bool saw_the_end(VolumeId volume, ShowTime saved) const;
  void mark(Id production, const LogNumbers& log, const NumberedRow& numbered, AsRun& row);

 private:
  struct Ticks {
    VolumeId volume{};
    FrameNumber next = 0;
    /// From the first frame up to the second, it had each tick only after the frame had been due.
    std::map<FrameNumber, FrameNumber> late;
  };

  Records& records_;
  std::map<Id, Ticks> ticks_;  ///< By production.
  /// How far it has followed its last few volumes, in this run or in one that stopped in good order.
  std::map<VolumeId, ShowTime> followed_until_;
  std::map<Id, FrameNumber> levels_stopped_;  ///< By output, until its notice.
};

}  // namespace framelock
