// The defaults that must not shift as a show grows. A version records each as it was first chosen, and it
// stays so until the file says otherwise.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "show/numbering.h"
#include "show/turnover.h"
#include "wire/id.h"
#include "wire/keys.h"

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
  /// By their numbers at a desk that lists none. Id{} stands for a number that is free. Release
  /// 6.0.0 kept them only while some desk used them.
  std::vector<Id> cameras, outputs;
  NumberHistory camera_history, output_history;

  bool operator==(const KeptDefaults&) const = default;
};

struct Pins {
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
  std::uint64_t token_series = 0;          ///< As in Show.
  std::map<Id, std::uint64_t> last_added;  ///< As in Show.

  bool operator==(const Pins&) const = default;
};

/// As Show::endings has it, or will have, for the production of that name that is in force, or else the next.
inline std::uint32_t endings_before(const Pins& pins, Id name) {
  if (const auto count = pins.endings.find(name); count != pins.endings.end()) return count->second;
  return pins.routers.empty() || pins.routers.contains(name) ? 0 : 1;
}

}  // namespace framelock
