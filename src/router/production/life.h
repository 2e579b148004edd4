// What a router tells any Member of itself and of its links.
#pragma once

#include "link/health.h"
#include "node/host.h"
#include "schedule/member.h"

namespace framelock {

inline schedule::Life life_of(Host& host, const schedule::Store& store, MonoTime now, Rate rate) {
  const auto lock = store.lock();
  return {.random = [&host] { return host.random(); },
          .lock = lock ? *lock : static_cast<schedule::LockId>(host.random() % schedule::kLockIds),
          .began = static_cast<std::uint64_t>(std::max(host.wall(now), ShowTime{}).time_since_epoch() / 1s),
          .rate = rate};
}

/// A link that is down gives a cautious guess. Waiting that long for a dead or restarting peer would overrun
/// the lead, which was set by the measure.
inline schedule::Hop measure_hop(const schedule::Hop& last, const LinkHealth& link) {
  return {link.up ? link.delay : std::min(last.delay, link.delay), link.up, link.has_time};
}

}  // namespace framelock
