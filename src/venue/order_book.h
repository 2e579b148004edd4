#pragma once

#include "node/node.h"
#include "venue/order.h"

namespace framelock {

/// Keeps what each router and desk wants of a venue, and turns it into orders.
class OrderBook {
 public:
  explicit OrderBook(Node& node) : node_(node) {}

  /// Returns whether anything has changed.
  bool take(MonoTime now, Id asker, Wants wants);
  bool empty() const { return askers_.empty(); }

  /// Forgets askers that have fallen silent.
  std::map<Id, std::vector<Order>> orders(MonoTime now);
  /// The way to resend part of a frame, if the asker still wants it.
  std::optional<Order> resend_order(MonoTime now, Id asker, const Gaps& gaps);

 private:
  struct Asking {
    Wants wants;
    MonoTime heard;
  };
  Order order_for(MonoTime now, Id asker, const Want& want);

  Node& node_;
  std::map<Id, Asking> askers_;
};

}  // namespace framelock
