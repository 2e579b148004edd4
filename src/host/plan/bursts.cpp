#include "plan/bursts.h"

#include <cmath>

#include "media/sender.h"

namespace framelock {

double burst_bytes(const Show& show, const TrafficRange& traffic, Id site, Path path) {
  constexpr Duration kShapedBucket = 1ms;
  static_assert(Shaper::kBurst < kShapedBucket);
  constexpr double kLeastPackets = 4;
  const Line line{site, Id{}};
  const double worst_mbps = traffic.worst.mbps(line, path);
  if (worst_mbps == 0) return 0;
  const auto senders = static_cast<double>(std::ranges::count_if(show.nodes, [&](const auto& entry) {
    const NodeConfig& node = entry.second;
    return node.site == site && (node.role == Role::kRouter || !node.venues.empty());
  }));
  const auto* capacities = lookup(show.capacities, line);
  const double* capacity = capacities != nullptr ? lookup(*capacities, path) : nullptr;
  // Each node keeps to the capacity by itself, so the bursts of several may fall together.
  if (capacity != nullptr && senders == 1)
    return std::ceil(
        std::max(bytes_in(*capacity, kShapedBucket), kLeastPackets * static_cast<double>(show.mtu)));
  return std::ceil(bytes_in(worst_mbps, Sender::kLongestRunAhead) + senders * kMaxBatchBytes);
}

}  // namespace framelock
