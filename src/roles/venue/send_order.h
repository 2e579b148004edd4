// What a venue's control thread has decided to send, for its workers to carry out.
#pragma once

#include <map>

#include "media/nack.h"
#include "media/route.h"
#include "media/subscription.h"
#include "venue/frame_dealer.h"

namespace framelock {

struct SendOrder {
  Subscription subscription;
  /// A copy for all in the subscriber's hub that want the flow.
  Route route;
  /// Those of the route's peers that must be among a copy's holders for it to serve this order.
  std::vector<Id> subscribers;
  std::vector<Id> within_reach;  ///< The nodes at which they can get at packets.
  Id hub{};
  bool has_room = false;          ///< The paths to it have no queue, and have not lately been full.
  bool has_room_to_cover = true;  ///< Their limits, if any, leave room for a twin's rows too.
  Rank rank;                      ///< A sound's is its picture's.
};

/// One copy of a frame that has been sent.
struct Copy {
  Id hub{};
  Peers holders;
  int paths = 0;        ///< Counting one of a twin that keeps apart, or one that had no room.
  Duration quickest{};  ///< As in its Route.
  MonoTime sent_by;
  MonoTime arrival;  ///< Of its last packet.
  Part part = Part::kAllRows;
  bool is_thin = false;  ///< It counts on any two of its holders having it whole (media/second_copy.h).

  Copy(Id to, const Route& route, MonoTime last_packet)
      : hub(to),
        holders(route.peers()),
        paths(route.paths() + (route.is_apart || route.is_rationed ? 1 : 0)),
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
    if (is_thin && held_by(order.within_reach) < std::ssize(holders)) return false;
    return arrival <= std::max(due - FrameTimeline::kRouterHandling, own.arrival) &&
           paths >= std::min(2, own.paths) && 3 * held_by(order.within_reach) >= 2 * std::ssize(holders) &&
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
  std::shared_ptr<const FrameDealer> dealer = std::make_shared<FrameDealer>();
};

struct Resend {
  Nack nack;
  SendOrder order;
};

}  // namespace framelock
