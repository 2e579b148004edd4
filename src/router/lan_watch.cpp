#include "router/lan_watch.h"

#include <utility>

namespace framelock {
namespace {

/// A port with room empties in every period, so the probes of this long hardly ever all meet a queue.
constexpr Duration kLasting = 120ms;
constexpr Duration kLongWait = 3ms;
/// Sending less ends the wait, but not the lack of room.
constexpr Duration kHold = 1s;

}  // namespace

void LanWatch::update(MonoTime now, std::span<const PathHealth> neighbours, bool is_port_full) {
  // With a neighbour gone, its outputs' standbys must work whatever that costs.
  const bool has_witnesses = neighbours.size() > 1 && std::ranges::all_of(neighbours, &PathHealth::up);
  wait_ = has_witnesses ? std::ranges::min(neighbours, {}, &PathHealth::way_in).way_in : 0ns;
  // A thread that has stood still knows nothing of that time.
  const bool has_stood_still = now - std::exchange(last_update_, now) > kLasting / 2;
  if (wait_ <= kLongWait || has_stood_still) last_clear_ = now;
  if (now - last_clear_ > kLasting || is_port_full) crowded_until_ = now + kHold;
  is_crowded_ = has_witnesses && now < crowded_until_;
}

}  // namespace framelock
