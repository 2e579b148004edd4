#include "schedule/leases.h"

#include <algorithm>

namespace framelock {

void change_holders(Leases& leases, FrameNumber tick, const Holders& changes) {
  for (const auto& [receiver, incarnation] : changes) {
    const auto old = leases.holders.extract(receiver);
    if (old && old.mapped() != incarnation) leases.unlisted_at = tick;
    if (incarnation != kNoHolder) leases.holders[receiver] = incarnation;
  }
}

void doubt_holders(Leases& leases, FrameNumber first_tick) { leases.unlisted_at = first_tick; }

bool is_held_by_all(const Leases& leases, FrameNumber tick, const Held& held) {
  return std::ranges::all_of(leases.holders, [&](const auto& holder) {
    const auto answer = held.by.find(holder.first);
    return held.tick == tick && answer != held.by.end() && answer->second == holder.second;
  });
}

FrameNumber first_unleased_frame(const Leases& leases, Rate rate, FrameNumber tick, const Held& held) {
  // The newest lease that can be out is the previous tick's.
  if (!is_held_by_all(leases, tick, held)) return tick + lease_frames(rate);
  return leases.unlisted_at ? std::max(tick, *leases.unlisted_at + lease_frames(rate)) : tick;
}

}  // namespace framelock
