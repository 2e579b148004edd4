// One slot: an instance of Paxos whose two possible values are its owner's batch, and empty.
#pragma once

#include <memory>

#include "schedule/seats.h"
#include "wire/bytes.h"

namespace framelock::schedule {

using Ballot = std::int32_t;
inline constexpr Ballot kNoBallot = -1;
inline constexpr Ballot kOwnersBallot = 0;
inline constexpr Ballot kGiveUpBallot = 1;  ///< Those above it are classic, and led by member `ballot % 3`.
inline constexpr Ballot kLastBallot = 1 << 30;

enum class Value : std::uint8_t { kNone, kEmpty, kBatch };

/// All that one router has said of a slot. It only moves forward, so the newest makes up for any lost.
struct Stance {
  Ballot promised = kNoBallot;
  Ballot voted = kNoBallot;
  Value vote = Value::kNone;
  Value decided = Value::kNone;

  bool is_blank() const { return *this == Stance{}; }
  bool is_decided() const { return decided != Value::kNone; }
  bool gave_up() const { return promised == kGiveUpBallot && voted == kNoBallot; }
  bool names_batch() const { return vote == Value::kBatch || decided == Value::kBatch; }
  bool is_valid() const;

  bool operator==(const Stance&) const = default;
};

/// An encoded Batch. Slots never look inside.
using BatchBytes = std::shared_ptr<const Buffer>;

/// One router's knowledge of a slot. Every function but `hear` and `learn` is a vote of some kind, which the
/// caller must have the right to cast.
struct Slot {
  PerMember<Stance> stances;
  BatchBytes batch;  ///< Set whenever a stance names it.

  void hear(int peer, const Stance& stance);
  /// Decides, if a peer has or if two votes agree.
  void learn(int self);

  /// The owner's one move. A null batch closes the slot empty.
  void close(int self, BatchBytes offer);
  void give_up(int self);
  /// Casts any vote that the others' stances call for.
  void follow(int self, int owner);
  /// Promises a peer's classic ballot, or proposes in its own once a peer has promised that.
  void join_ballot(int self);
  /// Starts a classic ballot above all that it has promised.
  void lead_ballot(int self);

  bool operator==(const Slot&) const = default;

 private:
  void cast(int self, Ballot ballot, Value value);
};

}  // namespace framelock::schedule
