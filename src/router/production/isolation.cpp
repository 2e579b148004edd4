#include "router/production/isolation.h"

namespace framelock {
namespace {

constexpr Duration kLookEvery = 100ms;
/// Links to all the show's routers are opened only when the gateways have been silent for this long.
constexpr Duration kCallRoutersAfter = 1s;

}  // namespace

void Isolation::poll(MonoTime now, const Production& production) {
  if (now < look_at_) return;
  look_at_ = now + kLookEvery;
  if (hears_a_gateway(now, production)) {
    in_touch_at_ = gateway_heard_at_ = now;
    return;
  }
  if (count_silent_routers(now) < 2) in_touch_at_ = now;
  if (now < gateway_heard_at_ + kCallRoutersAfter) return;
  for (const auto& [id, other] : node_.show().nodes) {
    if (other.role == Role::kRouter && id != node_.self().id) node_.keep(now, id, Attention::kIdle);
  }
}

bool Isolation::hears_a_gateway(MonoTime now, const Production& production) const {
  return std::ranges::any_of(production.venues, [&](Id venue) {
    return std::ranges::any_of(node_.show().sites.at(venue).gateways,
                               [&](Id gateway) { return node_.link(now, gateway).up; });
  });
}

int Isolation::count_silent_routers(MonoTime now) const {
  int silent = 0;
  for (const auto& [id, other] : node_.show().nodes)
    silent += other.role == Role::kRouter && id != node_.self().id && !node_.link(now, id).up ? 1 : 0;
  return silent;
}

}  // namespace framelock
