#include "rtp/in/sample_counter.h"

#include <algorithm>
#include <cstdlib>

#include "rtp/formats/media_clock.h"

namespace framelock::rtp {

std::uint32_t SampleCounter::count(std::uint16_t sequence, std::uint32_t timestamp, int samples) {
  std::uint32_t count = timestamp;
  if (last_) {
    const int ahead = static_cast<std::int16_t>(sequence - last_->sequence);
    const std::uint32_t step = timestamp - last_->timestamp;
    const auto expected = static_cast<std::uint32_t>(ahead * last_->samples);
    const std::int64_t error = ticks_between(expected, step);
    const bool is_small = std::abs(error) <= kMostWobble;
    if (ahead == 1) {
      since_early_ = is_small && error < 0 ? 0 : std::min(since_early_ + 1, kMemory);
      since_late_ = is_small && error > 0 ? 0 : std::min(since_late_ + 1, kMemory);
    }
    const bool wobbles = std::max(since_early_, since_late_) < kMemory;
    count = last_->count + (wobbles && is_small ? expected : step);
  }
  last_ = {sequence, timestamp, count, samples};
  return count;
}

}  // namespace framelock::rtp
