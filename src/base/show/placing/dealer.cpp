#include "show/placing/dealer.h"

#include <fmt/core.h>

#include "show/placing/carriers.h"
#include "show/placing/cores.h"

namespace framelock {
namespace {

/// What a machine that does not state its cores is taken to have.
constexpr int kUsualCores = 8;
/// A move must gain this share of the work that moves. Otherwise like machines would trade work for ever.
constexpr double kWorthMoving = 0.25;
constexpr int kMostRebalancingRounds = 8;

bool has(const auto& ids, Id id) { return std::ranges::count(ids, id) > 0; }

double cores_of(const NodeConfig& node) { return node.cores > 0 ? node.cores : kUsualCores; }

/// How full the node would be with that much more to do. `now_at` has the work, which is not in the count.
double fullness(const CoreCount& count, const NodeConfig& node, double more, Id now_at) {
  const double busy = count.at(node.id) + more * (node.id == now_at ? 1 - kWorthMoving : 1);
  return busy / cores_of(node);
}

const std::array<Id, 2>* pinned_replicas(const Draft& draft, Id production, Id output) {
  const auto* const outputs = lookup(draft.pins.dealing.replicas, production);
  return outputs != nullptr ? lookup(*outputs, output) : nullptr;
}

class RouterDealer {
 public:
  explicit RouterDealer(Draft& draft) : draft_(draft), show_(draft.show) {}

  void deal() {
    for (const Id id : show_.production_order) follow_pins(show_.productions.at(id));
    if (!open_.empty() || draft_.redeal != Redeal::kNothing) deal_by_load();
    for (auto& [id, production] : show_.productions) {
      production.wanted = production.routers;
      if (!dealt_.contains(id)) continue;
      auto& pins = draft_.dealing.replicas[id];
      for (const Id output : production.outputs) pins[output] = show_.outputs.at(output).replicas;
    }
  }

 private:
  const NodeConfig& node(Id id) const { return show_.nodes.at(id); }
  bool is_named(Id subject) const { return draft_.placed_by_name.contains(subject); }

  bool deals_by_load(Id hub) const {
    return draft_.redeal != Redeal::kNothing || std::ranges::any_of(show_.sites.at(hub).routers, [&](Id id) {
             return node(id).cores > 0 || !node(id).zone.empty();
           });
  }

  /// Whether a router of an earlier version can have the place of that one.
  bool can_stand_for(Id pinned, Id router) const {
    const NodeConfig* const known = lookup(show_.nodes, pinned);
    return known != nullptr && known->role == Role::kRouter && !known->is_drained &&
           known->site == node(router).site;
  }

  /// Where the voters carry, outputs go with the seat.
  void pass_seat(Production& production, const std::array<Id, 3>& before) {
    if (!production.carriers.empty()) return;
    for (const Id output : production.outputs) {
      for (Id& replica : show_.outputs.at(output).replicas) {
        const auto* const seat = std::ranges::find(before, replica);
        if (seat != before.end()) replica = production.routers.at(seat - before.begin());
      }
    }
  }

  /// Puts back what an earlier version dealt, and opens the other places that are the dealer's to fill.
  void follow_pins(Production& production) {
    const auto* const pinned = lookup(draft_.pins.routers, production.id);
    const auto as_read = production.routers;
    for (std::size_t place = 0; place < as_read.size(); ++place) {
      Id& seat = production.routers[place];
      const Id earlier = pinned != nullptr ? (*pinned)[place] : Id{};
      if (node(seat).is_drained && can_stand_for(earlier, seat) && !has(production.routers, earlier))
        seat = earlier;
      if (node(seat).is_drained ||
          (seat != earlier && !is_named(production.id) && deals_by_load(node(seat).site)))
        open_[production.id].insert(&seat);
    }
    pass_seat(production, as_read);

    if (production.carriers.empty() && !draft_.pins.dealing.replicas.contains(production.id)) {
      // What has taken turns so far is on air where they put it.
      if (pinned != nullptr && draft_.redeal != Redeal::kNothing) dealt_.insert(production.id);
      if (pinned != nullptr || !deals_by_load(production.hub)) return;
    }
    dealt_.insert(production.id);
    for (const Id id : production.outputs) follow_pin(production, show_.outputs.at(id));
  }

  void follow_pin(const Production& production, Output& output) {
    const auto* const pin = pinned_replicas(draft_, production.id, output.id);
    for (std::size_t place = 0; place < output.replicas.size(); ++place) {
      Id& replica = output.replicas[place];
      if (is_named(output.id) && !node(replica).is_drained) continue;
      const bool is_free = pin != nullptr && !(is_named(output.id) && has(output.replicas, (*pin)[place]));
      if (is_free && can_stand_for((*pin)[place], replica) && has(carriers_of(production), (*pin)[place])) {
        replica = (*pin)[place];
      } else {
        open_[production.id].insert(&replica);
      }
    }
  }

