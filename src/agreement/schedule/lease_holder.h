// A receiver's side of one production's leases. It has no socket or clock.
#pragma once

#include "schedule/lease_messages.h"

namespace framelock {

/// Each output goes by the newest lease that names it, since a router leaves out those that its file lacks.
class LeaseHolder {
 public:
  /// Holds and leases further than this from the newest lease are refused, which bounds what is kept.
  static constexpr FrameNumber kFurthestHold = 256;

  /// `random` must differ from one process to the next.
  explicit LeaseHolder(std::uint64_t random) : incarnation_(random | 1) {}

  HolderIncarnation incarnation() const { return incarnation_; }
  bool is_listed() const { return newest_.holder == incarnation_; }

  /// Returns whether it may have changed an answer of `expected` that was not null.
  bool hear(const Lease& lease);
  /// Returns the part of the hold that it promises to keep.
  Hold promise(Hold hold);

  /// What the leases have the output show, whether or not that may be played. Null if they do not say.
  const Sources* expected(Id output, FrameNumber frame) const;
  /// The sources of which a copy of this frame may be played, or null. It counts as played from now on.
  const Sources* play(Id output, FrameNumber frame);
  /// Whether two leases of one tick have had the output show different sources in that frame.
  bool is_disputed(Id output, FrameNumber frame) const;

 private:
  /// As in Lease.
  struct Terms {
    FrameNumber tick = 0;
    FrameNumber reach = 0;
    HolderIncarnation holder = kNoHolder;
  };
  using Shown = std::map<FrameNumber, Sources>;
  struct Output {
    Terms terms;
    Shown cuts;  ///< By that lease, and before its first frame by older ones.
    // What the holder has said and done past that lease's tick.
    std::set<FrameNumber> holds;
    FrameNumber last_played = 0;
    std::set<FrameNumber> disputed;

    /// With another router's lease of the same tick.
    void compare(const Shown& told);
    // These return the same as `hear`.
    bool renew(const Terms& newer, const Shown& told);
    bool forget_before(FrameNumber tick);
  };

  HolderIncarnation incarnation_;
  FrameNumber generation_ = 0;
  Terms newest_;
  std::map<Id, Output> outputs_;
};

}  // namespace framelock
