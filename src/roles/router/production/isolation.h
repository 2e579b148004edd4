#pragma once

#include "node/node.h"

namespace framelock {

/// Tells when an order could have given a production to other routers without this one hearing of it. That
/// takes two routers that it does not reach, and none of the production's gateways to pass the news on.
class Isolation {
 public:
  /// It rides out a shorter break. So whoever orders a production off silent routers first waits this long.
  static constexpr Duration kGrace = 10s;

  Isolation(Node& node, MonoTime now) : node_(node), gateway_heard_at_(now) {}

  void poll(MonoTime now, const Production& production);
  /// A router that has just started has no grace.
  bool is_isolated(MonoTime now) const { return in_touch_at_ < now - kGrace; }

 private:
  bool hears_a_gateway(MonoTime now, const Production& production) const;
  int count_silent_routers(MonoTime now) const;

  Node& node_;
  MonoTime look_at_ = MonoTime::min();
  MonoTime gateway_heard_at_;
  MonoTime in_touch_at_ = MonoTime::min();
};

}  // namespace framelock
