// What a version says of a production, whether or not that is running.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "wire/id.h"
#include "wire/unknown_fields.h"

namespace framelock {

enum class ProductionState : std::uint8_t { kLive, kRigging, kBooked, kEnded };

/// A token that a team has given for one production.
struct CrewToken {
  std::string hash;
  bool may_cut = false;
  bool supervisor = false;
  UnknownFields unknown;

  bool operator==(const CrewToken&) const = default;
};

struct ListedProduction {
  ProductionState state = ProductionState::kLive;
  /// Empty for one of the plant's file, which has nothing more here.
  std::string team;
  std::uint64_t revision = 0;               ///< The version that last changed it.
  std::string settings;                     ///< The keys of a [[production]], as a JSON object.
  std::map<std::string, CrewToken> tokens;  ///< By operator.
  UnknownFields unknown;

  /// Only these are among Show::productions.
  bool is_running() const { return state == ProductionState::kLive || state == ProductionState::kRigging; }
  bool operator==(const ListedProduction&) const = default;
};

/// By name.
using ListedProductions = std::map<std::string, ListedProduction>;

/// What each version hands to the next.
struct RosterPins {
  ListedProductions of_teams;
  std::set<Id> booked;
  /// For each name that has been taken again: no earlier production of it was added so late, as in
  /// Production::added.
  std::map<Id, std::uint64_t> taken_again;
  UnknownFields unknown;

  bool operator==(const RosterPins&) const = default;
};

}  // namespace framelock