  void deal_by_load() {
    CoreCount count(show_);
    std::vector<Id> order = show_.production_order;
    std::map<Id, double> weights;
    for (const Id id : order) {
      weights[id] = count.of_production(show_.productions.at(id));
      if (!open_.contains(id)) count.add_production(show_.productions.at(id), 1);
    }
    std::ranges::stable_sort(order, std::greater(), [&](Id id) { return weights.at(id); });
    for (const Id id : order) {
      if (open_.contains(id)) deal_production(count, show_.productions.at(id), false);
    }
    bool has_moved = draft_.redeal != Redeal::kNothing;
    for (int round = 0; has_moved && round < kMostRebalancingRounds; ++round) {
      const int before = moves_;
      for (const Id id : order) {
        count.add_production(show_.productions.at(id), -1);
        deal_production(count, show_.productions.at(id), true);
      }
      has_moved = moves_ != before;
    }
  }

  /// The production is not in the count before, and is after.
  void deal_production(CoreCount& count, Production& production, bool may_move) {
    const std::set<Id*> open = std::exchange(open_[production.id], {});
    const auto before = production.routers;
    fill(count, production, production.routers, open,
         may_move && !is_named(production.id) && production.carriers.empty(),
         production.carriers.empty() ? count.of_production(production) / 3 : 0,
         [&](Id hub) { return show_.sites.at(hub).routers; });
    pass_seat(production, before);
    count.add_production(production, 1);
    if (!dealt_.contains(production.id)) return;

    const auto is_open = [&](Id& replica) { return open.contains(&replica); };
    std::vector<Output*> outputs;
    for (const Id id : production.outputs) {
      Output& output = show_.outputs.at(id);
      if (may_move ? is_named(id) : std::ranges::none_of(output.replicas, is_open)) continue;
      outputs.push_back(&output);
      if (!may_move) count.add_output(output, -1);
    }
    std::ranges::stable_sort(outputs, std::greater(), [&](Output* each) { return count.of_output(*each); });
    for (Output* const output : outputs) {
      if (may_move) count.add_output(*output, -1);
      fill(count, production, output->replicas, open, may_move, count.of_output(*output) / 2,
           [&](Id /*hub*/) { return carriers_of(production); });
      if (may_move || std::ranges::all_of(output->replicas, is_open)) choose_first(count, *output, may_move);
      count.add_output(*output, 1);
    }
  }

  /// Where two replicas stand in one hub, their order says which stands by. The other does the sending.
  void choose_first(const CoreCount& count, Output& output, bool is_on_air) {
    auto& [one, other] = output.replicas;
    if (node(one).site != node(other).site) return;
    const Id first = first_replica(show_, output);
    const auto sending = [&](Id router) {
      const double more = count.of_output(output) * (is_on_air && router == first ? 1 - kWorthMoving : 1);
      return (count.as_first_replica(router) + more) / cores_of(node(router));
    };
    if (sending(first == one ? other : one) >= sending(first)) return;
    std::swap(one, other);
    ++moves_;
  }

  /// Chooses a router in the same hub for each place that is open, or for all if they may move: by choice in
  /// a zone that no other has, and then the one that would be least full.
  template <std::size_t kPlaces>
  void fill(const CoreCount& count, const Production& production, std::array<Id, kPlaces>& places,
            const std::set<Id*>& open, bool may_move, double cores, const auto& routers_in) {
    const auto as_read = places;
    for (Id& place : places) place = open.contains(&place) ? Id{} : place;
    for (std::size_t index = 0; index < kPlaces; ++index) {
      if (places[index] != Id{} && !may_move) continue;
      const Id now_at = std::exchange(places[index], Id{});
      const Id hub = node(as_read[index]).site;
      std::vector<Id> free = routers_in(hub);
      std::erase_if(free,
                    [&](Id id) { return node(id).site != hub || node(id).is_drained || has(places, id); });
      if (free.empty()) {
        throw InputError(fmt::format("{} needs another router in {} that is not drained", production.name,
                                     show_.name_of(hub)));
      }
      places[index] = std::ranges::min(free, {}, [&](Id id) {
        const auto in_zone = std::ranges::count_if(
            places, [&](Id other) { return other != Id{} && node(id).shares_zone_with(node(other)); });
        return std::pair(in_zone, fullness(count, node(id), cores, now_at));
      });
      moves_ += places[index] != now_at ? 1 : 0;
    }
  }

