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

/// A LAN's jitter leaves some packets quick, so a wait of this much that lasts this long is a queue.
constexpr Duration kDeepQueue = 5ms;
constexpr Duration kStandsAfter = 60ms;
/// A queue raises the quickest round trip too, so the LAN is taken to get longer only this fast.
constexpr double kGrowthOfLength = 1e-3;

}  // namespace

void LanWatch::update(MonoTime now, std::span<const PathHealth> neighbours, bool is_full) {
  // With a neighbour gone, its outputs' standbys must work whatever that costs.
  const bool has_witnesses = neighbours.size() > 1 && std::ranges::all_of(neighbours, &PathHealth::up);
  const Duration span = now - std::exchange(last_update_, now);
  wait_ = 0ns;
  if (has_witnesses) {
    const Duration delay = std::ranges::min(neighbours, {}, &PathHealth::delay).delay;
    length_ = std::min(delay, length_.value_or(delay) + scaled(std::min(span, kStop), kGrowthOfLength));
    wait_ = std::max(std::ranges::min(neighbours, {}, &PathHealth::way_in).way_in - *length_, 0ns);
  }
  // A thread that has stood still knows nothing of that time.
  if (span < kStop)
    mean_wait_ += scaled(std::min(wait_, kLongWait) - mean_wait_, to_seconds(span) / to_seconds(kMemory));
  if (span >= kStop || wait_ < kDeepQueue) last_without_queue_ = now;
  if (now >= last_without_queue_ + kStandsAfter) jammed_until_ = now + kHold;
  if (mean_wait_ > kCrowdedWait || is_full) crowded_until_ = now + kHold;
  is_crowded_ = has_witnesses && now < crowded_until_;
  is_jammed_ = has_witnesses && now < jammed_until_;
}

}  // namespace framelock
