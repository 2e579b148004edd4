// Video's 90 kHz RTP clock. ST 2110 counts it from the SMPTE epoch, modulo 2^32.
#pragma once

#include "time/rate.h"

namespace framelock::rtp {

inline constexpr std::int64_t kTicksPerSecond = 90'000;

/// Exact, so at 59.94 the step alternates between 1501 and 1502.
inline std::uint32_t timestamp_of(Rate rate, FrameNumber frame) {
  return static_cast<std::uint32_t>(__int128_t{frame} * rate.seconds * kTicksPerSecond / rate.frames);
}

inline std::uint32_t timestamp_at(ShowTime time) {
  return static_cast<std::uint32_t>(__int128_t{time.time_since_epoch().count()} * kTicksPerSecond /
                                    std::nano::den);
}

/// From one timestamp to another, the shorter way round.
inline std::int32_t ticks_between(std::uint32_t from, std::uint32_t to) {
  return static_cast<std::int32_t>(to - from);
}

inline Duration span_of(std::int64_t ticks) {
  return Duration(static_cast<Duration::rep>(__int128_t{ticks} * std::nano::den / kTicksPerSecond));
}

}  // namespace framelock::rtp
