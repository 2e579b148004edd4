#include "router/lan_watch.h"

#include <utility>

namespace framelock {
namespace {

/// A full port with a shallow queue still empties in every period, so it is the mean wait that tells. No wait
/// counts for more than kLongWait, so even a deep queue must last for 0.1 s, and one stop's burst does not.
constexpr Duration kLongWait = 3ms;
constexpr Duration kMemory = 250ms;
constexpr Duration kCrowdedWait = 1ms;
constexpr Duration kStop = 60ms;
/// Sending less ends the wait, but not the lack of room.
constexpr Duration kHold = 1s;

/// The length of the LAN itself is no wait.
Duration wait_of(const PathHealth& link) { return std::max(link.way_in - link.delay, 0ns); }

}  // namespace

void LanWatch::update(MonoTime now, std::span<const PathHealth> neighbours, bool is_full) {
  // With a neighbour gone, its outputs' standbys must work whatever that costs.
  const bool has_witnesses = neighbours.size() > 1 && std::ranges::all_of(neighbours, &PathHealth::up);
  wait_ = has_witnesses ? wait_of(std::ranges::min(neighbours, {}, wait_of)) : 0ns;
  // A thread that has stood still knows nothing of that time.
  if (const Duration span = now - std::exchange(last_update_, now); span < kStop)
    mean_wait_ += scaled(std::min(wait_, kLongWait) - mean_wait_, to_seconds(span) / to_seconds(kMemory));
  if (mean_wait_ > kCrowdedWait || is_full) crowded_until_ = now + kHold;
  is_crowded_ = has_witnesses && now < crowded_until_;
}

}  // namespace framelock
