// The defaults that must not shift as a show grows. A version records each as it was first chosen, and it
// stays so until the file says otherwise.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "show/changes/turnover.h"
#include "show/listed_production.h"
#include "wire/id.h"
#include "wire/keys.h"
#include "wire/unknown_fields.h"

namespace framelock {

/// The number of one of an output's RTP destinations, which names its SDP file and its NMOS sender.
struct DestinationNumber {
  Id flow{};
  std::string to;
  std::string from;
  int number = 0;
  bool is_5_1 = false;

  bool operator==(const DestinationNumber&) const = default;
};

/// What a production keeps, whatever other productions do.
struct ProductionDefaults {
  std::uint8_t turn = 0;  ///< As in Production.
  /// Up to release 5.0.0, another production's `on_air` took its outputs off air. They stay so until it puts
  /// one on air itself.
  bool is_off_air = false;

  bool operator==(const ProductionDefaults&) const = default;
};

/// Empty in a version of release 5.0.0 or earlier, whose defaults follow from its text.
struct KeptDefaults {
  std::map<Id, ProductionDefaults> productions;
  /// By their numbers at a desk that lists none. Id{} stands for a number that is free.
  std::vector<Id> cameras, outputs;
  int link_mtu = 0;    ///< The show's, if a link has made it smaller than that of [network].
  int stated_mtu = 0;  ///< What [network] said then, if anything. A change of that lets the other go.

  bool operator==(const KeptDefaults&) const = default;
};

/// Where work has been put by its load (show/placing/dealer.h).
struct Dealing {
  /// By production and output. The outputs of a production that is not here take turns, by their names.
  std::map<Id, std::map<Id, std::array<Id, 2>>> replicas;
  /// By output and site: a receiver, or the first of two twins.
  std::map<Id, std::map<Id, Id>> receivers;
  std::set<Id> drained;

  bool operator==(const Dealing&) const = default;
};

/// What the dealer may move, of the work that has its place.
enum class Redeal : std::uint8_t { kNothing, kRouters, kRoutersAndReceivers };

struct Pins {
  UnknownFields unknown;
  std::array<Id, 3> catalogue{};
  std::map<Id, std::array<Id, 3>> routers;  ///< By production. Its outputs' replicas follow from them.
  std::map<Id, int> workers;                ///< By node.
  std::map<Id, std::vector<DestinationNumber>> destinations;  ///< By receiver, or the first of two twins.
  std::map<Id, std::uint64_t> added;                          ///< As in Production.
  std::uint64_t additions = 0;    ///< How many files have added a production, this one included.
  std::map<Id, int> spare_ports;  ///< Of each node that has any.
  std::map<Id, Id> hubs;          ///< The home hub of each production that names none.
  std::map<Id, KeyId> departed;   ///< The nodes that files have removed, so that each can still be told so.
  std::map<Id, std::uint32_t> removals;  ///< As in Output, for each that has ever been removed.
  std::map<Id, std::uint32_t> endings;   ///< As in Show.
  KeptDefaults defaults;
  Turnover turnover;
  Dealing dealing;
  RosterPins roster;

  bool operator==(const Pins&) const = default;
};

}  // namespace framelock
