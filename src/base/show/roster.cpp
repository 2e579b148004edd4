#include "show/roster.h"

namespace framelock {
namespace {

constexpr auto kStateNames = std::to_array<std::string_view>({"live", "rigging", "booked", "ended"});

std::string owner_of(const std::string& name) { return name.substr(0, name.find('/')); }

bool is_resting(const Show& show, const NodeConfig& node) {
  return (node.role == Role::kVenue || show.is_at_venue(node.id)) &&
         roster_of(show).resting_venues.contains(owner_of(node.name));
}

}  // namespace

bool AddressBlock::contains(const Address& address) const {
  for (int bit = 0; bit < bits; ++bit) {
    if (((address.ip.at(bit / 8) ^ first.ip.at(bit / 8)) & (0x80 >> bit % 8)) != 0) return false;
  }
  return address.v6 == first.v6;
}

const Roster& roster_of(const Show& show) {
  static const Roster kNone;
  return show.roster ? *show.roster : kNone;
}

std::string_view state_name(ProductionState state) { return kStateNames.at(static_cast<std::size_t>(state)); }

std::optional<ProductionState> state_named(std::string_view name) {
  const auto* const found = std::ranges::find(kStateNames, name);
  if (found == kStateNames.end()) return std::nullopt;
  return static_cast<ProductionState>(found - kStateNames.begin());
}

std::uint32_t namesakes_before(const Show& show, const std::string& production) {
  const std::uint32_t* ended = lookup(show.endings, id_of(production));
  if (ended == nullptr) return 0;
  const ListedProduction* listed = lookup(roster_of(show).productions, production);
  const bool is_open = show.productions.contains(id_of(production)) ||
                       (listed != nullptr && listed->state == ProductionState::kBooked);
  return is_open ? *ended : *ended - 1;
}

bool concerns_nothing_live(const Show& show, const NodeConfig& witness, const std::string& subject) {
  const Roster& roster = roster_of(show);
  if (is_resting(show, witness)) return true;
  const std::string owner = owner_of(subject);
  const ListedProduction* production = lookup(roster.productions, owner);
  const bool is_of_resting_venue = roster.resting_venues.contains(owner);
  if (!is_of_resting_venue && (production == nullptr || production->state == ProductionState::kLive))
    return false;
  // A production may have the name of a hub or a venue.
  if (const NodeConfig* node = lookup_named(show.nodes, subject); node != nullptr && production == nullptr)
    return is_resting(show, *node);
  if (production != nullptr && production->state == ProductionState::kLive) return false;
  const Output* output = lookup_named(show.outputs, subject.substr(0, subject.find('/', owner.size() + 1)));
  return is_of_resting_venue || output != nullptr || lookup_named(show.sites, owner) == nullptr;
}

}  // namespace framelock
