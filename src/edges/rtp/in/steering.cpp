#include "rtp/in/steering.h"

#include <algorithm>
#include <cmath>

#include "rtp/formats/media_clock.h"
#include "show/show.h"

namespace framelock::rtp {
namespace {

/// Frames are still being made from the second before a sighting's.
constexpr int kSecondsBehind = 1;
/// A follower gives up on a source that is held up this much sooner than the lead, which gives no notice.
constexpr Duration kTimeToLetGo = 1s;
/// After a gap, the arrivals have shown by then whether the source is catching up.
constexpr Duration kTimeToShowPause = 500ms;

SamplePosition plus(SamplePosition position, double samples) {
  return position + static_cast<SamplePosition>(std::llround(samples * kOneSample));
}

}  // namespace

void Steering::note_gap(ShowTime now, Duration gap) {
  if (gap < kLeastPause) return;
  pause_ = gap;
  resumed_at_ = now;
}

bool Steering::steer(ShowTime now, const Guidance& guidance) {
  if (const auto& tie = guidance.tie) {
    const std::int64_t sample = samples_of(tie->captured.time_since_epoch());
    sighted_ = {sample, (tie->timestamp - sample) * kOneSample, tie->drift};
  }
  if (guidance.leads) {
    // Its own course may have been laid before the twin's quicker arrivals were known.
    if (std::exchange(is_private_, false)) course_.clear();
    is_shared_ = true;
    return guidance.tie && lay(now);
  }
  const auto leads = lead_on(guidance.course, sighted_.sample);
  is_private_ = !leads || std::abs(samples_between(sighted_.lead, *leads)) > kMostHeldUp;
  if (!is_private_) course_ = guidance.course;
  is_shared_ = !is_private_ && holds(now, kTimeToCatchUp - kTimeToLetGo);
  return is_private_ && guidance.tie && lay(now);
}

bool Steering::lay(ShowTime now) {
  const auto expected = [&](std::int64_t second) {
    const auto ahead = static_cast<double>(second * kSampleRate - sighted_.sample);
    return plus(sighted_.lead, sighted_.drift * ahead / kSampleRate);
  };
  const std::int64_t second = sighted_.sample / kSampleRate;
  const bool starts = !holds(now, kTimeToCatchUp);
  const bool breaks = starts && lead_at(sighted_.sample);
  if (starts) on_course_at_ = now;
  if (starts) course_ = {{second - kSecondsBehind, expected(second - kSecondsBehind)}};
  course_.erase(course_.begin(), course_.lower_bound(second - kSecondsBehind));
  while (course_.rbegin()->first < second + kSecondsAhead) {
    const auto [last, lead] = *course_.rbegin();
    const double correction = kGain * samples_between(lead, expected(last));
    course_[last + 1] =
        plus(lead, sighted_.drift + std::clamp(correction, -kMostCorrection, kMostCorrection));
  }
  return breaks;
}

std::optional<SamplePosition> Steering::lead_on(const Course& course, std::int64_t sample) {
  const SamplePosition* const before = lookup(course, sample / kSampleRate);
  const SamplePosition* const after = lookup(course, sample / kSampleRate + 1);
  if (before == nullptr || after == nullptr) return std::nullopt;
  const double drift = samples_between(*before, *after);
  if (std::abs(drift) > kBreak) return std::nullopt;
  return plus(*before, drift * static_cast<double>(sample % kSampleRate) / kSampleRate);
}

bool Steering::holds(ShowTime now, Duration patience) {
  const auto lead = lead_at(sighted_.sample);
  if (!lead) return false;
  const double behind = samples_between(sighted_.lead, *lead);
  if (std::abs(behind) <= kBreak) on_course_at_ = now;
  const bool has_paused = now - resumed_at_ < kTimeToShowPause && behind > kBreak &&
                          std::abs(behind - static_cast<double>(samples_of(pause_))) <= kBreak;
  return !has_paused && behind >= -kBreak && behind <= kMostHeldUp && now - on_course_at_ < patience;
}

}  // namespace framelock::rtp
