#pragma once

#include <memory>

#include "show/sound_format.h"
#include "wire/bytes.h"

namespace framelock::hand_off {

/// Time in a hand-off, from about when it began. Both of RTP's clocks, 90 and 48 kHz, divide this one.
using Ticks = std::int64_t;
inline constexpr Ticks kTicksPerSecond = 720'000;
inline constexpr Ticks kTicksPerSample = kTicksPerSecond / kSampleRate;
inline constexpr Ticks kTicksPerVideoTick = kTicksPerSecond / 90'000;

/// Exact at every rate that broadcasting has.
inline Ticks period_of(Rate rate) { return kTicksPerSecond * rate.seconds / rate.frames; }

/// Its fields, or the one that a progressive picture is, as rtp/formats/payload.h unpacks them.
using Picture = std::vector<Buffer>;

/// One period of an output.
struct Frame {
  Ticks time = 0;
  std::vector<std::shared_ptr<const Picture>> layers;
  Ticks sound_time = 0;         ///< Of the first sample, which follows the last of the frame before.
  std::vector<Buffer> sounds;   ///< By level, laid out as in RTP.
  std::uint32_t timestamp = 0;  ///< Its pictures' in RTP, to within a tick.
};

}  // namespace framelock::hand_off
