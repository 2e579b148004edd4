// How the routers that hold a schedule call another to it (docs/moves.md).
#pragma once

#include <map>
#include <set>

#include "node/node.h"

namespace framelock {

/// Topic::kSeatCall. It is repeated for as long as the caller needs that router.
struct SeatCall {
  Id production{};
  std::set<Id> reached;  ///< The production's gateways, receivers and carriers that the caller has a link to.
};

/// Topic::kSeatAnswer.
struct SeatAnswer {
  Id production{};
  std::vector<Id> unreached;  ///< Of those in the call.
  bool lacks_stills = false;
};

/// The side of a router that is called. It has a member of that schedule while the calls last.
class SeatCalls {
 public:
  static constexpr Duration kLife = 2s;

  explicit SeatCalls(Node& node) : node_(node) {}

  /// Opens the links that it will need, and answers.
  void hear(MonoTime now, Id caller, const SeatCall& call, bool lacks_stills) {
    SeatAnswer answer{.production = call.production, .lacks_stills = lacks_stills};
    for (const Id peer : call.reached) {
      if (peer == node_.self().id) continue;
      node_.keep(now, peer, Attention::kSteady);
      if (!node_.link(now, peer).up) answer.unreached.push_back(peer);
    }
    node_.call(now, caller, Topic::kSeatAnswer, answer);
    until_[call.production] = now + kLife;
  }
  bool is_called(MonoTime now, Id schedule) {
    std::erase_if(until_, [&](const auto& call) { return call.second <= now; });
    return until_.contains(schedule);
  }

 private:
  Node& node_;
  std::map<Id, MonoTime> until_;  ///< By schedule.
};

}  // namespace framelock
