// What routers and voters say about the right to answer (docs/internals/answer-lease.md).
#pragma once

#include <map>
#include <optional>

#include "node/electorate.h"

namespace framelock {

/// A grant counts for this long from the moment at which it was asked for.
inline constexpr Duration kAnswerLease = 2s;

/// What a router asks about one production.
struct Motion {
  /// An era that is on record asks for a grant. One that an order is about to begin makes a bid, for the
  /// promise that no earlier era gets another.
  enum class Kind : std::uint8_t { kGrant, kBid };

  Kind kind = Kind::kGrant;
  std::uint64_t era = 0;         ///< With 0 it only finds out who answers.
  std::uint64_t running_on = 0;  ///< The router's version of the show, if the schedule runs.
  bool wants_electorate = false;
};

/// Topic::kVoteRequest.
struct VoteRequest {
  MonoTime asked;  ///< By the router's clock.
  bool is_pressing = false;
  /// The catalogue's routers, sorted. Hubs that are cut apart may each have a catalogue, and bid for one
  /// number.
  std::array<Id, 3> catalogue{};
  std::map<Id, Motion> motions;  ///< By production.
};

struct Vote {
  enum class Verdict : std::uint8_t {
    kNone,
    kYes,
    kOutranked,     ///< It knows of a later era.
    kGrantRunning,  ///< Of a bid: an earlier era's grant has yet to run out.
    kUnsaved,       ///< Of a bid: the promise is not yet on its disk.
  };

  Verdict verdict = Verdict::kNone;
  std::uint64_t bid_above = 0;  ///< From that catalogue, it takes bids only for later eras than this.
  /// That of the last version on which it has seen the schedule run. A forced file may have added voters,
  /// which the routers that it replaces do not count.
  std::optional<Electorate> electorate;
};

/// Topic::kVotes.
struct Votes {
  MonoTime asked;           ///< As in the request.
  std::map<Id, Vote> cast;  ///< By production.
};

}  // namespace framelock
