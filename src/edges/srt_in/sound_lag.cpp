#include "srt_in/sound_lag.h"

#include <algorithm>

namespace framelock::srt_in {

void SoundLag::note_jump(Duration time, Duration step) {
  doubt_ = std::max(time < settled_at_ ? doubt_ : 0s, std::chrono::abs(step));
  settled_at_ = time + std::chrono::abs(last_) + 2 * kUsual;
}

void SoundLag::note(Duration time, Duration lag) {
  if (std::chrono::abs(lag) > (time < settled_at_ ? kUsual : kMost)) return;
  if (time < settled_at_) {
    lag -= doubt_;
  } else {
    last_ = lag;
  }
  const Duration held = held_.value_or(0s);
  if (lag > held + kUsual && !long_since_) long_since_ = time;
  if (long_since_ && time < *long_since_ + kUsual) return;
  long_since_.reset();
  most_since_ = std::max(most_since_, lag);
  const bool is_needed = lag > held - kUsual;
  if (held_ && !is_needed && time < needed_at_ + kMemory) return;
  held_ = is_needed ? std::max(held, lag) : most_since_;
  needed_at_ = time;
  most_since_ = {};
}

}  // namespace framelock::srt_in
