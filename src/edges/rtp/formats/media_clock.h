// RTP's clocks: 90 kHz for video and data, and the sample rate for sound. ST 2110 counts them from the SMPTE
// epoch, modulo 2^32.
#pragma once

#include "show/rtp.h"
#include "time/rate.h"

namespace framelock::rtp {

inline constexpr std::int64_t kTicksPerSecond = 90'000;
inline constexpr std::chrono::seconds kNtpAheadOfUnix{2'208'988'800};

inline std::int64_t clock_rate_of(const RtpFormat& format) {
  return std::holds_alternative<SoundFormat>(format) ? kSampleRate : kTicksPerSecond;
}

/// Exact, so at 59.94 the step alternates between 1501 and 1502.
inline std::uint32_t timestamp_of(Rate rate, FrameNumber frame) {
  return static_cast<std::uint32_t>(__int128_t{frame} * rate.seconds * kTicksPerSecond / rate.frames);
}

/// From a frame's first field to its second, rounded down (ST 2110-10).
inline std::uint32_t field_ticks(Rate rate) { return timestamp_of(rate, 1) / 2; }

inline std::int64_t ticks_of(Duration span, std::int64_t clock_rate) {
  return static_cast<std::int64_t>(__int128_t{span.count()} * clock_rate / std::nano::den);
}

/// Of the instant that is `lead` after the frame's capture.
inline std::uint32_t timestamp_of(Rate rate, FrameNumber frame, Duration lead) {
  return timestamp_of(rate, frame) + static_cast<std::uint32_t>(ticks_of(lead, kTicksPerSecond));
}

inline std::uint32_t timestamp_at(ShowTime time, std::int64_t clock_rate = kTicksPerSecond) {
  return static_cast<std::uint32_t>(ticks_of(time.time_since_epoch(), clock_rate));
}

/// From one timestamp to another, the shorter way round.
inline std::int32_t ticks_between(std::uint32_t from, std::uint32_t to) {
  return static_cast<std::int32_t>(to - from);
}

inline Duration span_of(std::int64_t ticks, std::int64_t clock_rate = kTicksPerSecond) {
  return Duration(static_cast<Duration::rep>(__int128_t{ticks} * std::nano::den / clock_rate));
}

/// To the nearest.
inline std::int64_t samples_of(Duration span) {
  const Duration half = span_of(1, kSampleRate) / 2;
  return ticks_of(span < 0s ? span - half : span + half, kSampleRate);
}

}  // namespace framelock::rtp