  Draft& draft_;
  Show& show_;
  std::map<Id, std::set<Id*>> open_;  ///< By production: the seats and replicas that have yet to be chosen.
  std::set<Id> dealt_;                ///< The productions whose outputs do not simply take turns.
  int moves_ = 0;
};

/// The first of each pair of twins at that site, and each receiver that has no twin.
std::vector<Id> first_receivers(const Show& show, Id site) {
  std::vector<Id> receivers = show.sites.at(site).receivers;
  std::erase_if(receivers, [&](Id id) { return show.nodes.at(id).is_second_twin; });
  return receivers;
}

/// Empty if the version before dealt it none there, or one that has left.
Id pinned_receiver(const Draft& draft, Id output, Id site) {
  const auto* const sites = lookup(draft.pins.dealing.receivers, output);
  const Id* const pinned = sites != nullptr ? lookup(*sites, site) : nullptr;
  if (pinned == nullptr) return {};
  return has(draft.show.sites.at(site).receivers, *pinned) ? draft.show.nodes.at(*pinned).with_twin().front()
                                                           : Id{};
}

/// An output that is dealt among one site's receivers.
struct Share {
  const Output* output = nullptr;
  Id* receiver = nullptr;  ///< The first twin.
  Delivery delivery;
  bool is_open = false;

  void add_to(CoreCount& count, const Show& show, double times) {
    for (const Id twin : show.nodes.at(*receiver).with_twin()) {
      delivery.receiver = twin;
      count.add_delivery(*output, delivery, times);
    }
  }
};

/// By choice a pair of twins of which neither is drained, and then the one whose fuller twin has most room.
Id choose_receiver(const Show& show, const CoreCount& count, const Share& share) {
  const double cores = count.of_delivery(*share.output, share.delivery);
  return std::ranges::min(first_receivers(show, show.nodes.at(*share.receiver).site), {}, [&](Id first) {
    int working = 0;
    double fullest = 0;
    for (const Id id : show.nodes.at(first).with_twin()) {
      const Id now_at = !share.is_open && first == *share.receiver ? id : Id{};
      working += show.nodes.at(id).is_drained ? 0 : 1;
      fullest = std::max(fullest, fullness(count, show.nodes.at(id), cores, now_at));
    }
    return std::pair(-working, fullest);
  });
}

}  // namespace

void deal_routers(Draft& draft) { RouterDealer(draft).deal(); }

std::array<Id, 2> first_replicas(const Draft& draft, Survive survive, const Production& production,
                                 std::string_view first_name) {
  const Show& show = draft.show;
  const std::array<Id, 2> by_turn = choose_replicas(show, survive, production, first_name);
  const auto* const pin = pinned_replicas(draft, production.id, id_of(first_name));
  const auto carries = [&](Id router) {
    return has(production.carriers, router) && !show.nodes.at(router).is_drained;
  };
  const auto spans_hubs = [&](const std::array<Id, 2>& pair) {
    return show.nodes.at(pair[0]).site != show.nodes.at(pair[1]).site;
  };
  const bool stays =
      pin != nullptr && std::ranges::all_of(*pin, carries) && spans_hubs(*pin) == spans_hubs(by_turn);
  return stays ? *pin : by_turn;
}

std::vector<Id> dealt_receivers(Draft& draft, Id output, const std::vector<Id>& named) {
  const Show& show = draft.show;
  std::vector<Id> receivers;
  for (Id id : named) {
    const bool is_site = show.sites.contains(id);
    if (is_site) {
      const Id pinned = pinned_receiver(draft, output, id);
      id = draft.dealing.receivers[output][id] = pinned != Id{} ? pinned : first_receivers(show, id).front();
    }
    for (const Id receiver : is_site ? show.nodes.at(id).with_twin() : std::vector{id}) {
      if (!has(receivers, receiver)) receivers.push_back(receiver);
    }
  }
  return receivers;
}

bool is_dealt(const Draft& draft, Id output, const NodeConfig& receiver) {
  const auto* const sites = lookup(draft.dealing.receivers, output);
  return sites != nullptr && sites->contains(receiver.site);
}

bool deal_receivers(Draft& draft) {
  const Show& show = draft.show;
  const bool may_move = draft.redeal == Redeal::kRoutersAndReceivers;
  std::vector<Share> shares;
  for (const Id production : show.production_order) {
    for (const Id id : show.productions.at(production).outputs) {
      auto* const sites = lookup(draft.dealing.receivers, id);
      if (sites == nullptr) continue;
      const Output& output = show.outputs.at(id);
      for (auto& [site, receiver] : *sites) {
        const bool is_open = pinned_receiver(draft, id, site) == Id{};
        if (is_open || may_move)
          shares.push_back({&output, &receiver, *output.delivery_to(receiver), is_open});
      }
    }
  }
  if (shares.empty()) return false;

  CoreCount count(show);
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries) count.add_delivery(output, delivery, 1);
  }
  for (Share& share : shares) share.add_to(count, show, share.is_open ? -1 : 0);
  std::ranges::stable_sort(shares, std::greater(), [&](const Share& share) {
    return count.of_delivery(*share.output, share.delivery);
  });
  const auto as_read = draft.dealing.receivers;
  for (Share& share : shares) {
    share.add_to(count, show, share.is_open ? 0 : -1);
    *share.receiver = choose_receiver(show, count, share);
    share.add_to(count, show, 1);
  }
  return draft.dealing.receivers != as_read;
}

}  // namespace framelock
