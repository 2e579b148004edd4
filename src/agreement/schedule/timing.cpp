#include "schedule/timing.h"

#include <algorithm>

namespace framelock::schedule {

Duration decision_time(const Hops& hops) {
  Duration longest{};
  for (int owner = 0; owner < kMembers; ++owner) {
    const auto [one, other] = peers_of(owner);
    const Duration from_owner = std::max(hops[one], hops[other]);
    longest = std::max(longest, from_owner + std::max(2 * hops[owner], from_owner));
  }
  return longest;
}

Duration lead_for(const Hops& hops) { return std::max(kLeastLead, decision_time(hops) + kLeadMargin); }

Duration lead_for(const Hops& hops, const Hops& usual) {
  constexpr Duration kLongDecision = 160ms;
  constexpr Duration kMostExtra = 20ms;
  return lead_for(hops) + std::clamp((decision_time(usual) - kLongDecision) / 3, 0ns, kMostExtra);
}

Hops usual_hops(const Show& show, const Production& production) {
  const auto site = [&](int member) { return show.nodes.at(production.routers[member]).site; };
  Hops hops{};
  for (int member = 0; member < kMembers; ++member) {
    const auto [one, other] = peers_of(member);
    hops[member] =
        std::max(show.usual_delay(site(one), site(other)), show.usual_delay(site(other), site(one)));
  }
  return hops;
}

Duration usual_lead(const Show& show, const Production& production) {
  const Hops usual = usual_hops(show, production);
  return lead_for(usual, usual) + production.slack;
}

FrameNumber Conditions::closed_by(MonoTime time) const {
  return production.first_due_from(rate, timebase.show(time) + lead + production.slack + 1ns) - 1;
}

MonoTime Conditions::closes(FrameNumber tick) const {
  return timebase.mono(production.due(rate, tick) - lead - production.slack);
}

}  // namespace framelock::schedule
