#include "venue/order_book.h"

namespace framelock {

bool OrderBook::take(MonoTime now, Id asker, Wants wants) {
  Asking& asking = askers_[asker];
  // A lower number is an overtaken message, unless it persists: then the asker has restarted.
  if (wants.sequence < asking.wants.sequence && now - asking.heard < 3 * kWantsRepeat) return false;
  std::erase_if(wants.wants, [](const Want& want) { return want.delay <= 0ms || want.delay > kMaxDelay; });
  const bool changed = wants.wants != asking.wants.wants;
  asking = {std::move(wants), now};
  node_.keep(now, asker, Attention::kActive);
  return changed;
}

Order OrderBook::order_for(MonoTime now, Id asker, const Want& want) {
  return {want, asker,
          route_to(node_.show().nodes.at(asker), node_.link(now, asker), want.stream, want.delay)};
}

std::map<Id, std::vector<Order>> OrderBook::orders(MonoTime now) {
  std::erase_if(askers_, [&](const auto& entry) {
    return now - entry.second.heard > kWantsLapse || !node_.show().nodes.contains(entry.first);
  });
  std::map<Id, std::vector<Order>> orders;
  for (const auto& [asker, asking] : askers_) {
    for (const Want& want : asking.wants.wants) orders[want.stream].push_back(order_for(now, asker, want));
  }
  for (auto& [stream, list] : orders) {
    std::ranges::stable_sort(list, {}, [](const Order& order) { return order.want.priority; });
  }
  return orders;
}

std::optional<Order> OrderBook::resend_order(MonoTime now, Id asker, const Gaps& gaps) {
  const Asking* asking = lookup(askers_, asker);
  if (asking == nullptr) return std::nullopt;
  for (const Want& want : asking->wants.wants) {
    if (want.stream == gaps.stream && want.covers(gaps.frame)) return order_for(now, asker, want);
  }
  return std::nullopt;
}

}  // namespace framelock
