#include "venue/parity_room.h"

#include <set>

#include "media/packet.h"
#include "media/protection.h"

namespace framelock {
namespace {

/// The measure of a load wavers by about this much from frame to frame.
constexpr double kLoadError = 1.1;

double mbps_on(const Route& route, const Show& show, const Flow& flow) {
  const Shape shape = usual_shape(show, flow);
  std::uint32_t rows = 0;
  for (const RowShare& share : allot_rows(route, shape, 0)) rows += count_rows(share.rows);
  return flow.mbps * rows / shape.data_rows;
}

}  // namespace

/// A camera may send less than the show file says, so the file gives only the ratios, and the load is
/// measured.
ParityRoom parity_room(const Show& show, const PathMonitor& monitor, Id hub,
                       std::span<const SendOrder> orders) {
  double present = 0;
  double lean = 0;
  double spare = 0;
  Paths paths;
  int senders = 1;
  std::set<Id> counted;
  for (const SendOrder& order : orders) {
    const Flow& flow = show.flows.at(order.subscription.flow);
    if (order.subscription.priority != Priority::kOnAir || order.route.lanes.empty() ||
        !counted.insert(flow.id).second)
      continue;
    Route route = order.route;
    route.narrow({show.rate, flow}, order.subscription.delay - flow.intake);
    present += mbps_on(route, show, flow);
    route.is_bare = false;
    lean += mbps_on(route, show, flow);
    route.cover = full_cover(route, show.sites.at(hub));
    spare += mbps_on(route, show, flow);
    for (const Lane& lane : route.lanes) {
      paths.set(lane.path);
      if (lane.is_shared_with_twin) senders = 2;
    }
  }
  std::size_t overfilled = 0;
  bool has_for_lean = true;
  for (Path path = 1; path <= kMaxPaths; ++path) {
    if (!paths[path]) continue;
    const LimitKeeper::Room room = monitor.room(hub, path, senders);
    overfilled += room.stated * present < spare ? 1 : 0;
    has_for_lean &= std::min(room.stated, room.found) * present > kLoadError * lean;
  }
  return {overfilled > (paths.count() > 1 ? 1U : 0U), has_for_lean};
}

/// With a holder already lost, a second is beyond what the schedule survives, and not worth three times the
/// bytes.
Cover full_cover(const Route& route, const Site& hub) {
  return route.peers().size() >= std::min(kLeastHolders, hub.routers.size()) ? Cover::kAnyPathOrPeer
                                                                             : Cover::kAnyPath;
}

}  // namespace framelock
