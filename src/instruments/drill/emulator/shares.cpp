#include "drill/emulator/shares.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "node/host.h"

namespace framelock {
namespace {

/// A share is a third of what a thread of a slow, full machine can do, since a burst may triple it.
constexpr double kShareMbps = 1'500;
constexpr double kShareFronts = 25;
/// Media this light holds up nothing, and a crew of its own would mostly add wake-ups.
constexpr double kLightMediaMbps = 800;
/// Clocks and votes need punctuality. Media comes in bursts, for which helpers would be called too readily.
constexpr Duration kLongControlRound = 300us;
constexpr Duration kLongMediaRound = 600us;
/// A round of very many fronts is long even when it keeps up. Helpers would then only take cores from the
/// nodes.
constexpr Duration kRoundForEachFront = 1us;
constexpr std::size_t kMaxTouchedBytes = std::size_t{1} << 30;

/// What a plan's links into one site do to a path.
struct Inflow {
  Duration shortest_delay{};
  Duration longest_hold{};
};

using Inflows = std::map<std::pair<Id, Path>, Inflow>;

Inflows inflows_of(const NetworkPlan& network) {
  Inflows inflows;
  for (const LinkSettings& link : network.links) {
    Duration longest_event{};
    for (const NetworkEvent& event : network.events) {
      if (!event.touches(link.name)) continue;
      longest_event =
          std::max(longest_event, event.kind == NetworkEvent::Kind::kLimit ? event.queue : event.extra);
    }
    Inflow& inflow = inflows.try_emplace({link.name.to, link.name.path}, Inflow{link.delay}).first->second;
    inflow.shortest_delay = std::min(inflow.shortest_delay, link.delay);
    inflow.longest_hold = std::max(inflow.longest_hold, link.delay + link.jitter + longest_event);
  }
  return inflows;
}

/// Some fronts, and what is expected at them.
struct Load {
  std::vector<const Front*> fronts;
  double mbps = 0;
  Duration shortest_delay = Duration::max();
  Duration longest_hold{};

  void add(const Load& other) {
    fronts.insert(fronts.end(), other.fronts.begin(), other.fronts.end());
    mbps += other.mbps;
    shortest_delay = std::min(shortest_delay, other.shortest_delay);
    longest_hold = std::max(longest_hold, other.longest_hold);
  }
};

/// How much longer than its original a replayed or forged copy can be held.
Duration longest_meddling(const EmulatorPlan& plan, Id node) {
  Duration longest{};
  for (const Meddling& meddling : plan.meddlings) {
    if (std::ranges::count(meddling.nodes, node) > 0) longest = std::max(longest, meddling.extra);
  }
  return longest;
}

Load load_of(const EmulatorPlan& plan, const Front& front, const Inflow& inflow) {
  Load load{
      {&front}, 0, inflow.shortest_delay, inflow.longest_hold + longest_meddling(plan, front.node().id)};
  if (front.lane() == kControlThread) return load;
  const EmulatedNode& node = front.node();
  const auto paths = std::count_if(node.paths.begin() + 1, node.paths.end(),
                                   [](const EmulatedEndpoint& end) { return end.front != end.real; });
  load.mbps = node.inbound_mbps / std::max(static_cast<double>(paths * node.workers), 1.0);
  return load;
}

Load sum_of(const std::vector<Load>& loads) {
  Load sum;
  for (const Load& load : loads) sum.add(load);
  return sum;
}

/// Deals the nodes' threads out in turn. No guess says which site a burst or a failure will load, and this
/// way its traffic is spread over many shares. The paths of one thread stay together: waking it costs as much
/// as copying a batch, and it is then woken once a tick.
std::vector<Share> deal(const std::vector<Load>& loads, int most_threads) {
  const Load all = sum_of(loads);
  const double for_fronts =
      std::min<double>(static_cast<double>(all.fronts.size()) / kShareFronts, most_threads);
  const double needed = std::min(std::ceil(all.mbps / kShareMbps + for_fronts), 2.0 * most_threads);
  std::vector<Load> dealt(static_cast<std::size_t>(needed));
  const Front* last = all.fronts.front();
  std::size_t turn = 0;
  for (const Load& load : loads) {
    const Front* front = load.fronts.front();
    if (&front->node() != &last->node() || front->lane() != last->lane()) ++turn;
    dealt[turn % dealt.size()].add(load);
    last = front;
  }
  std::vector<Share> shares;
  for (const Load& load : dealt) {
    // One slow packet keeps its whole page, and a third more is for bursts and failed paths.
    const auto bytes = static_cast<std::size_t>(load.mbps * 1e6 / 8 * to_seconds(load.longest_hold) * 4 / 3);
    if (!load.fronts.empty())
      shares.push_back({load.fronts, std::min(bytes, kMaxTouchedBytes), load.shortest_delay});
  }
  return shares;
}

}  // namespace

std::vector<CrewWork> share_out(const Wiring& wiring, int cores) {
  Inflows inflows = inflows_of(wiring.plan().network);
  std::vector<Load> control;
  std::vector<Load> wan_media;
  // A receiver waits only 10 ms for its own hub's routers, so they must not queue behind a burst from afar.
  std::vector<Load> lan_media;
  for (const Front& front : wiring.fronts()) {
    std::vector<Load>& media = front.path() == kLan ? lan_media : wan_media;
    (front.lane() == kControlThread ? control : media)
        .push_back(load_of(wiring.plan(), front, inflows[{front.node().site, front.path()}]));
  }
  if (sum_of(wan_media).mbps + sum_of(lan_media).mbps < kLightMediaMbps) {
    for (std::vector<Load>* media : {&wan_media, &lan_media})
      std::ranges::copy(std::exchange(*media, {}), std::back_inserter(control));
  }
  std::vector<CrewWork> duties;
  for (const std::vector<Load>* loads : {&control, &wan_media, &lan_media}) {
    if (loads->empty()) continue;
    const bool is_control = loads == &control;
    const int most_threads = std::max(cores / 2, 1);
    duties.push_back({deal(*loads, most_threads), static_cast<std::size_t>(most_threads),
                      is_control ? Urgency::kDrill : Urgency::kRouting,
                      std::max(is_control ? kLongControlRound : kLongMediaRound,
                               kRoundForEachFront * std::ssize(*loads))});
  }
  return duties;
}

}  // namespace framelock
