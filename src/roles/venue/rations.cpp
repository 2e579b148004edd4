#include "venue/rations.h"

#include <fmt/format.h>

#include "media/packet.h"
#include "media/ration.h"

namespace framelock {
namespace {

/// What a twin sends when it hears nothing of the other, in multiples of its own part.
constexpr double kCoverLoad = 1.6;
/// Of a path that is short, this share is filled with more than bare copies.
constexpr double kEasyShare = 0.9;
/// A small frame needs several times its data to be even fairly safe. It leans on resends before it is shed.
constexpr double kMostBare = 1.3;
/// A twin that wishes nothing of a path keeps this much of it, to begin on.
constexpr double kLeastShare = 0.05;
/// A path that has had no queue for this long has no part in another's trouble.
constexpr Duration kSoundAfter = 1s;

Room room_of(double mbps, double wished_mbps) {
  return {mbps, wished_mbps <= mbps ? mbps : kEasyShare * mbps};
}

Paths paths_of(const std::vector<Lane>& lanes) {
  Paths paths;
  for (const Lane& lane : lanes) paths.set(lane.path);
  return paths;
}

void keep_paths(Route& route, Paths paths) {
  route.is_rationed |= std::erase_if(route.lanes, [&](const Lane& lane) { return !paths[lane.path]; }) > 0;
}

/// The lanes that a frame which leaves on time is counted on to take.
Route usual_route(const Show& show, const SendOrder& order) {
  const Flow& flow = show.flows.at(order.subscription.flow);
  Route route = order.route;
  route.narrow({show.rate, flow}, order.subscription.delay - flow.intake);
  if (!std::ranges::all_of(route.lanes, &Lane::is_in_doubt))
    std::erase_if(route.lanes, std::mem_fn(&Lane::is_in_doubt));
  return route;
}

int rows_for(const Route& route, const Shape& shape) {
  std::uint32_t rows = 0;
  for (const RowShare& share : allot_rows(route, shape, 0)) rows += count_rows(share.rows);
  return static_cast<int>(rows);
}

/// All but its hub and rank.
PathClaim price(const Show& show, Route route, const Shape& shape) {
  const std::size_t packet_bytes =
      symbol_bytes(show) + kPacketOverhead + header_bytes(route.lanes.front().address);
  PathClaim claim{
      .paths = paths_of(route.lanes),
      .row_mbps = static_cast<double>(shape.blocks * packet_bytes) / bytes_in(1, show.rate.period())};
  Route lean = route;
  lean.protection = Protection::kCoded;
  lean.cover = Cover::kLossOnly;
  lean.covers_two_paths = false;
  claim.lean_rows = rows_for(lean, shape);
  lean.is_bare = true;
  const double own_data = shape.data_rows / (route.part == Part::kAllRows ? 1.0 : 2.0);
  claim.bare_rows = std::min(rows_for(lean, shape), static_cast<int>(std::ceil(kMostBare * own_data)));
  claim.most_rows = static_cast<int>(kMaxRows * own_data / Shape::kMaxDataRows);
  for (int paths = route.paths(); paths > 0; --paths) {
    claim.whole_rows.at(paths) = static_cast<double>(rows_for(route, shape)) / paths;
    keep_paths(route, paths_of(route.lanes).reset(route.lanes.back().path));
  }
  return claim;
}

/// A backlog is over before a limit could help, and the frames of a past order have gone already.
bool makes_claim(const SendOrder& order, FrameNumber present) {
  return order.subscription.priority != Priority::kBacklog && order.subscription.last >= present &&
         !order.route.lanes.empty();
}

}  // namespace

void Rations::follow(MonoTime now, Id hub, const CongestionDetector::Loads& loads,
                     const Congestion& congestion, Duration in_hand, Duration round_trip) {
  Hub& state = hubs_[hub];
  std::array<PathRoom::Scene, kMaxPaths + 1> scenes;
  bool has_sound_path = false;
  bool are_all_short = true;
  double delivered_mbps = 0;
  state.has_short_path = false;
  for (Path path = 1; path <= kMaxPaths; ++path) {
    const PathLoad& load = loads.at(path);
    // Full ports are no fault of a path, and routers see to them.
    const bool is_queueing =
        load.queue > kFillingQueue && !load.is_at_ports && std::ranges::count(congestion.full, path) > 0;
    scenes.at(path) = {.load = load,
                       .is_queueing = is_queueing,
                       .in_hand = in_hand,
                       .round_trip = round_trip,
                       .wished_mbps = state.last.wished.at(path),
                       .used_mbps = state.last.used.at(path),
                       .is_covered = !is_tight(hub)};
    if (!load.in_use) continue;
    if (load.queue > kFillingQueue) state.last_queue.at(path) = now;
    has_sound_path |= now - state.last_queue.at(path) > kSoundAfter;
    state.has_short_path |= load.is_short;
    are_all_short &= state.rooms.at(path).shows_proof(scenes.at(path));
    delivered_mbps += load.delivered_mbps;
  }
  // Where all paths are full together and every output still fits, the CongestionController loses fewer
  // frames.
  const bool heeds_proof =
      has_sound_path || measured(hub).any() || (are_all_short && delivered_mbps < state.last.bare_mbps);
  for (Path path = 1; path <= kMaxPaths; ++path)
    state.rooms.at(path).update(now, scenes.at(path), heeds_proof);
}

void Rations::apply(MonoTime now, std::vector<SendOrder>& orders) {
  const Rate rate = node_.show().rate;
  const FrameNumber present = rate.frame_at(node_.timebase().show(now));
  for (auto& [id, hub] : hubs_) hub.last = {};
  for (SendOrder& order : orders) {
    leave_out_backups(order);
    Duration& longest = hubs_[order.hub].last.longest_delay;
    longest = std::max(longest, order.subscription.delay);
  }
  for (auto& [id, hub] : hubs_) {
    hub.shed.begin(present, present - rate.frames_in(hub.last.longest_delay));
    for (const Subscription& subscription : hub.refused) hub.shed.add(subscription);
  }
  const std::vector<Demand> demands = has_limits() ? demands_of(orders, present) : std::vector<Demand>();
  note_wishes(demands);
  share_with_twin(now);
  std::vector<PathClaim> claims;
  std::map<std::pair<Id, Id>, std::size_t> places;
  for (const Demand& demand : demands) {
    places[{demand.claim.hub, demand.flow}] = claims.size();
    claims.push_back(demand.claim);
  }
  const std::vector<PathGrant> grants = walk_ladder(claims, find_rooms());
  for (std::size_t at = 0; at < claims.size(); ++at) {
    for (Path path = 0; path <= kMaxPaths; ++path)
      hubs_[claims[at].hub].last.used.at(path) += grants[at].rows.at(path) * claims[at].row_mbps;
  }
  std::vector<SendOrder> kept;
  for (SendOrder& order : orders) {
    const std::size_t* at = lookup(places, std::pair(order.hub, order.subscription.flow));
    if (cut_down(order, at != nullptr ? &demands[*at] : nullptr, at != nullptr ? &grants[*at] : nullptr))
      kept.push_back(std::move(order));
  }
  orders = std::move(kept);
}

void Rations::leave_out_backups(SendOrder& order) const {
  const Show& show = node_.show();
  if (show.backups.empty() || order.route.lanes.empty()) return;
  const Flow& flow = show.flows.at(order.subscription.flow);
  Paths main;
  for (Path path = 0; path <= kMaxPaths; ++path)
    main[path] = !show.backups.contains({node_.self().site, order.hub, path});
  const auto is_sound = [&](const Lane& lane) {
    return main[lane.path] && !lane.is_in_doubt &&
           can_cross({show.rate, flow}, lane.way, order.subscription.delay - flow.intake);
  };
  if (std::ranges::any_of(order.route.lanes, is_sound)) keep_paths(order.route, main);
}

bool Rations::has_limits() const {
  return std::ranges::any_of(hubs_, [&](const auto& hub) {
    for (Path path = 1; path <= kMaxPaths; ++path) {
      if (std::min({hub.second.rooms.at(path).mbps(), stated(hub.first, path), stated(Id{}, path)}) <
          kUnlimited)
        return true;
    }
    return hub.second.has_short_path;
  });
}

std::vector<Rations::Demand> Rations::demands_of(const std::vector<SendOrder>& orders,
                                                 FrameNumber present) const {
  const Show& show = node_.show();
  std::vector<const SendOrder*> ranked;
  for (const SendOrder& order : orders) {
    if (makes_claim(order, present)) ranked.push_back(&order);
  }
  // A sound goes before its picture, so that a picture never lacks it.
  std::ranges::stable_sort(ranked, {}, [&](const SendOrder* order) {
    return std::pair(order->rank, show.flows.at(order->subscription.flow).essence == Essence::kPicture);
  });
  std::set<std::pair<Id, Id>> seen;
  // Pricing deals out several frames, and a venue's flows are mostly alike.
  std::map<std::tuple<Id, std::uint32_t, std::uint64_t, std::size_t, Part, bool>, PathClaim> prices;
  std::vector<Demand> demands;
  for (const SendOrder* order : ranked) {
    const Id flow = order->subscription.flow;
    if (!seen.emplace(order->hub, flow).second) continue;
    const Route route = usual_route(show, *order);
    const double bytes = rates_.bytes_a_period(show.rate, flow, present, order->subscription.delay);
    if (route.lanes.empty() || bytes == 0) continue;
    const Shape shape(1 + static_cast<std::size_t>(bytes), symbol_bytes(show));
    const auto [known, is_new] =
        prices.try_emplace({order->hub, shape.symbols, paths_of(route.lanes).to_ulong(), route.lanes.size(),
                            route.part, route.covers_two_paths});
    if (is_new) known->second = price(show, route, shape);
    PathClaim claim = known->second;
    claim.hub = order->hub;
    claim.rank = order->rank;
    demands.push_back({claim, flow, shape.data_rows});
  }
  return demands;
}

void Rations::note_wishes(const std::vector<Demand>& demands) {
  wished_ = {};
  for (const Demand& demand : demands) {
    const PathClaim& claim = demand.claim;
    if (claim.rank.priority == Priority::kOnAir)
      hubs_[claim.hub].last.bare_mbps += claim.bare_rows * claim.row_mbps;
    for (Path path = 0; path <= kMaxPaths; ++path) {
      const double mbps = claim.paths[path] ? claim.whole_rows.at(claim.paths.count()) * claim.row_mbps : 0;
      wished_.at(path) += mbps;
      hubs_[claim.hub].last.wished.at(path) += mbps;
    }
  }
}

void Rations::share_with_twin(MonoTime now) {
  shares_.fill(1);
  const Show& show = node_.show();
  if (show.capacities.empty() || !show.twin_of(node_.self().id) ||
      twin_.standing(now, node_.timebase()).is_gone)
    return;
  const std::vector<double>& its = twin_.status().wished_mbps;
  for (Path path = 1; path <= kMaxPaths; ++path) {
    const double share = path < its.size() ? wished_.at(path) / (wished_.at(path) + its[path]) : 0.5;
    shares_.at(path) = std::isnan(share) ? 0.5 : std::clamp(share, kLeastShare, 1 - kLeastShare);
  }
}

double Rations::stated(Id hub, Path path) const {
  return shares_.at(path) * stated_mbps(node_.show(), node_.self().site, hub, path);
}

/// It also notes which paths are ample.
Rooms Rations::find_rooms() {
  Rooms rooms;
  for (Path path = 1; path <= kMaxPaths; ++path)
    rooms.own.at(path) = room_of(stated(Id{}, path), wished_.at(path));
  for (auto& [id, hub] : hubs_) {
    hub.last.ample.set(kLan);
    hub.last.roomy.set(kLan);
    for (Path path = 1; path <= kMaxPaths; ++path) {
      const double mbps = std::min(hub.rooms.at(path).mbps(), stated(id, path));
      rooms.hubs[id].at(path) = room_of(mbps, hub.last.wished.at(path));
      rooms.hubs[id].at(path).easy *= 1 - hub.rooms.at(path).draining_share();
      rooms.hubs[id].at(path).tried = std::min(hub.rooms.at(path).tried_mbps(), stated(id, path));
      hub.last.roomy[path] = mbps >= kCoverLoad * hub.last.wished.at(path) &&
                             rooms.own.at(path).most >= kCoverLoad * wished_.at(path);
      hub.last.ample[path] =
          mbps >= std::ranges::max(hub.last.wished) && rooms.own.at(path).most >= std::ranges::max(wished_);
    }
  }
  return rooms;
}

/// Returns whether anything is left of it. The `demand` and its `grant` are null if its flow has no claim.
bool Rations::cut_down(SendOrder& order, const Demand* demand, const PathGrant* grant) {
  Hub& hub = hubs_[order.hub];
  Subscription& subscription = order.subscription;
  Route& route = order.route;
  const bool is_on_air = subscription.priority == Priority::kOnAir;
  if (grant == nullptr || (grant->is_shed() && subscription.priority == Priority::kBacklog)) {
    if ((paths_of(route.lanes) & hub.last.ample).any()) keep_paths(route, hub.last.ample);
  } else {
    // A lane that is not counted on may as well be tried, if it has room.
    Paths paths = hub.last.ample & ~demand->claim.paths;
    for (Path path = 0; path <= kMaxPaths; ++path) {
      if (grant->rows.at(path) == 0) continue;
      paths.set(path);
      if (!grant->is_whole)
        route.ration.at(path) = static_cast<float>(grant->rows.at(path) / demand->data_rows);
    }
    keep_paths(route, paths);
    route.is_rationed |= !grant->is_whole;
    // Slices take no ration.
    if (!grant->is_whole && (paths & hub.last.ample).none()) route.cover = Cover::kLossOnly;
    hub.last.lacks_spare |= is_on_air && route.is_rationed && (!grant->is_whole || route.paths() == 1);
  }
  order.has_room_to_cover = !route.is_rationed && (paths_of(route.lanes) & ~hub.last.roomy).none();
  if (route.is_rationed) {
    hub.last.granted[subscription.flow] |= paths_of(route.lanes);
    order.has_room = order.has_room && !has_ration(route) && (paths_of(route.lanes) & ~hub.last.ample).none();
  }
  if (route.is_rationed && route.lanes.empty()) {
    hub.shed.add(subscription);
    return false;
  }
  hub.shed.let_go(subscription, (paths_of(route.lanes) & ~hub.last.ample).none());
  return true;
}

void Rations::apply_to_resend(SendOrder& order) const {
  const Hub* hub = lookup(hubs_, order.hub);
  if (const Paths* paths = hub != nullptr ? lookup(hub->last.granted, order.subscription.flow) : nullptr)
    keep_paths(order.route, *paths);
}

bool Rations::is_steady() const {
  return std::ranges::all_of(
      hubs_, [&](const auto& hub) { return hub.second.shed.all().empty() && measured(hub.first).none(); });
}

bool Rations::is_rationing(Id hub) const {
  return hubs_.contains(hub) && !hubs_.at(hub).last.granted.empty();
}

bool Rations::is_tight(Id hub) const {
  if (!is_rationing(hub)) return false;
  const Hub::Outcome& last = hubs_.at(hub).last;
  for (Path path = 0; path <= kMaxPaths; ++path) {
    if (last.ample[path] && last.wished.at(path) >= std::ranges::max(last.wished) / 2) return false;
  }
  return true;
}

Paths Rations::measured(Id hub) const {
  Paths paths;
  for (Path path = 1; hubs_.contains(hub) && path <= kMaxPaths; ++path)
    paths[path] = hubs_.at(hub).rooms.at(path).mbps() < kUnlimited;
  return paths;
}

const ShedFlows& Rations::shed(Id hub) const {
  static const ShedFlows kNone;
  return hubs_.contains(hub) ? hubs_.at(hub).shed : kNone;
}

std::string Rations::trouble(Id hub) const {
  const Hub* state = lookup(hubs_, hub);
  if (state == nullptr) return {};
  const Show& show = node_.show();
  std::vector<std::string> sentences;
  for (Path path = 1; path <= kMaxPaths; ++path) {
    const double mbps = std::min({state->rooms.at(path).mbps(), stated(hub, path), stated(Id{}, path)});
    if (state->rooms.at(path).mbps() < kUnlimited || mbps < wished_.at(path))
      sentences.push_back(
          fmt::format("Path {} to {} is full at {:.0f} Mbit/s.", path, show.name_of(hub), mbps));
  }
  if (sentences.empty() || !is_rationing(hub)) return {};
  std::set<std::string> names;
  for (const Id flow : state->shed.off_air()) names.insert(show.name_of(flow));
  if (!names.empty()) {
    sentences.push_back(fmt::format("Shed, though on air: {}.", fmt::join(names, ", ")));
  } else if (state->last.lacks_spare) {
    sentences.emplace_back("Some cameras on air go without spare protection.");
  } else {
    sentences.emplace_back(is_tight(hub) ? "Cameras that are not on air may be held back."
                                         : "The others make up for it.");
  }
  return fmt::format("{}", fmt::join(sentences, " "));
}

}  // namespace framelock
