// What a venue's control thread has decided to send, for its workers to carry out.
#pragma once

#include <map>

#include "media/nack.h"
#include "media/route.h"
#include "media/subscription.h"

namespace framelock {

struct SendOrder {
  Subscription subscription;
  /// A copy for all in the subscriber's hub that want the flow.
  Route route;
  /// Those of the route's peers that must be among a copy's holders for it to serve this order.
  std::vector<Id> subscribers;
  std::vector<Id> out_of_reach;  ///< Routers from which they cannot fetch.
  Id hub{};
  bool has_room = false;  ///< The paths to it have no queue, and have not lately been full.
};

/// One copy of a frame that has been sent.
struct Copy {
  Id hub{};
  Peers holders;
  int paths = 0;        ///< Counting one of a twin that keeps apart.
  Duration quickest{};  ///< As in its Route.
  MonoTime sent_by;
  MonoTime arrival;  ///< Of its last packet.
  Part part = Part::kAllRows;

  Copy(Id to, const Route& route, MonoTime last_packet)
      : hub(to),
        holders(route.peers()),
        paths(route.paths() + (route.is_apart ? 1 : 0)),
        quickest(route.quickest),
        sent_by(last_packet),
        arrival(sent_by + std::ranges::max(route.lanes, {}, &Lane::way).way),
        part(route.part) {}

  /// When word that it was lost can first have come back. The paths that are up may have changed since it
  /// left.
  MonoTime soonest_nack(const Route& route) const {
    return sent_by + quickest + std::min(quickest, route.quickest);
  }

  /// It must be in time for the order, or no later than the order's `own` copy would be. It must also survive
  /// the failures that that one would, and lie mostly where the subscribers can get at it.
  bool serves(const SendOrder& order, MonoTime due, const Copy& own) const {
    const auto held_by = [&](const auto& nodes) {
      return std::ranges::count_if(holders, [&](Id id) { return std::ranges::count(nodes, id) > 0; });
    };
    return arrival <= std::max(due - FrameTimeline::kRouterHandling, own.arrival) &&
           paths >= std::min(2, own.paths) && 3 * held_by(order.out_of_reach) <= std::ssize(holders) &&
           3 * held_by(order.subscribers) >= 2 * std::ssize(order.subscribers) &&
           (!order.subscribers.empty() || held_by(order.route.peers()) > 0);
  }
};

using Copies = boost::container::small_vector<Copy, 2>;

struct VenuePlan {
  ShowPtr show;
  /// How long frames are kept, for late requests and resends.
  Duration history{};
  std::map<Id, std::vector<SendOrder>> orders;  ///< By flow, the shortest delay first.
};

struct Resend {
  Nack nack;
  SendOrder order;
};

}  // namespace framelock
