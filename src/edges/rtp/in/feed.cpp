#include "rtp/in/feed.h"

#include <utility>

namespace framelock::rtp {

std::optional<Sighting> Feed::sight(const Frame& frame) {
  const Timebase& timebase = owner_.timebase();
  Numbering numbering;
  if (timebase.locked) {
    const Duration held_for = numberer.timing() == Timing::kArrival ? frame.held_for : 0ns;
    numbering = numberer.number(frame.timestamp, frame.ntp, timebase.show(frame.arrival - held_for));
    if (numbering.mismatch) note(Findings::Cause::kTiming, *numbering.mismatch);
    const bool fits = numbering.frame || !numbering.mismatch;
    if (fits && !owner_.claim(sender_)) return std::nullopt;
  }
  if (!numbering.frame) {
    drop("timing");
    return std::nullopt;
  }
  Sighting sighting = sighting_of(frame.timestamp, numbering);
  sighting.came = timebase.show(frame.arrival) - numberer.offset();
  sighting.sender = sender_.address;
  sighting.sequence = frame.packets.first;
  sighting.offset = numberer.offset();
  sighting.may_follow_loss = !furthest_ || furthest_->packets.end != frame.packets.first;
  sighting.room = owner_.room();
  sighting.is_out_of_order = is_straggler(frame);
  return sighting;
}

/// A sender may also start its sequence numbers again. They then stay behind for longer than any queue, or
/// its timestamps go on.
bool Feed::is_straggler(const Frame& frame) {
  const MonoTime now = owner_.now();
  const bool is_stamped_earlier = furthest_ && ticks_between(furthest_->timestamp, frame.timestamp) < 0;
  if (furthest_ && static_cast<std::int16_t>(frame.packets.first - furthest_->packets.end) < 0 &&
      now < furthest_->at + ArrivalClock::kLongestQueue &&
      (is_stamped_earlier || now < went_back_at_ + ArrivalClock::kWindow))
    return true;
  if (is_stamped_earlier) went_back_at_ = now;
  furthest_ = {frame.packets, frame.timestamp, now};
  return false;
}

void Feed::drop_unplaced(Placement::Fate fate) {
  using Fate = Placement::Fate;
  drop(fate == Fate::kSpare ? "number_used" : fate == Fate::kTwins ? "left_to_twin" : "timing");
}

Sighting Feed::sighting_of(std::uint32_t timestamp, const Numbering& numbering) const {
  return {.arrival = owner_.timebase().show(owner_.now()),
          .ssrc = sender_.ssrc,
          .timestamp = timestamp,
          .frame = numbering.frame.value_or(0),
          .captured = numbering.captured,
          .has_stamps = !numbering.mismatch,
          .is_free = numberer.timing() == Timing::kArrival};
}

}  // namespace framelock::rtp
