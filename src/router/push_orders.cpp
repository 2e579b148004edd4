#include "router/push_orders.h"

#include "router/frame_job.h"

namespace framelock {

void PushOrders::follow(MonoTime now, const RouterPlan& plan, const std::vector<Id>& out_of_reach,
                        bool is_short_of_room) {
  const auto has_lapsed = [&](const auto& entry) {
    return now - entry.second.at > kLapse || std::ranges::count(out_of_reach, entry.first) > 0;
  };
  if (std::erase_if(heard_, has_lapsed) > 0) tell_workers();

  const std::vector<Id>& routers = node_.show().sites.at(node_.self().site).routers;
  // Of fewer holders, each has enough to make the frame with nothing from the LAN.
  const bool has_shares =
      routers.size() >= kLeastHolders + out_of_reach.size() && node_.show().protection == Protection::kCoded;
  std::vector<PushOrder> orders;
  if (has_shares && !is_short_of_room) orders = orders_for(node_.timebase().show(now), plan);
  if (orders == own_.orders && (orders.empty() || now < next_repeat_)) return;
  own_ = {own_.sequence + 1, std::move(orders)};
  next_repeat_ = now + kRepeat;
  const Buffer body = encode(own_);
  for (const Id router : routers) {
    if (router != node_.self().id) node_.send_bytes(now, router, Topic::kPushOrders, body);
  }
}

std::vector<PushOrder> PushOrders::orders_for(ShowTime now, const RouterPlan& plan) const {
  const Rate rate = plan.show->rate;
  std::vector<PushOrder> orders;
  for (const Need& need : plan.needs) {
    // The smallest frames come as whole copies.
    if (need.usual_packets <= kFewPackets) continue;
    const FrameNumber arriving = rate.frame_at(now - need.usual_arrival);
    if (need.frames.last >= arriving && !waits_for_receipts(plan, shared_.receipts, need, arriving))
      orders.push_back({need.frames.flow, need.frames.first, need.frames.last, need.quickest_path});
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
    for (const PushOrder& order : heard.list.orders)
      pushes.push_back({order, lane, placed_as(show, order.flow), holder_bit(show, id)});
  }
  std::ranges::sort(pushes, {}, [](const Push& push) { return std::pair(push.order.flow, push.lane.peer); });
  shared_.pushes.publish(std::move(pushes));
}

}  // namespace framelock
