#include "schedule/slot.h"

#include <algorithm>
#include <tuple>

namespace framelock::schedule {

bool Stance::is_valid() const {
  return kNoBallot <= voted && voted <= promised && promised <= kLastBallot && vote <= Value::kBatch &&
         decided <= Value::kBatch && (voted == kNoBallot) == (vote == Value::kNone);
}

void Slot::hear(int peer, const Stance& stance) {
  Stance& known = stances[peer];
  if (known.is_decided()) return;
  if (stance.is_decided()) {
    known.decided = stance.decided;
  } else if (std::tie(stance.promised, stance.voted) > std::tie(known.promised, known.voted)) {
    known = stance;
  }
}

void Slot::learn(int self) {
  Stance& mine = stances[self];
  for (int member = 0; member < kMembers && !mine.is_decided(); ++member) {
    const Stance& one = stances[member];
    const Stance& other = stances[(member + 1) % kMembers];
    if (one.is_decided()) {
      mine.decided = one.decided;
    } else if (one.voted != kNoBallot && one.voted == other.voted) {
      mine.decided = one.vote;
    }
  }
}

void Slot::cast(int self, Ballot ballot, Value value) {
  stances[self] = {.promised = ballot, .voted = ballot, .vote = value};
  learn(self);
}

void Slot::close(int self, BatchBytes offer) {
  if (stances[self].is_decided() || batch) return;
  if (offer && stances[self].promised == kNoBallot) {
    batch = std::move(offer);
    cast(self, kOwnersBallot, Value::kBatch);
  } else {
    stances[self].decided = Value::kEmpty;  // Nobody else could have filled it, so this needs no ballot.
  }
}

void Slot::give_up(int self) {
  if (stances[self].is_blank()) stances[self].promised = kGiveUpBallot;
}

void Slot::follow(int self, int owner) {
  const Stance& mine = stances[self];
  const auto may_cast = [&](Ballot ballot) {
    return !mine.is_decided() && ballot >= mine.promised && ballot > mine.voted;
  };
  for (const int peer : peers_of(self)) {
    if (may_cast(stances[peer].voted)) cast(self, stances[peer].voted, stances[peer].vote);
  }
  // Two give-ups only open ballot 1. They cannot decide, since a classic ballot may yet find the owner's
  // vote.
  const auto [one, other] = peers_of(owner);
  if (stances[one].gave_up() && stances[other].gave_up() && may_cast(kGiveUpBallot)) {
    cast(self, kGiveUpBallot, Value::kEmpty);
  }
  // A router that has stopped waiting for the owner has no reason to keep a peer's ballot waiting.
  if (mine.promised >= kGiveUpBallot) join_ballot(self);
}

void Slot::join_ballot(int self) {
  Stance& mine = stances[self];
  if (mine.is_decided()) return;
  for (const int peer : peers_of(self)) {
    if (stances[peer].promised > kGiveUpBallot)
      mine.promised = std::max(mine.promised, stances[peer].promised);
  }
  if (mine.promised <= kGiveUpBallot || mine.promised % kMembers != self) return;
  for (const int peer : peers_of(self)) {
    const Stance& theirs = stances[peer];
    if (theirs.promised != mine.promised || mine.voted == mine.promised) continue;
    const Value latest = theirs.voted > mine.voted ? theirs.vote : mine.vote;
    cast(self, mine.promised, latest == Value::kNone ? Value::kEmpty : latest);
  }
}

void Slot::lead_ballot(int self) {
  Stance& mine = stances[self];
  if (!mine.is_decided()) mine.promised = (std::max(mine.promised, 0) / kMembers + 1) * kMembers + self;
}

}  // namespace framelock::schedule
