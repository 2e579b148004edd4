// Routers that have committed the same ticks must hold the same state. Only a bug, bad memory or unlike
// builds can break that, so each report carries a checksum of the state, and this compares them.
#pragma once

#include <deque>

#include "schedule/ledger.h"

namespace framelock::schedule {

/// One router's comparisons with its peers, for one stay in one generation.
class CrossCheck {
 public:
  explicit CrossCheck(int self) : self_(self) {}

  /// Call whenever the ledger may have moved on.
  void follow(const Ledger& ledger);
  /// Of the state as it was last followed.
  std::uint32_t checksum() const { return history_.empty() ? 0 : history_.back().checksum; }
  /// Whether the state, which has had no tick since it was last followed, still has that checksum.
  bool is_intact(const ScheduleState& state) const;
  /// The peer's state had this checksum after `tick`.
  void hear(int peer, FrameNumber tick, std::uint32_t checksum);
  void forget(int peer) { peers_[peer] = {}; }

  /// The last tick after which a peer has had the same state.
  FrameNumber agreed() const { return agreed_; }
  /// The last tick through which this router has kept a state that a peer has had too.
  FrameNumber confirmed() const;
  /// It differs from both peers.
  bool is_outvoted() const;
  /// It differs from `peer`, and the third router has not agreed with it since.
  bool is_in_dispute_with(int peer) const;

 private:
  /// A state that this router held through these ticks.
  struct Held {
    TickRange ticks;
    std::uint32_t checksum = 0;
  };
  struct Comparison {
    std::optional<std::pair<FrameNumber, std::uint32_t>> waiting;  ///< For this router to commit its tick.
    FrameNumber compared = kNoTick;
    std::optional<FrameNumber> differs_since;
  };

  void compare(Comparison& peer, FrameNumber tick, std::uint32_t checksum);

  int self_;
  FrameNumber began_ =
      kNoTick;  ///< The last tick of the state that it began with, which it shares with a peer.
  FrameNumber changed_ = kNoTick;  ///< Of the state as it was last followed.
  std::deque<Held> history_;
  PerMember<Comparison> peers_;
  FrameNumber agreed_ = kNoTick;
};

}  // namespace framelock::schedule
