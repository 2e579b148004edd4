// Every production that a show lists, in whatever state, and the teams that may add their own.
#pragma once

#include <optional>

#include "show/listed_production.h"
#include "show/show.h"
#include "wire/signature.h"

namespace framelock {

/// The addresses that share their first `bits` with `first`.
struct AddressBlock {
  Address first;
  int bits = 0;

  bool contains(const Address& address) const;
};

/// What the plant's file allows one team.
struct ProductionTeam {
  std::string name;
  PublicKey key{};
  std::string prefix;  ///< Of its productions' names.
  std::vector<std::string> venues;
  std::vector<AddressBlock> rtp_to;
  // Of those that are rigging or live.
  int most_productions = 0;
  int most_outputs = 0;
};

struct Roster {
  std::map<std::string, ProductionTeam> teams;
  ListedProductions productions;
  /// Those that a team or a production has a claim on, and that no live production uses.
  std::set<std::string> resting_venues;
  std::map<Id, std::uint64_t> taken_again;  ///< As in RosterPins.
};

const Roster& roster_of(const Show& show);

/// "live", "rigging", "booked" or "ended".
std::string_view state_name(ProductionState state);
std::optional<ProductionState> state_named(std::string_view name);

/// How many productions had that name before its latest, which may have ended too.
std::uint32_t namesakes_before(const Show& show, const std::string& production);

/// Whether that node's alarm about `subject` concerns nothing that is live, and so is to page nobody.
bool concerns_nothing_live(const Show& show, const NodeConfig& witness, const std::string& subject);

}  // namespace framelock
