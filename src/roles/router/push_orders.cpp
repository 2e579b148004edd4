#include "router/push_orders.h"

#include "router/frame_job.h"
#include "show/large_frames.h"

namespace framelock {

void PushOrders::follow(MonoTime now, const RouterPlan& plan, const Neighbours& neighbours,
                        bool is_short_of_room) {
  const auto has_lapsed = [&](const auto& entry) {
    return now - entry.second.at > kLapse || std::ranges::count(neighbours.out_of_reach(), entry.first) > 0;
  };
  if (std::erase_if(heard_, has_lapsed) > 0) tell_workers();

  Orders orders;
  if (node_.show().protection == Protection::kCoded && !is_short_of_room)
    orders = orders_for(node_.timebase().show(now), plan, neighbours.holders());
  if (orders == own_ && (orders.empty() || now < next_repeat_)) return;
  next_repeat_ = now + kRepeat;
  ++sequence_;
  for (const auto& [router, last] : std::exchange(own_, std::move(orders))) {
    if (!own_.contains(router)) node_.send(now, router, Topic::kPushOrders, PushOrderList{sequence_});
  }
  for (const auto& [router, list] : own_)
    node_.send(now, router, Topic::kPushOrders, PushOrderList{sequence_, list});
}

PushOrders::Orders PushOrders::orders_for(ShowTime now, const RouterPlan& plan,
                                          const RoutersByGroup& holders) const {
  const Show& show = *plan.show;
  const Id self = node_.self().id;
  Orders orders;
  for (const Need& need : plan.needs) {
    // The smallest frames come as whole copies.
    if (need.usual_packets <= kFewPackets) continue;
    const FrameNumber arriving = show.rate.frame_at(now - need.usual_arrival);
    if (need.frames.last < arriving || waits_for_receipts(plan, shared_.receipts, need, arriving)) continue;
    const Id group = show.flows.at(need.frames.flow).site;
    const std::vector<Id>& routers = routers_for(holders, group);
    // Of fewer holders, each has enough to make the frame with nothing from the LAN.
    if (routers.size() < kLeastHolders) continue;
    const PushOrder order{need.frames.flow, need.frames.first, need.frames.last, need.quickest_path,
                          own_holder_bit(show, self, routers)};
    for (const Id router : routers_for(*plan.holders, group)) {
      if (router != self) orders[router].push_back(order);
    }
  }
  return orders;
}

void PushOrders::on_message(MonoTime now, const Message& message) {
  auto list = decode<PushOrderList>(message.body);
  if (!list || node_.show().nodes.at(message.from).site != node_.self().site) return;
  Heard& heard = heard_[message.from];
  // It has been overtaken, or else its router has restarted, and the old list will lapse.
  if (list->sequence < heard.list.sequence) return;
  const bool is_news = list->orders != heard.list.orders;
  heard = {std::move(*list), now};
  if (is_news) tell_workers();
}

void PushOrders::tell_workers() {
  const Show& show = node_.show();
  std::vector<Push> pushes;
  for (const auto& [id, heard] : heard_) {
    const NodeConfig* replica = lookup(show.nodes, id);
    if (replica == nullptr) continue;
    const Lane lane = Lane::to(*replica, kLan, replica->paths[kLan].address);
    for (const PushOrder& order : heard.list.orders) {
      const Flow* flow = lookup(show.flows, order.flow);
      pushes.push_back(
          {order, lane, placed_as(show, order.flow), flow != nullptr && has_large_frames(*flow)});
    }
  }
  std::ranges::sort(pushes, {}, [](const Push& push) { return std::pair(push.order.flow, push.lane.peer); });
  shared_.pushes.publish(std::move(pushes));
}

}  // namespace framelock
