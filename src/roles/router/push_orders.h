// A replica that sends a source's frames as soon as it can has the source's holders push it their shares
// of the data, and so need not fetch them. Nothing rests on that: what is not pushed is fetched.
#pragma once

#include "node/node.h"
#include "router/neighbours.h"
#include "router/router_plan.h"

namespace framelock {

/// Topic::kPushOrders: all that one router wants pushed. It is repeated, and lapses when it is not.
struct PushOrderList {
  std::uint64_t sequence = 0;  ///< Puts one router's lists in order. It starts again when the router does.
  std::vector<PushOrder> orders;
};

/// The control thread's part, as a replica and as a holder. Workers do the pushing (router/relay.h).
class PushOrders {
 public:
  static constexpr Duration kRepeat = 200ms;
  static constexpr Duration kLapse = 600ms;

  PushOrders(Node& node, RouterShared& shared) : node_(node), shared_(shared) {}

  /// Call it for each plan. A router that `is_short_of_room` orders nothing, since it can choose what to
  /// fetch.
  void follow(MonoTime now, const RouterPlan& plan, const Neighbours& neighbours, bool is_short_of_room);
  void on_message(MonoTime now, const Message& message);

 private:
  using Orders = std::map<Id, std::vector<PushOrder>>;  ///< By neighbour.
  struct Heard {
    PushOrderList list;
    MonoTime at;
  };

  Orders orders_for(ShowTime now, const RouterPlan& plan, const RoutersByGroup& holders) const;
  void tell_workers();

  Node& node_;
  RouterShared& shared_;
  std::uint64_t sequence_ = 0;
  Orders own_;
  MonoTime next_repeat_;
  std::map<Id, Heard> heard_;  ///< By neighbour.
};

}  // namespace framelock
