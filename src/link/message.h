#pragma once

#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

/// What a message between two nodes is about. Each topic's body is one struct, in wire/codec.h's format.
enum class Topic : std::uint8_t {
  kStatusRequest,    ///< Desk to any node.
  kStatus,           ///< Any node to desk.
  kSchedule,         ///< Router to router.
  kCommand,          ///< Desk to router.
  kAnswer,           ///< Router to desk.
  kWatch,            ///< Desk to router: asks for a production's view.
  kView,             ///< Router to desk.
  kSubscriptions,    ///< Router or desk to venue.
  kNack,             ///< Router to venue, or receiver to router.
  kSourceStatus,     ///< Venue to router or desk.
  kTwinNews,         ///< Router to each of two twin gateways.
  kReceiverReport,   ///< Whoever gets media, to its sender.
  kAsRun,            ///< Desk or router to router, and back.
  kTokens,           ///< Desk or router to router, and back.
  kLease,            ///< Router to receiver.
  kHolder,           ///< Receiver to router.
  kSilentLeg,        ///< Twin receiver to replica: the Id of an output that it has no leave to send.
  kPlacement,        ///< Receiver to router.
  kReceipts,         ///< Receiver to router.
  kAllowances,       ///< Receiver to router.
  kSightings,        ///< Router to router, about sources that may be dead.
  kInHand,           ///< Router to router, about the frames that cold takes wait for.
  kAirRequest,       ///< Desk to receiver.
  kAir,              ///< Receiver to desk.
  kFacts,            ///< Any node to a router that keeps facts or to a desk, and back.
  kHistoryRequest,   ///< Desk to any node.
  kHistory,          ///< Any node to desk.
  kLeaps,            ///< Any node to a timekeeper, and back.
  kSoundRequest,     ///< Desk to receiver.
  kSound,            ///< Receiver to desk.
  kPages,            ///< Desk to router, and back.
  kTallyRequest,     ///< Venue to router.
  kTally,            ///< Router to venue.
  kReachRequest,     ///< Desk to router or venue.
  kReach,            ///< Router or venue to desk.
  kVersionRequest,   ///< Any node to router or desk.
  kVersion,          ///< The way back.
  kPartRequest,      ///< Any node to router, or the catalogue's router to one that applies a file.
  kPart,             ///< The way back.
  kApply,            ///< Any node to the catalogue's router.
  kApplyAnswer,      ///< The way back.
  kAdoptionRequest,  ///< Any node to router.
  kAdoption,         ///< Router to any node.
  kFounding,         ///< Any node to router.
  kFoundingAnswer,   ///< The way back.
  kEraRequest,       ///< Router to the catalogue's router.
  kEra,              ///< The way back.
  kSeatingsRequest,  ///< Any node to router.
  kSeatings,         ///< The way back.
  kInquiry,          ///< Router to desk: asks how far its answers go.
  kTestimony,        ///< The way back.
  kVoteRequest,      ///< Router to desk, venue or router: asks for the right to answer.
  kVotes,            ///< The way back.
  kSeatCall,         ///< Router to a router that may be given a seat.
  kSeatAnswer,       ///< The way back.
  kPushOrders,       ///< Router to the others of its hub.
};

/// From the most paths to the fewest.
enum class Haste : std::uint8_t {
  /// It goes on every path.
  kUrgent,
  /// Likewise, but it waits for the recipient's next turn, which is at most a slow beat away.
  kSureAndQuiet,
  /// It should come soon, but its loss does no harm. While all paths are sound, it takes the
  /// two quickest.
  kPrompt,
  /// It repeats what is said at other times. While all paths are sound, it takes one in turn.
  kRoutine,
  /// Likewise, but it waits for the recipient's next turn.
  kQuiet,
};

/// Authenticated, and delivered at most once. Messages may be lost, or pass each other.
struct Message {
  Id from{};
  Topic topic{};
  Buffer body;
};

/// A schedule's state travels whole, and this holds one that is at every limit.
inline constexpr std::size_t kMaxMessageBytes = 32 << 20;

}  // namespace framelock
