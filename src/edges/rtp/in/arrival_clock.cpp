#include "rtp/in/arrival_clock.h"

#include <algorithm>
#include <utility>

namespace framelock::rtp {
namespace {

constexpr std::size_t kMaxTransits = 1024;

}  // namespace

ArrivalClock::Reading ArrivalClock::read(ShowTime arrival, Duration source_time) {
  const Transit transit{arrival, arrival - source_time};
  while (!quickest_.empty() &&
         (arrival - quickest_.front().arrival > kWindow || quickest_.size() == kMaxTransits))
    quickest_.pop_front();
  if (quickest_.empty()) settled_ = arrival + kSettling;
  if (arrival - moved_at_ > kWindow) moves_ = 0;
  if (arrival < settled_) {
    add(transit);
    return {Stamp::kSettling, arrival};
  }

  const auto lateness = [&] { return transit.zero - quickest_.front().zero; };
  const auto is_early = [&] { return lateness() < -kOddlyEarly - leeway_; };
  const bool is_late = lateness() > kOddlyLate + leeway_;
  if (is_early() || is_late) {
    follow_odd_run(transit, is_late);
  } else {
    evidence_ = 0;
  }
  last_zero_ = transit.zero;
  // One early stamp may be wild, but a second shows that the source can be that quick.
  if (!is_early() || arrival - std::exchange(early_at_, arrival) <= kWindow) add(transit);

  if (moves_ == kMovesOfUselessStamps) return {Stamp::kUseless, arrival};
  if (is_early() || lateness() > kLongestQueue) return {Stamp::kOdd, arrival};
  return {Stamp::kGood, quickest_.front().zero + source_time};
}

void ArrivalClock::add(Transit transit) {
  while (!quickest_.empty() && quickest_.back().zero >= transit.zero) quickest_.pop_back();
  quickest_.push_back(transit);
}

void ArrivalClock::follow_odd_run(Transit transit, bool is_late) {
  // Frames from a queue come in a rush. After a pause that the timestamps left out, they keep their pace.
  const Duration change = transit.zero - last_zero_;
  if (is_late && change < -period_ / 2) evidence_ = 0;
  evidence_ += !is_late || std::chrono::abs(change) <= kSteady ? kUnsteadyFactor : 1;
  if (evidence_ <= (kOddRun - 1) * kUnsteadyFactor) return;
  evidence_ = 0;
  quickest_ = {transit};
  moves_ = std::exchange(moved_later_, is_late) == is_late ? std::min(moves_ + 1, kMovesOfUselessStamps) : 1;
  moved_at_ = transit.arrival;
}

}  // namespace framelock::rtp
