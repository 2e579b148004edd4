#include "rtp/in/rate_meter.h"

#include <algorithm>
#include <cmath>

#include "rtp/formats/media_clock.h"

namespace framelock::rtp {
namespace {

/// The median rate, if all the periods but one are wrong in the same way.
std::optional<double> agreed_rate(std::vector<Duration> periods, Duration right, double error) {
  std::ranges::sort(periods);
  const bool is_wrong =
      periods[1] > scaled(right, 1 + error) || periods.rbegin()[1] < scaled(right, 1 - error);
  const Duration median = periods[periods.size() / 2];
  return is_wrong && median > 0s ? std::optional(1 / to_seconds(median)) : std::nullopt;
}

}  // namespace

void RateMeter::add(MonoTime arrival, std::uint32_t timestamp, bool follows) {
  if (follows) {
    add_step(span_of(ticks_between(last_timestamp_, timestamp)), arrival - last_arrival_);
  } else {
    frames_ = 0;
    began_ = last_began_ = kNever;
  }
  add_arrival(arrival);
  last_arrival_ = arrival;
  last_timestamp_ = timestamp;
}

void RateMeter::add_step(Duration stamped, Duration taken) {
  steps_.push_back(stamped);
  steps_took_ += taken;
  if (steps_.size() < kSteps) return;
  gross_ = agreed_rate(steps_, rate_.period(), kGrossError);
  // If frames arrive at a rate nearer to the show's than to their stamps', it is the stamps that are wrong.
  const double period = to_seconds(steps_took_) / kSteps;
  if (gross_ && std::abs(period - 1 / rate_.per_second()) < std::abs(period - 1 / *gross_)) gross_.reset();
  steps_.clear();
  steps_took_ = {};
}

void RateMeter::add_arrival(MonoTime arrival) {
  began_ = std::min(began_, arrival - rate_.capture(frames_).time_since_epoch());
  if (++frames_ < rate_.frames_in(1s)) return;
  if (last_began_ != kNever) periods_.push_back((began_ - last_began_) / frames_);
  if (periods_.full()) fine_ = agreed_rate({periods_.begin(), periods_.end()}, rate_.period(), kFineError);
  last_began_ = began_;
  began_ = kNever;
  frames_ = 0;
}

}  // namespace framelock::rtp
