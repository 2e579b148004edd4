#pragma once

#include <set>

#include "venue/order.h"
#include "venue/pressure.h"

namespace framelock {

/// Keeps what each router and desk wants of a venue, and turns as much as the paths can carry into orders.
class OrderBook {
 public:
  OrderBook(Node& node, const PathMonitor& monitor) : node_(node), monitor_(monitor) {}

  /// Empty if nothing has changed. Otherwise the first frame that must now be sent anew, or kForever.
  std::optional<FrameNumber> take(MonoTime now, Id asker, Wants wants);
  /// The thread has woken this much after its time.
  void wake_late(MonoTime now, Duration late);

  /// Forgets askers that have fallen silent.
  std::map<Id, std::vector<Order>> orders(MonoTime now);
  /// The way to resend part of a frame, if the asker still wants it and there is room.
  std::optional<Order> resend_order(MonoTime now, Id asker, const Gaps& gaps);

  /// Streams that are wanted, and of which recent frames have not been sent.
  std::vector<Id> shed() const;
  void report(Status& status) const;

 private:
  struct Asking {
    Wants wants;
    MonoTime heard;
  };
  struct Request {
    const NodeConfig* asker;
    Want want;
  };
  struct Hub {
    Pressure pressure;
    double loss = 0;
    std::optional<int> lanes_up;           ///< Empty while it asks for nothing.
    std::map<Id, FrameNumber> shed_until;  ///< By stream: the first frame that may be sent again.
  };

  void admit(MonoTime now, Id site, std::vector<Request>& requests);
  int lanes_up(MonoTime now, Id site) const;
  Route route_for(MonoTime now, const NodeConfig& asker, const Want& want, const std::vector<Id>& peers);
  std::vector<Id> holders_for(MonoTime now, const NodeConfig& asker, const Want& want);

  Node& node_;
  const PathMonitor& monitor_;
  std::map<Id, Asking> askers_;
  std::map<Id, Hub> hubs_;
};

}  // namespace framelock
