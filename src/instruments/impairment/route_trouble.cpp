#include "impairment/route_trouble.h"

#include <cmath>

namespace framelock {
namespace {

/// After a stall, a queue is served this many times as fast as it filled.
constexpr double kDrainSpeed = 4;

std::uint64_t seed_between(std::uint64_t seed, Id first, Id second) {
  return Chance::bits_at(Chance::bits_at(seed, static_cast<std::uint64_t>(first)),
                         static_cast<std::uint64_t>(second));
}

}  // namespace

// A queue belongs to one direction, and an outage takes both.
RouteTrouble::RouteTrouble(const TroubleSettings& settings, std::uint64_t seed, const LinkName& link,
                           Path paths)
    : spikes_{settings.spikes, seed_between(Chance::bits_at(seed, 0), link.from, link.to)},
      outages_{settings.outages, seed_between(Chance::bits_at(seed, 1), std::min(link.from, link.to),
                                              std::max(link.from, link.to))},
      shared_share_(settings.shared_share),
      path_(link.path),
      paths_(paths) {}

Duration RouteTrouble::wait(Duration since_zero) const {
  return left(spikes_, 1 - 1 / kDrainSpeed, since_zero);
}

bool RouteTrouble::is_out(Duration since_zero) const { return left(outages_, 1, since_zero) > 0ns; }

// A Poisson process, drawn afresh for each slot of time. A slot is as long as any trouble takes to wear off,
// so only this one and the one before can matter.
Duration RouteTrouble::left(const Source& source, double fade, Duration since_zero) const {
  const auto& [per_minute, shortest, longest] = source.recurrence;
  if (per_minute <= 0 || longest <= 0ns) return 0ns;
  const Duration slot = scaled(longest, 1 / fade);
  Duration most{};
  for (auto index = std::max<Duration::rep>(since_zero / slot - 1, 0); index <= since_zero / slot; ++index) {
    Chance chance(Chance::bits_at(source.seed, static_cast<std::uint64_t>(index)));
    const auto gap = [&] {
      // Two slots are as good as for ever, and cannot overflow.
      return from_seconds(
          std::min(-60 * std::log1p(-chance.share()) / source.recurrence.per_minute, 2 * to_seconds(slot)));
    };
    const Duration until = std::min(since_zero, (index + 1) * slot);
    for (Duration start = index * slot + gap(); start <= until; start += gap()) {
      const Duration size = shortest + scaled(longest - shortest, chance.share());
      if (is_struck(chance)) most = std::max(most, size - scaled(since_zero - start, fade));
    }
  }
  return most;
}

// Knuth's selection sampling. Every link makes every draw, so that all stay in step.
bool RouteTrouble::is_struck(Chance& chance) const {
  std::uint64_t wanted = paths_ > 1 && chance.happens(shared_share_) ? 2 + chance.below(paths_ - 1U) : 1;
  bool struck = false;
  for (Path path = paths_; path >= 1; --path) {
    if (chance.below(path) >= wanted) continue;
    --wanted;
    struck |= path == path_;
  }
  return struck;
}

}  // namespace framelock
