#include "router/gatherer.h"

#include "node/record.h"

namespace framelock {

void Gatherer::follow(std::vector<Need> needs) {
  needs_ = std::move(needs);
  next_chase_ = {};
}

void Gatherer::set_time(ShowTime now, const AirPlan& plan) {
  window_ = FrameWindow::around(plan.show->rate, now, plan.hold);
}

void Gatherer::take(MonoTime now, const Show& show, const Packet& packet) {
  const PacketHeader& header = packet.header;
  const Camera* camera = lookup(show.cameras, header.stream);
  if (header.kind != PacketKind::kSource || camera == nullptr || camera->venue != header.sender) {
    counters_.add(Count::kForged);
  } else if (const FrameSlot* slot = merger_.take(now, packet, window_); slot != nullptr && slot->picture()) {
    shared_.shelf.put(camera->id, slot->frame, slot->picture());
  }
}

MonoTime Gatherer::poll(MonoTime now, const Timebase& timebase, const AirPlan& plan) {
  const ShowTime time = timebase.show(now);
  const Rate rate = plan.show->rate;
  if (swept_ != window_.first) let_go(time, plan);
  if (time >= next_chase_) {
    next_chase_ = time + 100ms;
    for (const Need& need : needs_) {
      const FrameNumber first = std::max(need.frames.first, rate.frame_from(time - need.frames.delay));
      const FrameNumber last = std::min(need.frames.last, rate.frame_at(time - need.ripe) + 1);
      for (FrameNumber frame = first; frame <= last; ++frame) {
        next_chase_ = std::min(next_chase_, chase(time, *plan.show, need, frame));
      }
    }
  }
  return timebase.mono(next_chase_);
}

ShowTime Gatherer::chase(ShowTime now, const Show& show, const Need& need, FrameNumber frame) {
  const Id camera = need.frames.stream;
  const ShowTime capture = show.rate.capture(frame);
  if (now < capture + need.ripe) return capture + need.ripe;
  const FrameSlot* slot = merger_.find(camera, frame);
  if (slot != nullptr && (slot->closed || slot->picture())) return ShowTime::max();
  if (now + need.round_trip >= capture + need.frames.delay) return ShowTime::max();

  ShowTime& next = next_resend_[{frame, camera}];
  if (now >= next) {
    shared_.resends.post(slot != nullptr
                             ? Gaps{camera, frame, slot->assembly->version(), slot->assembly->held()}
                             : Gaps{camera, frame});
    host_.port(kControlLane).wake();
    next = now + need.round_trip + send_span(show.rate);
  }
  return next;
}

void Gatherer::let_go(ShowTime /*now*/, const AirPlan& plan) {
  swept_ = window_.first;
  std::erase_if(next_resend_, [&](const auto& entry) { return !window_.contains(entry.first.first); });
  std::string lines;
  merger_.sweep(window_, [&](Id camera, const FrameSlot& slot) {
    if (window_.contains(slot.frame)) return false;
    if (slot.picture()) shared_.shelf.remove(camera, slot.frame);
    if (host_.recording()) {
      const Assembly& assembly = *slot.assembly;
      const auto fewest = count_rows(std::ranges::min(assembly.held(), {}, count_rows));
      lines +=
          held_line(plan.show->name_of(camera), slot.frame,
                    static_cast<int>(1000 * fewest / assembly.shape().data_rows), slot.picture() != nullptr);
    }
    return true;
  });
  if (!lines.empty()) host_.record(lines);
}

}  // namespace framelock
