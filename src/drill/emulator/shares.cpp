#include "drill/emulator/shares.h"

#include <cmath>
#include <utility>

#include "node/host.h"

namespace framelock {
namespace {

/// What a thread is given, which is about half of what it can do (journal/emulator.md).
constexpr double kBatchedMbps = 8'000;
constexpr double kScatteredMbps = 2'200;
constexpr double kSinglyMbps = 1'600;
/// At a low rate it is the calls that count: one thread fell behind at 56,000 a second.
constexpr double kBatchesPerSecond = 20'000;
/// Media this light holds up nothing, and a thread of its own would mostly add wake-ups.
constexpr double kLightMediaThreads = 0.1;
/// A burst of switches doubles their traffic, and a late vote holds up every output.
constexpr double kControlFronts = 50;
/// In a large show each node has many peers, which all call it at the start.
constexpr double kControlFrontsTimesNodes = 4000;
constexpr std::size_t kMaxTouchedBytes = std::size_t{1} << 30;

/// What a plan's links into one site do to a path.
struct Inflow {
  int links = 0;
  int scattered_links = 0;  ///< Those whose batches an event breaks up.
  Duration shortest_delay{};
  Duration longest_hold{};
};

using Inflows = std::map<std::pair<Id, Path>, Inflow>;

Inflows inflows_of(const NetworkPlan& network) {
  Inflows inflows;
  for (const LinkSettings& link : network.links) {
    Duration longest_event{};
    bool scattered = false;
    for (const NetworkEvent& event : network.events) {
      if (!event.touches(link.name)) continue;
      longest_event =
          std::max(longest_event, event.kind == NetworkEvent::Kind::kLimit ? event.queue : event.extra);
      scattered |= event.kind == NetworkEvent::Kind::kJitter;
    }
    Inflow& inflow = inflows[{link.name.to, link.name.path}];
    inflow.shortest_delay = inflow.links == 0 ? link.delay : std::min(inflow.shortest_delay, link.delay);
    inflow.longest_hold = std::max(inflow.longest_hold, link.delay + link.jitter + longest_event);
    inflow.links += 1;
    inflow.scattered_links += scattered ? 1 : 0;
  }
  return inflows;
}

/// Some fronts, and what is expected at them.
struct Load {
  std::vector<const Front*> fronts;
  double mbps = 0;
  double threads = 0;
  Duration shortest_delay = Duration::max();
  Duration longest_hold{};

  void add(const Load& other) {
    fronts.insert(fronts.end(), other.fronts.begin(), other.fronts.end());
    mbps += other.mbps;
    threads += other.threads;
    shortest_delay = std::min(shortest_delay, other.shortest_delay);
    longest_hold = std::max(longest_hold, other.longest_hold);
  }
};

Load load_of(const Front& front, const Inflow& inflow, const EmulatorPlan& plan) {
  const double control_threads =
      std::max(1 / kControlFronts, static_cast<double>(plan.nodes.size()) / kControlFrontsTimesNodes);
  Load load{{&front}, 0, control_threads, inflow.shortest_delay, inflow.longest_hold};
  if (front.lane() == kControlLane) return load;
  const EmulatedNode& node = front.node();
  const auto paths = std::count_if(node.paths.begin() + 1, node.paths.end(),
                                   [](const EmulatedEndpoint& end) { return end.front != end.real; });
  load.mbps = std::max(node.inbound_mbps, 1.0) / std::max(static_cast<double>(paths * node.workers), 1.0);
  const double scattered = inflow.scattered_links / std::max<double>(inflow.links, 1);
  load.threads =
      load.mbps * (plan.gso ? scattered / kScatteredMbps + (1 - scattered) / kBatchedMbps : 1 / kSinglyMbps);
  load.threads = std::max(load.threads, node.inbound_frames_per_second / node.workers / kBatchesPerSecond);
  return load;
}

double threads_for(const std::vector<Load>& loads) {
  double threads = 0;
  for (const Load& load : loads) threads += load.threads;
  return threads;
}

/// Lays the loads end to end and cuts them into equal shares. The paths of a node's thread thus mostly stay
/// together: waking a thread costs as much as copying a batch, and it is then woken once a tick.
void deal(const std::vector<Load>& loads, int most_threads, std::vector<Share>& shares) {
  const double needed = threads_for(loads);
  std::vector<Load> dealt(static_cast<std::size_t>(std::min<double>(std::ceil(needed), most_threads)));
  double before = 0;
  for (const Load& load : loads) {
    const double middle = (before + load.threads / 2) / needed;
    dealt.at(static_cast<std::size_t>(middle * static_cast<double>(dealt.size()))).add(load);
    before += load.threads;
  }
  for (const Load& load : dealt) {
    // One slow packet keeps its whole page, and a third more is for bursts and failed paths.
    const auto bytes = static_cast<std::size_t>(load.mbps * 1e6 / 8 * to_seconds(load.longest_hold) * 4 / 3);
    if (!load.fronts.empty())
      shares.push_back({load.fronts, std::min(bytes, kMaxTouchedBytes), load.shortest_delay});
  }
}

}  // namespace

std::vector<Share> share_out(const Wiring& wiring, int cores) {
  Inflows inflows = inflows_of(wiring.plan().network);
  std::vector<Load> control;
  std::vector<Load> wan_media;
  // A receiver waits only 10 ms for its own hub's routers, so they must not queue behind a burst from afar.
  std::vector<Load> lan_media;
  for (const Front& front : wiring.fronts()) {
    std::vector<Load>& media = front.path() == kLan ? lan_media : wan_media;
    (front.lane() == kControlLane ? control : media)
        .push_back(load_of(front, inflows[{front.node().site, front.path()}], wiring.plan()));
  }
  if (threads_for(wan_media) + threads_for(lan_media) < kLightMediaThreads) {
    for (std::vector<Load>* media : {&wan_media, &lan_media})
      std::ranges::copy(std::exchange(*media, {}), std::back_inserter(control));
  }
  std::vector<Share> shares;
  for (const std::vector<Load>* loads : {&control, &wan_media, &lan_media})
    deal(*loads, std::max(cores / 2, 1), shares);
  return shares;
}

}  // namespace framelock
