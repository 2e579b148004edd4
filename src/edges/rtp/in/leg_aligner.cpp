#include "rtp/in/leg_aligner.h"

#include <algorithm>

#include "rtp/formats/media_clock.h"

namespace framelock::rtp {

void LegAligner::add(MonoTime now, std::size_t leg, const Packet& packet, bool is_first_copy) {
  constexpr int kMostMisorder = 100;  // RFC 3550, appendix A.1.
  latest_.at(leg) = packet;
  heard_at_.at(leg) = now;
  lag_.add(now, leg, packet, is_first_copy);
  if (!is_first_copy) return;
  // The other leg may be far behind, but the one on air goes back so far only if the encoder has restarted.
  if (!next_ || (leg == running_on_ && ahead(packet.sequence) < -kMostMisorder)) {
    while (!held_.empty()) hand_on_first();
    next_ = packet.sequence;
  }
  const int hole = ahead(packet.sequence);
  if (hole == 0) {
    filled_at_ = now;
    hand_on(now, leg, packet);
  } else if (hole < 0 || !held_.try_emplace(*next_ + hole, Held{now, leg, StoredPacket(packet)}).second) {
    sink_(now - lag_.of(leg), packet);
  }
  while (!held_.empty() && (held_.begin()->first == next_ || held_.size() >= kMaxHeld)) hand_on_first();
}

MonoTime LegAligner::due() const {
  if (held_.empty()) return kNever;
  const auto& [sequence, first] = *held_.begin();
  if (sequence == next_ || !may_be_filled(first)) return MonoTime::min();
  return std::max(first.arrival, filled_at_) + kPatience;
}

void LegAligner::poll(MonoTime now) {
  while (due() <= now) hand_on_first();
}

void LegAligner::hand_on_first() {
  const auto first = held_.extract(held_.begin());
  hand_on(first.mapped().arrival, first.mapped().leg, first.mapped().packet.view());
}

bool LegAligner::may_be_filled(const Held& after) const {
  // A leg that has been silent for longer is taken to be down.
  constexpr Duration kLongestBurst = 500ms;
  const std::optional<Header>& other = latest_.at(1 - after.leg);
  if (!other || ahead(other->sequence) >= ahead(after.packet.view().sequence)) return false;
  const Duration behind =
      span_of(ticks_between(other->timestamp, after.packet.view().timestamp), clock_rate_);
  // What the other leg has lost since its last packet does not put it further behind. But if it was ahead
  // when it fell silent, it has lost the missing packet too.
  const Duration silence = after.arrival - heard_at_.at(1 - after.leg);
  const bool was_ahead = behind - silence < -period_;
  const Duration skew = was_ahead ? behind : behind - std::clamp(silence, 0ns, kLongestBurst);
  // While the late leg is the one on air, to wait for it makes nothing later than it already is.
  return running_on_ != after.leg || skew <= kPatience + period_;
}

void LegAligner::hand_on(MonoTime arrival, std::size_t leg, const Packet& packet) {
  next_ = next_.value() + ahead(packet.sequence) + 1;
  running_on_ = leg;
  sink_(arrival - lag_.of(leg), packet);
}

}  // namespace framelock::rtp
