#include "venue/order_book.h"

#include "media/asker.h"

namespace framelock {
namespace {

/// A burst that queues for longer than this does fill the path.
constexpr Duration kLongestBacklog = 100ms;
/// Two of the slowest plans. In a burst most wants lie further ahead, and need no route yet.
constexpr Duration kOrderAhead = 2 * kSlowBeat;

double weight_in_cameras(const Want& want) { return want.priority == Priority::kProxy ? 1.0 / 32 : 1; }

}  // namespace

std::optional<FrameNumber> OrderBook::take(MonoTime now, Id asker, Wants wants) {
  Asking& asking = askers_[asker];
  // A lower number is an overtaken message, unless it persists: then the asker has restarted.
  if (wants.sequence < asking.wants.sequence && now - asking.heard < 3 * kWantsRepeat) return std::nullopt;
  std::erase_if(wants.wants, [](const Want& want) { return want.delay <= 0ms || want.delay > kMaxDelay; });
  std::optional<FrameNumber> changed;
  if (wants.wants != asking.wants.wants) changed = first_new_frame(asking.wants.wants, wants.wants);
  if (wants.out_of_reach != asking.wants.out_of_reach) changed = 0;
  asking = {std::move(wants), now};
  node_.keep(now, asker, Attention::kSteady);
  return changed;
}

void OrderBook::wake_late(MonoTime now, Duration late) {
  if (late < kFullQueue) return;
  for (auto& [site, hub] : hubs_) hub.pressure.expect_burst(now, std::min(late, kLongestBacklog));
}

std::map<Id, std::vector<Order>> OrderBook::orders(MonoTime now) {
  const Show& show = node_.show();
  std::erase_if(askers_, [&](const auto& entry) {
    return now - entry.second.heard > kWantsLapse || !show.nodes.contains(entry.first);
  });
  std::map<Id, std::vector<Request>> by_hub;
  for (const auto& entry : hubs_) by_hub.try_emplace(entry.first);
  for (const auto& [id, asking] : askers_) {
    const NodeConfig& asker = show.nodes.at(id);
    for (const Want& want : asking.wants.wants) by_hub[asker.site].push_back({&asker, want});
  }

  const FrameNumber horizon =
      node_.timebase().locked ? show.rate.frame_at(node_.timebase().show(now) + kOrderAhead) : kForever;
  std::map<Id, std::vector<Order>> orders;
  for (auto& [site, requests] : by_hub) {
    admit(now, site, requests);
    std::pair<Want, std::vector<Id>> last;
    for (const auto& [asker, want] : requests) {
      if (want.first > horizon) continue;
      // A hub's replicas ask alike, and one order serves them all.
      std::pair order(want, holders_for(now, *asker, want));
      if (order == last) continue;
      orders[want.stream].push_back({want, route_for(now, *asker, want, order.second)});
      last = std::move(order);
    }
  }
  for (auto& [stream, list] : orders) {
    std::ranges::stable_sort(list, {}, [](const Order& order) { return order.want.priority; });
  }
  return orders;
}

/// Leaves in `requests` all that is on air, and as much of the rest as the hub's pressure allows.
void OrderBook::admit(MonoTime now, Id site, std::vector<Request>& requests) {
  const Rate rate = node_.show().rate;
  const FrameNumber present = rate.frame_at(node_.timebase().show(now));
  std::ranges::stable_sort(requests, {}, [](const Request& request) {
    const Want& want = request.want;
    return std::tuple(want.priority, want.stream, want.production, want.first, want.last);
  });
  std::map<Id, double> load_with;  // For each stream, the idle load once it and those before it are sent.
  Pressure::Demand demand;
  Duration round_trip{};
  Duration longest_delay{};
  for (const auto& [asker, want] : requests) {
    round_trip = std::max(round_trip, 2 * node_.link(now, asker->id).delay);
    longest_delay = std::max(longest_delay, want.delay);
    if (want.priority == Priority::kOnAir) {
      if (want.covers(present) && load_with.emplace(want.stream, 0).second) ++demand.on_air;
    } else if (!load_with.contains(want.stream)) {
      load_with[want.stream] = demand.idle += weight_in_cameras(want);
    }
  }

  Hub& hub = hubs_[site];
  // When a hub stands still, its links lapse. As they return, the frames that went to too few are sent again.
  const auto lanes = requests.empty() ? std::nullopt : std::optional(lanes_up(now, site));
  if (const auto were_up = std::exchange(hub.lanes_up, lanes); were_up && lanes > were_up)
    hub.pressure.expect_burst(now, kLongestBacklog);
  hub.loss = monitor_.usual_loss(site);
  hub.pressure.update(now, monitor_.loads(now, site), demand, std::clamp<Duration>(round_trip, 40ms, 200ms));

  for (auto& [stream, until] : hub.shed_until) until = std::min(until, present + 1);
  std::erase_if(hub.shed_until,
                [&](const auto& entry) { return entry.second + rate.frames_in(longest_delay) < present; });
  std::erase_if(requests, [&](const Request& request) {
    const Want& want = request.want;
    if (want.priority == Priority::kOnAir || load_with.at(want.stream) <= hub.pressure.idle_allowance())
      return false;
    hub.shed_until[want.stream] = kForever;
    return true;
  });
  // A stream resumes with its next frame. Sending those that it missed would fill the path again.
  for (auto& [asker, want] : requests) {
    const FrameNumber* until = lookup(hub.shed_until, want.stream);
    if (until != nullptr && want.priority != Priority::kOnAir) want.first = std::max(want.first, *until);
  }
}

int OrderBook::lanes_up(MonoTime now, Id site) const {
  int lanes = 0;
  for (const Id router : node_.show().sites.at(site).routers)
    lanes += static_cast<int>(std::ranges::count_if(node_.link(now, router).paths, &PathHealth::up));
  return lanes;
}

std::vector<Id> OrderBook::holders_for(MonoTime now, const NodeConfig& asker, const Want& want) {
  if (asker.role != Role::kRouter) return {asker.id};
  std::vector<Id> holders = holders_of(node_.show(), asker.site, want);
  const auto& out_of_reach = askers_.at(asker.id).wants.out_of_reach;
  std::erase_if(holders, [&](Id holder) { return std::ranges::count(out_of_reach, holder) > 0; });
  // Each packet of a light camera is a whole copy, so a path that has failed unnoticed takes only a spare.
  const Attention attention = is_light(node_.show(), want.stream) ? Attention::kSteady : Attention::kActive;
  for (const Id holder : holders) node_.keep(now, holder, attention);
  const auto is_up = [&](Id peer) { return node_.link(now, peer).up; };
  if (std::ranges::any_of(holders, is_up)) return holders;
  // Only one that has lately asked is likely to be there.
  std::erase_if(holders, [&](Id holder) { return !askers_.contains(holder); });
  return is_up(asker.id) || holders.empty() ? std::vector{asker.id} : holders;
}

Route OrderBook::route_for(MonoTime now, const NodeConfig& asker, const Want& want,
                           const std::vector<Id>& peers) {
  const Show& show = node_.show();
  const Hub& hub = hubs_[asker.site];
  std::vector<Way> ways;
  for (const Id peer : peers) {
    ways.push_back({&show.nodes.at(peer), node_.link(now, peer)});
    if (const auto rested = hub.pressure.rested_path()) ways.back().link.paths.at(*rested) = {};
  }
  Route route{.protection = show.protection, .loss = hub.loss};
  route.lay_lanes(ways, want.stream, want.delay);
  // With a holder already lost, a second is beyond what the schedule survives, and not worth three times the
  // bytes.
  const bool has_all_holders =
      route.peers().size() >= std::min<std::size_t>(3, show.sites.at(asker.site).routers.size());
  route.cover = hub.pressure.is_lean() ? Cover::kLossOnly
                : has_all_holders      ? Cover::kAnyPathOrPeer
                                       : Cover::kAnyPath;
  return route;
}

std::optional<Order> OrderBook::resend_order(MonoTime now, Id asker, const Gaps& gaps) {
  const Asking* asking = lookup(askers_, asker);
  if (asking == nullptr) return std::nullopt;
  const NodeConfig& config = node_.show().nodes.at(asker);
  for (const Want& want : asking->wants.wants) {
    if (want.stream != gaps.stream || !want.covers(gaps.frame)) continue;
    const Pressure& pressure = hubs_[config.site].pressure;
    if (pressure.is_lean() || pressure.is_queueing() ||
        (want.priority != Priority::kOnAir && !pressure.is_relaxed()))
      continue;
    return Order{want, route_for(now, config, want, {asker})};
  }
  return std::nullopt;
}

std::vector<Id> OrderBook::shed() const {
  std::set<Id> streams;
  for (const auto& [site, hub] : hubs_) {
    for (const auto& entry : hub.shed_until) streams.insert(entry.first);
  }
  return {streams.begin(), streams.end()};
}

void OrderBook::report(Status& status) const {
  for (const auto& [site, hub] : hubs_) {
    const std::string name = node_.show().name_of(site);
    status.add("streams_shed", {{"hub", name}}, static_cast<double>(hub.shed_until.size()));
    if (const auto path = hub.pressure.rested_path()) {
      status.alarm("congested", name,
                   "Path " + std::to_string(*path) + " to this hub is full, and is being left out.");
    } else if (!hub.pressure.is_relaxed()) {
      status.alarm("congested", name,
                   hub.pressure.is_lean()
                       ? "The paths to this hub are full. Cameras on air go without spare protection."
                       : "The paths to this hub are full. Cameras that are not on air may be held back.");
    } else if (const auto covered = hub.pressure.covered_path()) {
      status.alarm("congested", name,
                   "Path " + std::to_string(*covered) + " to this hub is full. The others make up for it.");
    }
  }
}

}  // namespace framelock
