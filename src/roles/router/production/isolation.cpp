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

/// Only a desk that does not see the production run gives an order. So while every desk is in reach, this
/// hub's other routers are only switched off. Another hub may have started a desk of its own.
int Isolation::count_silent_routers(MonoTime now) const {
  const auto is_silent = [&](const NodeConfig& other, Role role) {
    return other.role == role && other.id != node_.self().id && !node_.link(now, other.id).up;
  };
  const bool hears_every_desk = std::ranges::none_of(
      node_.show().nodes, [&](const auto& each) { return is_silent(each.second, Role::kDesk); });
  return static_cast<int>(std::ranges::count_if(node_.show().nodes, [&](const auto& each) {
    return is_silent(each.second, Role::kRouter) &&
           (each.second.site != node_.self().site || !hears_every_desk);
  }));
}

}  // namespace framelock
