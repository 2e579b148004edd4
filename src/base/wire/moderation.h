// Interrupt moderation, as a network card does it: waking a thread costs as much as sending forty packets, so
// a thread that keeps being woken takes its packets in bunches. Real and simulated threads both follow this.
#pragma once

#include <algorithm>
#include <utility>

#include "time/time.h"

namespace framelock {

/// An interrupt is a batch of packets, or another thread's `Port::wake`. A turn takes all that are waiting,
/// and then polls the actor.
///
/// The rule: when interrupts bring two turns within one holdoff, the next wait for a holdoff to pass. A
/// holdoff is the time that kBunchBytes take to arrive, at least kShortestHoldoff but never more than the
/// actor can spare. So an interrupt after a quiet spell is taken at once, and a timer is never held.
///
/// An actor that can spare more than the usual, and whose sockets have room, is **patient**. Its bunches
/// are larger, even the heaviest flow waits for that extra time, and no interrupt brings a turn if a timer
/// soon will.
class InterruptModerator {
 public:
  static constexpr Duration kShortestHoldoff = 1ms;
  /// What an actor spares unless it says otherwise. A router gives up on a slot that is twice as late.
  static constexpr Duration kUsualHoldoff = 3ms;
  /// A bunch stays in cache, and fits a stock socket buffer.
  static constexpr std::int64_t kBunchBytes = 32 << 10;
  static constexpr std::int64_t kPatientBunchBytes = 512 << 10;

  explicit InterruptModerator(bool sockets_have_room = true) : sockets_have_room_(sockets_have_room) {}

  void note_interrupt(std::size_t bytes) {
    is_interrupted_ = true;
    bytes_ += static_cast<std::int64_t>(bytes);
  }

  void end_turn(MonoTime now, Duration longest = kUsualHoldoff) {
    const bool is_patient = sockets_have_room_ && longest > kUsualHoldoff;
    patient_until_ = is_patient ? now + longest : MonoTime::min();
    timer_ = kNever;
    if (!std::exchange(is_interrupted_, false)) return;
    // Interrupts that waited out a holdoff are taken just after it, and count as within it.
    const bool were_held = now < held_until_ + kShortestHoldoff;
    const Duration gap = now - std::max(last_turn_, now - 1s);
    const std::int64_t bytes = std::max<std::int64_t>(std::exchange(bytes_, 0), 1);
    const Duration shortest = std::max(kShortestHoldoff, is_patient ? longest - kUsualHoldoff : 0ns);
    const std::int64_t bunch = is_patient ? kPatientBunchBytes : kBunchBytes;
    const Duration holdoff = std::min(std::max(gap * bunch / bytes, shortest), longest);
    if (were_held || gap < holdoff) held_until_ = now + holdoff;
    last_turn_ = now;
  }

  /// The actor has been polled, and wants to be again at `due`.
  void note_timer(MonoTime due) { timer_ = due; }

  /// Until then, only a timer brings a turn.
  MonoTime held_until() const {
    return timer_ <= patient_until_ ? std::max(held_until_, timer_) : held_until_;
  }

 private:
  bool sockets_have_room_;
  bool is_interrupted_ = false;
  std::int64_t bytes_ = 0;
  MonoTime last_turn_ = MonoTime::min();
  MonoTime held_until_ = MonoTime::min();
  MonoTime patient_until_ = MonoTime::min();
  MonoTime timer_ = kNever;
};

}  // namespace framelock
