// What voters and carriers say to each other (docs/internals/carriers.md).
#pragma once

#include <set>

#include "router/router_plan.h"

namespace framelock {

/// A voter numbers each change to its list.
struct Edition {
  std::uint64_t process = 0;  ///< Drawn at random.
  std::uint64_t number = 0;

  bool operator==(const Edition&) const = default;
};

/// What a carrier has seen of the sources, for the voters to decide fallbacks by.
struct CarrierSightings {
  FrameNumber at = 0;                 ///< The frame that was leaving.
  std::vector<SendOutcome> outcomes;  ///< Since the last request, of outputs that have fallbacks.
  std::set<Id> arriving;              ///< Of the sources that are on trial.
};

/// Topic::kCutsRequest. It is repeated, and lapses when it is not.
struct CutsRequest {
  Id production{};
  Edition held;
  CarrierSightings sightings;
};

/// As in Cut.
struct ListedCut {
  FrameNumber frame = 0;
  Sources cameras;
  Sources under;

  bool operator==(const ListedCut&) const = default;
};

/// As in OutputCuts, but without settings, which each carrier finds among its own files.
struct ListedOutput {
  std::uint32_t layers = 0;
  std::vector<ListedCut> cuts;
  std::vector<Standby> standby;
  FrameNumber first_frame = 0;

  bool operator==(const ListedOutput&) const = default;
};

/// A cold take that waits for the replicas to have these sources in hand, from `first` on.
struct AwaitedFrames {
  FrameNumber first = 0;
  std::vector<Id> sources;

  bool operator==(const AwaitedFrames&) const = default;
};

/// All of a voter's list but its outputs.
struct ListHead {
  Edition edition;
  std::uint64_t era = 0;
  // As in Adoption.
  std::uint64_t version = 0;
  std::map<FrameNumber, std::uint64_t> files;
  AirableFrames airable;
  Holders holders;
  std::map<CommandKey, AwaitedFrames> awaited;

  bool operator==(const ListHead&) const = default;
};

/// Topic::kCuts, at each tick and each change. It has all that its carrier is not known to hold, so none
/// needs an earlier one.
struct CutsMessage {
  Id production{};
  std::uint64_t sequence = 0;
  ListHead head;
  std::uint64_t since = 0;  ///< The outputs are those that have changed since this edition. With 0, all.
  std::map<Id, ListedOutput> outputs;
};

/// Topic::kDutyRequest.
struct DutyRequest {
  Id production{};
};

/// Topic::kDuty: how a carrier is getting on.
struct DutyWord {
  Id production{};
  std::uint64_t version = 0;  ///< Of the show that it runs.
  std::set<Id> making;        ///< The outputs of which it has lately sent every frame, or a marker for it.
  std::set<Id> showing;       ///< Those of them that have had their pictures.
  std::set<Id> receivers;     ///< Those that it reaches, and which know that it may send.
};

}  // namespace framelock
