#pragma once

#include "desk/desk.h"

namespace framelock {

/// Repeats each order to start until its production is live, or for as long as a command would be tried.
class StartOrders {
 public:
  explicit StartOrders(Node& node) : node_(node) {}

  void give(MonoTime now, Id production) { orders_[production] = {now, now + kLife}; }

  MonoTime poll(MonoTime now, const Latest<Views>& shared) {
    if (orders_.empty()) return kNever;
    const auto views = shared.get();
    std::erase_if(orders_, [&](const auto& order) {
      const Watched* watched = lookup(*views, order.first);
      return now >= order.second.until || !node_.show().productions.contains(order.first) ||
             (watched != nullptr && watched->live);
    });
    for (auto& [production, order] : orders_) {
      if (now < order.due) continue;
      order.due = now + kEvery;
      for (const Id router : node_.show().productions.at(production).routers)
        node_.send(now, router, Topic::kWatch, ViewRequest{production, StartOrder{}});
    }
    return now + kEvery;
  }

 private:
  static constexpr Duration kEvery = 200ms;
  static constexpr Duration kLife = 8s;

  struct Repeating {
    MonoTime due;
    MonoTime until;
  };

  Node& node_;
  std::map<Id, Repeating> orders_;
};

}  // namespace framelock
