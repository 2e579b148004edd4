#include "venue/slice_sender.h"

#include <cstring>
#include <numeric>

#include "show/large_frames.h"

namespace framelock {
namespace {

std::span<const SendOrder> orders_of(const VenuePlan& plan, Id flow) {
  const auto* orders = lookup(plan.orders, flow);
  return orders != nullptr ? *orders : std::span<const SendOrder>();
}

bool wants(const SendOrder& order, FrameNumber frame) {
  return order.subscription.covers(frame) && !order.route.lanes.empty();
}

}  // namespace

bool calls_for_slices(const VenuePlan& plan, Id flow, FrameNumber frame, Duration latency,
                      std::size_t bytes) {
  const Rate rate = plan.show->rate;
  const Flow* config = lookup(plan.show->flows, flow);
  return config != nullptr && bytes > 0 && is_worth_slicing({bytes, symbol_bytes(*plan.show)}) &&
         std::ranges::any_of(orders_of(plan, flow), [&](const SendOrder& order) {
           return wants(order, frame) &&
                  calls_for_slices(
                      Route(order.route).narrow(Supply::scanned(rate), order.subscription.delay - latency),
                      rate, *config);
         });
}

SymbolGroup SliceSender::Started::next_group(std::uint32_t first, std::uint32_t end) const {
  SymbolGroup group{std::vector<std::uint32_t>(end - first)};
  std::iota(group.indexes.begin(), group.indexes.end(), first);
  for (const Route& route : routes)
    std::ranges::copy(lanes_for_slice(route, turn(), slices.size()), std::back_inserter(group.lanes));
  return group;
}

bool SliceSender::Started::is_start_of(const Grain& picture) const {
  if (symbols() * picture.symbol_bytes > picture.bytes) return false;
  for (std::uint32_t index = 0; index < symbols(); ++index) {
    const std::uint8_t* sent = slices[index / Slice::kSymbols]->symbols[index % Slice::kSymbols];
    if (sent != picture.symbols[index] &&
        std::memcmp(sent, picture.symbols[index], picture.symbol_bytes) != 0)
      return false;
  }
  return true;
}

SliceSender::Started SliceSender::start(MonoTime now, const VenuePlan& plan, const Slice& slice,
                                        const RouteOf& route_of) {
  std::uint8_t& scan = last_scans_[slice.flow];
  scan = scan % 255 + 1;
  Started started{{.kind = PacketKind::kSource,
                   .flow = slice.flow,
                   .frame = slice.frame,
                   .priority = Priority::kCarried,
                   .finish_by = kNever,
                   .scan = scan}};
  Transmission& load = started.load;
  const MonoTime capture = kit_.timebase.mono(kit_.rate.capture(slice.frame));
  started.whole_at = capture + slice.latency;
  for (const SendOrder& order : orders_of(plan, slice.flow)) {
    const MonoTime due = capture + order.subscription.delay;
    const MonoTime deadline = due - order.route.soonest;
    if (!wants(order, slice.frame) || deadline <= std::max(now, started.whole_at)) continue;
    Route route = route_of(order);
    const Crossing crossing =
        route.narrow(Supply::scanned(kit_.rate), order.subscription.delay - slice.latency);
    Copy own(order.hub, route, started.whole_at + crossing.pacing);
    if (std::ranges::none_of(started.copies,
                             [&](const Copy& copy) { return copy.serves(order, due, own); })) {
      if (!calls_for_slices(crossing, kit_.rate, plan.show->flows.at(slice.flow))) continue;
      // If the frame is too late for the slower paths, a second copy on the quickest would add nothing.
      own.arrival = own.sent_by + std::ranges::min(route.lanes, {}, &Lane::way).way;
      load.finish_by = std::min(load.finish_by, own.sent_by);
      started.routes.push_back(std::move(route));
      started.copies.push_back(std::move(own));
    }
    load.deadline = std::max(load.deadline, deadline);
    load.priority = std::min(load.priority, order.subscription.priority);
  }
  return started;
}

std::vector<SliceSender::Started>::iterator SliceSender::find(Id flow, FrameNumber frame) {
  return std::ranges::find_if(
      started_, [&](const Started& each) { return each.load.flow == flow && each.load.frame == frame; });
}

void SliceSender::add(MonoTime now, const VenuePlan& plan, const Slice& slice, const RouteOf& route_of) {
  auto started = find(slice.flow, slice.frame);
  if (slice.first == 0 && started == started_.end())
    started = started_.insert(started, start(now, plan, slice, route_of));
  // After a gap, the rest leaves with the parity.
  if (started == started_.end() || started->routes.empty() || !slice.grain ||
      slice.first != started->symbols())
    return;
  Transmission load = started->load;
  load.grain = slice.grain;
  load.slice_at = slice.first;
  load.groups = {started->next_group(0, Slice::kSymbols)};
  load.finish_by = now + Supply::scanned(kit_.rate).least_pacing();
  sender_.add(std::move(load));
  started->slices.push_back(slice.grain);
}

Copies SliceSender::finish(MonoTime now, Id flow, FrameNumber frame, const GrainPtr& picture) {
  const auto entry = find(flow, frame);
  if (entry == started_.end()) return {};
  Started started = std::move(*entry);
  started_.erase(entry);
  const Shape shape(picture->bytes, picture->symbol_bytes);
  if (started.slices.empty() || !is_worth_slicing(shape) || !started.is_start_of(*picture)) return {};

  Transmission load = started.load;
  load.grain = picture;
  load.finish_by = std::max(load.finish_by, now + Supply::scanned(kit_.rate).least_pacing());
  load.groups = {started.next_group(started.symbols(), shape.symbols)};
  std::vector<RowShare> parity;
  for (const Route& route : started.routes)
    std::ranges::copy(parity_after_slices(route, shape, started.turn()), std::back_inserter(parity));
  // A row at a time, so that one run of loss cannot take every packet that names the frame to a router.
  std::ranges::move(group_symbols(parity, shape, 1), std::back_inserter(load.groups));
  for (const Route& route : started.routes) add_scouts(load.groups, route);
  sender_.add(std::move(load));
  return std::move(started.copies);
}

MonoTime SliceSender::next_whole() const {
  MonoTime next = kNever;
  for (const Started& started : started_)
    next = started.slices.empty() ? next : std::min(next, started.whole_at);
  return next;
}

void SliceSender::keep_only(FrameNumber first, FrameNumber last) {
  std::erase_if(started_,
                [&](const Started& each) { return each.load.frame < first || each.load.frame > last; });
}

}  // namespace framelock
