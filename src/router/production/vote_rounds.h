#pragma once

#include "router/production/answer_lease.h"

namespace framelock {

/// Sends each voter one request for all of a router's productions.
class VoteRounds {
 public:
  explicit VoteRounds(Node& node) : node_(node) {}

  /// `members` has a pointer to each ProductionMember, by production.
  MonoTime poll(MonoTime now, const auto& members) {
    if (now < ask_at_) return ask_at_;
    began_ = std::min(began_, now);
    const bool is_renewal = now >= renew_at_;
    if (is_renewal) renew_at_ = now + kRenewEvery;
    std::map<Id, VoteRequest> requests;
    for (const auto& [id, member] : members) member->lease().ask(now, is_renewal, requests);
    for (auto& [voter, request] : requests) send(now, voter, std::move(request));
    return ask_at_ = node_.slow_beat_after(now);
  }

 private:
  static constexpr Duration kRenewEvery = 400ms;
  /// When a show starts, its desks and gateways have voted by then, and no other router is needed.
  static constexpr Duration kCallRoutersAfter = 1s;

  void send(MonoTime now, Id voter, VoteRequest request) {
    request.asked = now;
    request.catalogue = node_.show().catalogue;
    std::ranges::sort(request.catalogue);
    if (voter == node_.self().id) return node_.call(now, voter, Topic::kVoteRequest, request);
    if (node_.show().nodes.at(voter).role != Role::kRouter) {
      node_.keep(now, voter, Attention::kIdle);
    } else if (now >= began_ + kCallRoutersAfter) {
      node_.keep(now, voter, Attention::kSteady);
    }
    node_.send(now, voter, Topic::kVoteRequest, request,
               request.is_pressing ? Haste::kUrgent : Haste::kQuiet);
  }

  Node& node_;
  MonoTime began_ = kNever;
  MonoTime ask_at_ = MonoTime::min();
  MonoTime renew_at_ = MonoTime::min();
};

}  // namespace framelock
