#include "drill/emulator/shares.h"

#include <cmath>

namespace framelock {
namespace {

/// What a thread is given, which is about two thirds of what it can do (journal/emulator.md).
constexpr double kBatchedMbps = 18'000;
constexpr double kSinglyMbps = 3'000;
constexpr std::size_t kControlFronts = 200;
constexpr std::size_t kMaxTouchedBytes = std::size_t{1} << 30;

/// What a plan's links into one site do to a path.
struct Inflow {
  int links = 0;
  int scattered_links = 0;  ///< Those whose batches an event breaks up.
  Duration longest_hold{};
};

std::map<std::pair<Id, Path>, Inflow> inflows_of(const NetworkPlan& network) {
  std::map<std::pair<Id, Path>, Inflow> inflows;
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
    inflow.links += 1;
    inflow.scattered_links += scattered ? 1 : 0;
    inflow.longest_hold = std::max(inflow.longest_hold, link.delay + link.jitter + longest_event);
  }
  return inflows;
}

struct Load {
  const Front* front = nullptr;
  double mbps = 0;
  double threads = 0;
  Duration hold{};
};

/// Gives each load to the thread that has least so far.
void deal(std::vector<Load> loads, int most_threads, std::vector<Share>& shares) {
  // Dealing path by path gives every thread some of each, so that a cut path unbalances nothing.
  std::stable_sort(loads.begin(), loads.end(), [](const Load& left, const Load& right) {
    return std::pair(right.threads, left.front->path()) < std::pair(left.threads, right.front->path());
  });
  double needed = 0;
  for (const Load& load : loads) needed += load.threads;
  const auto count =
      std::min({static_cast<std::size_t>(needed) + 1, static_cast<std::size_t>(most_threads), loads.size()});
  std::vector<Load> totals(count);
  std::vector<Share> dealt(count);
  for (const Load& load : loads) {
    const auto least =
        std::min_element(totals.begin(), totals.end(),
                         [](const Load& left, const Load& right) { return left.threads < right.threads; });
    *least = {nullptr, least->mbps + load.mbps, least->threads + load.threads,
              std::max(least->hold, load.hold)};
    Share& share = dealt[static_cast<std::size_t>(least - totals.begin())];
    share.fronts.push_back(load.front);
    // One slow packet keeps its whole page, and a third more is for bursts and failed paths.
    const double bytes = least->mbps * 1e6 / 8 * to_seconds(least->hold) * 4 / 3;
    share.held_bytes = std::min(static_cast<std::size_t>(bytes), kMaxTouchedBytes);
  }
  shares.insert(shares.end(), dealt.begin(), dealt.end());
}

}  // namespace

std::vector<Share> share_out(const Wiring& wiring, int cores) {
  auto inflows = inflows_of(wiring.plan().network);
  std::vector<Load> control;
  std::vector<Load> media;
  for (const Front& front : wiring.fronts()) {
    const EmulatedNode& node = front.node();
    const Inflow& inflow = inflows[{node.site, front.path()}];
    if (front.is_control()) {
      control.push_back({&front, 0, 1.0 / kControlFronts, inflow.longest_hold});
      continue;
    }
    const auto paths = std::count_if(node.paths.begin(), node.paths.end(),
                                     [](const EmulatedEndpoint& end) { return end.front != end.real; });
    const double mbps = std::max(node.inbound_mbps, 1.0) / static_cast<double>(paths * node.workers);
    const double singly = wiring.plan().gso ? inflow.scattered_links / std::max<double>(inflow.links, 1) : 1;
    const double threads = mbps * (singly / kSinglyMbps + (1 - singly) / kBatchedMbps);
    media.push_back({&front, mbps, threads, inflow.longest_hold});
  }
  std::vector<Share> shares;
  deal(std::move(control), std::max(cores / 4, 1), shares);
  deal(std::move(media), std::max(cores / 2, 1), shares);
  return shares;
}

}  // namespace framelock
