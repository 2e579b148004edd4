// Which routers hold a production and make its outputs, and which cameras those start on, where the file does
// not say. Every node must reach the same answer from the file alone, and adding a camera or an output on air
// must move no router's work: so no choice of router here depends on how many of those there are.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "show/show.h"

namespace framelock {

enum class Survive : std::uint8_t { kRouter, kHub };

/// Places productions one after another, each on the routers that have least to do so far.
class RouterPlacement {
 public:
  explicit RouterPlacement(const Show& show) : show_(show) {}

  /// The home hub, a delivery hub and the nearest other, or the home hub three times. Empty if the show has
  /// too few routers or hubs. Each of `kept` stays in its seat, if it stands where that seat may.
  std::optional<std::array<Id, 3>> choose(Survive survive, Id home, const std::vector<Id>& delivery_hubs,
                                          std::array<Id, 3> kept);
  void member(Survive survive, const std::array<Id, 3>& routers);

 private:
  std::vector<Id> hubs_for(Id home, const std::vector<Id>& delivery_hubs) const;

  const Show& show_;
  std::map<Id, int> work_;
};

/// The routers of an earlier version, with Id{} for each that the show has lost. `pinned` may be null.
std::array<Id, 3> still_routers(const Show& show, const std::array<Id, 3>* pinned);
/// Whether two of them stand in one hub.
bool share_a_hub(const Show& show, const std::array<Id, 3>& routers);

/// Fills each seat that `kept` leaves empty: in a hub that has the fewest, and by choice with a router that
/// holds a production, since a spare may be switched off.
/// It takes none of the `vacated`, which hold no production.
std::array<Id, 3> choose_catalogue(const Show& show, std::array<Id, 3> kept, const std::set<Id>& vacated);

bool holds_production(const Show& show, Id router);

/// Across hubs the first two routers make every output. Inside one, outputs take turns by their names.
std::array<Id, 2> choose_replicas(const Show& show, Survive survive, const Production& production,
                                  std::string_view output);

/// The replica that stands by for an output's receivers at that hub: the farther one. If they are as near as
/// each other, outputs take turns.
Id standby_of(const Show& show, const Output& output, Id hub);

/// Fills each layer of `Output::initial` that is still Id{}, with a camera that no output starts on yet.
void choose_initial_cameras(Show& show);

}  // namespace framelock
