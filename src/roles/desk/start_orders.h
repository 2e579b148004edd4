#pragma once

#include "desk/desk.h"
#include "show/placing/seats.h"

namespace framelock {

/// Repeats each order to start until its production is live, or for as long as a command would be tried.
class StartOrders {
 public:
  static constexpr Duration kLife = 8s;

  explicit StartOrders(Node& node) : node_(node) {}

  /// Routers that are cut off from a running production would obey. So it waits for the view, until
  /// `known_at`.
  void give(MonoTime now, Id production, Id survivor, MonoTime known_at) {
    orders_[production] = {known_at, now, survivor};
  }

  MonoTime poll(MonoTime now, const Latest<Views>& shared) {
    if (orders_.empty()) return kNever;
    const auto views = shared.get();
    std::erase_if(orders_, [&](const auto& order) {
      const Watched* watched = lookup(*views, order.first);
      const Duration age = now - order.second.given;
      return age >= kLife || !node_.show().productions.contains(order.first) ||
             (age > kWatchLife && watched != nullptr &&
              watched->live);  // A view is live a while after its routers.
    });
    for (auto& [production, order] : orders_) {
      const Watched* watched = lookup(*views, production);
      if (now < order.due || (watched != nullptr && watched->live)) continue;
      order.due = now + kEvery;
      for (const Id router : possible_routers(node_.show().productions.at(production)))
        node_.send(now, router, Topic::kWatch, ViewRequest{production, StartOrder{order.survivor}});
      for (const Id router : node_.show().catalogue)
        node_.call(now, router, Topic::kWatch, ViewRequest{catalogue::kId, StartOrder{}});
    }
    return now + kEvery;
  }

 private:
  static constexpr Duration kEvery = 200ms;

  struct Repeating {
    MonoTime due;
    MonoTime given;
    Id survivor{};
  };

  Node& node_;
  std::map<Id, Repeating> orders_;
};

}  // namespace framelock
