// With time in hand, a camera on air goes thin. Both replicas make each frame whole and say so, and without
// both words its gateway sends a full copy (docs/internals/media.md).
#pragma once

#include "media/packet.h"
#include "show/crossing.h"

namespace framelock {

/// From a frame's last packet leaving until its receipts are overdue: a round trip, a fetch, and the waits
/// for each end's turn.
inline Duration time_for_receipts(Rate rate, std::span<const Duration> ways) {
  return std::ranges::max(ways) + std::ranges::min(ways) + rate.period() + 20ms;
}

/// Gateways and replicas each go by the ways that they have measured. If they differ, no frame goes thin.
inline bool may_go_thin(const Show& show, const Flow& flow, Duration time_left,
                        std::span<const Duration> ways) {
  // A smaller frame saves less than a receipt costs.
  constexpr std::uint32_t kLeastBlocks = 8;
  if (flow.essence != Essence::kPicture || show.protection != Protection::kCoded || ways.size() < 2 ||
      show.sites.at(flow.site).gateways.size() > 1 || usual_shape(show, flow).blocks < kLeastBlocks)
    return false;
  return FrameTimeline::venue_pacing(show.rate) + time_for_receipts(show.rate, ways) +
             easy_crossing_time(show.rate, ways) <=
         time_left;
}

}  // namespace framelock
