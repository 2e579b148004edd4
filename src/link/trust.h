// Who may say what to whom.
#pragma once

#include "link/message.h"
#include "show/show.h"

namespace framelock {

/// The key that guards a link. Empty if neither end is a router or a desk, since such nodes have nothing to
/// say to each other.
inline std::optional<KeyId> key_between(const NodeConfig& one, const NodeConfig& other) {
  if (!one.is_router_or_desk() && !other.is_router_or_desk()) return std::nullopt;
  return key_between(one.key(), other.key());
}

constexpr bool may_send(Role role, Topic topic) {
  switch (topic) {
    case Topic::kStatus:
    case Topic::kFacts:
    case Topic::kHistory:
    case Topic::kLeaps:
    case Topic::kVersionRequest:
    case Topic::kPartRequest:
    case Topic::kPart:
    case Topic::kApply:
    case Topic::kFounding:
    case Topic::kAdoptionRequest:
    case Topic::kSeatingsRequest:
      return true;
    case Topic::kCommand:
    case Topic::kAsRun:
    case Topic::kTokens:
    case Topic::kPages:
    case Topic::kVersion:
      return role == Role::kDesk || role == Role::kRouter;
    case Topic::kStatusRequest:
    case Topic::kAirRequest:
    case Topic::kReachRequest:
    case Topic::kHistoryRequest:
    case Topic::kSoundRequest:
    case Topic::kWatch:
    case Topic::kTestimony:
      return role == Role::kDesk;
    case Topic::kSchedule:
    case Topic::kSightings:
    case Topic::kInHand:
    case Topic::kPushOrders:
    case Topic::kAnswer:
    case Topic::kView:
    case Topic::kLease:
    case Topic::kTwinNews:
    case Topic::kTally:
    case Topic::kApplyAnswer:
    case Topic::kAdoption:
    case Topic::kFoundingAnswer:
    case Topic::kEraRequest:
    case Topic::kEra:
    case Topic::kInquiry:
    case Topic::kVoteRequest:
    case Topic::kSeatCall:
    case Topic::kSeatAnswer:
      return role == Role::kRouter;
    case Topic::kAir:
    case Topic::kSound:
    case Topic::kHolder:
    case Topic::kReceipts:
    case Topic::kSilentLeg:
    case Topic::kPlacement:
    case Topic::kAllowances:
      return role == Role::kReceiver;
    case Topic::kSeatings:
      return role != Role::kDesk;
    case Topic::kVotes:
      return role != Role::kReceiver;
    case Topic::kNack:
      return role == Role::kRouter || role == Role::kReceiver;
    case Topic::kSubscriptions:
      return role == Role::kRouter || role == Role::kDesk;
    case Topic::kSourceStatus:
      return role == Role::kVenue || role == Role::kReceiver;
    case Topic::kReach:
      return role == Role::kRouter || role == Role::kVenue;
    case Topic::kTallyRequest:
      return role == Role::kVenue;
    case Topic::kReceiverReport:
      return role != Role::kVenue;
  }
  return false;
}

}  // namespace framelock
