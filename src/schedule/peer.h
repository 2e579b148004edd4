#pragma once

#include "schedule/ledger_post.h"
#include "schedule/timing.h"

namespace framelock::schedule {

/// What a member has lately heard from the newest life that it knows of in another seat. This only guides
/// timing.
struct Peer {
  Id node{};
  Life life;
  FrameNumber first = kNoTick;  ///< As in its seat. Each later life there has a later one.

  Standing standing;  ///< From the last report to arrive.
  MonoTime heard = MonoTime::min();
  MonoTime missed_since;       ///< When that seat's router was last heard in any life, or first looked for.
  FrameNumber next = kNoTick;  ///< Its first uncommitted tick.
  Hop third_hop{0ns};          ///< Between it and the other peer.

  MonoTime repeat_due = MonoTime::min();  ///< When the batches that it has not confirmed are sent again.
  /// A ledger or a long log is not sent again before this time, unless the peer has got as far as that tick.
  MonoTime catch_up_due = MonoTime::min();
  FrameNumber catch_up_to = kForever;
  ParcelPtr parcel;  ///< For it to catch up by.
  MonoTime parcel_wanted;
  std::optional<LedgerLabel> label;  ///< From the last report to arrive.
};

/// What a member has last told one router.
struct Told {
  Standing standing;
  std::vector<Life> heard;
  bool wants_ledger = false;
  MonoTime report_due = MonoTime::min();
  /// The same generation's ledger is not enclosed for the same life again before this time.
  MonoTime ledger_due = MonoTime::min();
  std::pair<Life, Generation> ledger_sent;
  ParcelPtr parcel;  ///< Of that ledger, if it is long.
  MonoTime parcel_wanted;
};

}  // namespace framelock::schedule
