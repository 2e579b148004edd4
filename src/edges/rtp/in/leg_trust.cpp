#include "rtp/in/leg_trust.h"

#include <utility>

#include "rtp/formats/media_clock.h"
#include "rtp/in/leg_aligner.h"
#include "rtp/in/sender_lock.h"

namespace framelock::rtp {
namespace {

/// In one stream, timestamps and numbers run in the same order. Far apart, the numbers may have wrapped.
bool are_out_of_step(const Header& one, const Header& other) {
  const std::int64_t ticks = ticks_between(one.timestamp, other.timestamp);
  return ticks * static_cast<std::int16_t>(other.sequence - one.sequence) < 0 &&
         span_of(std::abs(ticks)) <= 2 * LegAligner::kPatience;
}

}  // namespace

bool LegTrust::add(MonoTime now, std::size_t leg, const Address& from, const Packet& packet,
                   Likeness likeness) {
  weigh(now, leg, packet, likeness);
  heard_at_.at(leg) = now;
  latest_.at(leg) = packet;
  if (leg != own_leg_ && !is_proved_) {
    if (differs_) return false;
    alone_since_ = alone_since_.value_or(now);
    if (held_.size() == LegAligner::kMaxHeld) held_.pop_front();
    held_.emplace_back(now, packet);
    return false;
  }
  alone_since_.reset();
  while (!held_.empty() && held_.front().first < now - LegAligner::kPatience) held_.pop_front();
  if (is_proved_) release(1 - own_leg_);
  if (now > heard_at_.at(own_leg_) + SenderLock::kStopped) own_leg_ = leg;
  addresses_.at(leg) = from;
  sink_(now, leg, packet);
  return true;
}

void LegTrust::weigh(MonoTime now, std::size_t leg, const Packet& packet, Likeness likeness) {
  if (likeness == Likeness::kDifferent) {
    differed_at_ = now;
    is_proved_ = false;
    // Of legs that have been merged, one may only be damaging some packets. The other can then still take
    // over.
    unmatched_since_ = unmatched_since_.value_or(now);
    if (!addresses_.at(1 - own_leg_) || now > *unmatched_since_ + kTimeToMatch) part();
  } else if (likeness == Likeness::kSame) {
    unmatched_since_.reset();
    if (now < differed_at_ + kTimeToMatch || (differs_ && !is_telling(packet.payload, is_picture_))) return;
    differs_ = false;
    alike_from_ = alike_from_.value_or(packet.timestamp);
    // Two pictures may well begin alike.
    is_proved_ = is_proved_ || !is_picture_ || packet.marker || packet.timestamp != alike_from_;
  } else if (now > heard_at_.at(1 - leg) + SenderLock::kStopped) {
    unmatched_since_.reset();
  } else {
    unmatched_since_ = unmatched_since_.value_or(now);
    // Legs that have been the same may each be losing just what the other brings.
    if (now > *unmatched_since_ + kTimeToMatch &&
        (!is_proved_ || are_out_of_step(latest_.at(1 - leg), packet)))
      part();
  }
}

void LegTrust::part() {
  is_proved_ = false;
  differs_ = true;
  alike_from_.reset();
  alone_since_.reset();
  addresses_.at(1 - own_leg_).reset();
  held_.clear();
}

MonoTime LegTrust::due() const {
  return alone_since_ ? std::max(*alone_since_, heard_at_.at(own_leg_) + period_) + LegAligner::kPatience
                      : kNever;
}

void LegTrust::poll(MonoTime now) {
  if (now < due()) return;
  alone_since_.reset();
  own_leg_ = 1 - own_leg_;
  release(own_leg_);
}

void LegTrust::release(std::size_t leg) {
  for (; !held_.empty(); held_.pop_front()) sink_(held_.front().first, leg, held_.front().second.view());
}

}  // namespace framelock::rtp
