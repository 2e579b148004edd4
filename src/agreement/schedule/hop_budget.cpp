#include "schedule/hop_budget.h"

#include <algorithm>
#include <utility>

namespace framelock::schedule {
namespace {

/// A usual delay between sites leaves out the jitter, and a measured one includes it.
constexpr Duration kJitterAllowance = 15ms;
/// Inside a hub, the least lead has room for this much.
constexpr Duration kLanAllowance = (kLeastLead - kLeadMargin) / 3;
/// Twice this is less than the time over which a shorter lead must have sufficed before it is agreed.
constexpr Duration kSampleEvery = 1s;
/// A hop that has been longer for this long has a new route, and no passing trouble.
constexpr Duration kRouteLasts = 30s;
/// A take waits a second by default, and a cold one needs the rest of that to fetch its camera.
constexpr Duration kLongestUsefulLead = 500ms;

}  // namespace

Duration HopBudget::common_excess(const Hops& base) const {
  Duration excess = kNoHop;
  for (int hop = 0; hop < kMembers; ++hop) {
    if (up_[hop]) excess = std::min(excess, measured_[hop] - base[hop]);
  }
  return excess == kNoHop ? 0ns : std::max(excess, 0ns);
}

void HopBudget::measure(const PerMember<Hop>& hops, const Hops& usual) {
  usual_ = usual;
  Hops normal{};
  for (int hop = 0; hop < kMembers; ++hop) {
    measured_[hop] = std::clamp(hops[hop].delay, 0ns, kLongestHop);
    up_[hop] = hops[hop].up;
    if (up_[hop]) least_[hop] = std::min(least_[hop], measured_[hop]);
    normal[hop] = least_[hop] == kNoHop ? usual[hop] : std::max(usual[hop], least_[hop]);
  }
  // It is better to run on two routers than to have takes refused.
  if (lead_for(normal) > kLongestUsefulLead) normal = usual;
  const Duration excess = common_excess(normal);
  for (int hop = 0; hop < kMembers; ++hop) {
    const Duration limit = normal[hop] + excess + (usual[hop] > 0ns ? kJitterAllowance : kLanAllowance);
    // Following a hop part of the way would slow every cut, and still not bring its router back.
    allowed_[hop] = measured_[hop] <= limit ? measured_[hop] : std::min(settled_.value_or(usual)[hop], limit);
  }
}

void HopBudget::adopt_lasting_routes(MonoTime now) {
  for (int hop = 0; hop < kMembers; ++hop) {
    std::optional<Growth>& growth = growths_[hop];
    if (!up_[hop] || usual_[hop] == 0ns || !is_beyond_limit(hop)) {
      growth.reset();
      continue;
    }
    if (!growth) growth = Growth{now, measured_[hop]};
    growth->least = std::min(growth->least, measured_[hop]);
    if (now < growth->since + kRouteLasts) continue;
    least_[hop] = growth->least;
    growth.reset();
  }
}

void HopBudget::forget_routes() {
  least_.fill(kNoHop);
  growths_ = {};
  settled_.reset();
}

void HopBudget::fit(MonoTime now, Duration lead) {
  adopt_lasting_routes(now);
  if (!settled_) settled_ = settling_ = allowed_;
  waits_ = allowed_;
  if (wanted_lead() > lead + kLeadStep) {
    const Duration excess = common_excess(*settled_);
    for (int hop = 0; hop < kMembers; ++hop) waits_[hop] = std::min(allowed_[hop], (*settled_)[hop] + excess);
  } else if (now >= next_sample_) {
    settled_ = std::exchange(settling_, allowed_);
    next_sample_ = now + kSampleEvery;
  }
}

}  // namespace framelock::schedule
