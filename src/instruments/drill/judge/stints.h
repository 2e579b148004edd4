// Where an output is made, as its production moves.
#pragma once

#include "drill/judge/terms.h"

namespace framelock::drill {

/// A production's time on one set of routers.
struct Stint {
  Span span;  ///< From the end of one move to the start of the next.
  std::array<Id, 3> routers{};
  std::vector<Id> makers;    ///< The output's replicas. Later, those that its two are among.
  std::set<Id> hubs;         ///< Theirs.
  std::vector<Id> carriers;  ///< As in Production. Any of them may stand in.
};

/// In order. There is just one unless the production moves, or a spare may take a seat.
std::vector<Stint> stints_of(const Show& show, const Terms& terms, const Output& output);

/// For each hub, the times for which it has a replica of the output. One that has it before and after a move
/// has it throughout.
std::map<Id, std::vector<Span>> times_by_hub(const std::vector<Stint>& stints);

}  // namespace framelock::drill
