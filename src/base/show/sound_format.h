// What a sound flow holds, written as SDP writes it: "L24/48000/2".
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "time/rate.h"

namespace framelock {

inline constexpr int kSampleRate = 48'000;
/// ST 2110-30, level C.
inline constexpr int kMaxChannels = 64;

/// AM824 (ST 2110-31) may hold Dolby E or other data, so it is never treated as a signal.
enum class SoundEncoding : std::uint8_t { kL16, kL24, kAm824 };

/// Always 48 kHz, big-endian and interleaved, as on the wire. A sample has one word for each channel.
struct SoundFormat {
  SoundEncoding encoding = SoundEncoding::kL24;
  int channels = 2;

  /// Throws std::invalid_argument, with the cause, unless the fabric can carry the format.
  static SoundFormat parse(std::string_view text);
  std::string to_string() const;

  bool is_pcm() const { return encoding != SoundEncoding::kAm824; }
  std::size_t word_bytes() const { return 2 + static_cast<std::size_t>(encoding); }
  std::size_t sample_bytes() const { return word_bytes() * static_cast<std::size_t>(channels); }
  /// Of PCM: the size of its most negative word.
  double full_scale() const { return 1U << (8 * word_bytes() - 1); }
  double mbps() const { return static_cast<double>(sample_bytes()) * kSampleRate * 8e-6; }

  bool operator==(const SoundFormat&) const = default;
};

/// The number, since the epoch, of a frame's first sample: floor(frame * 48000 / fps).
std::int64_t first_sample(Rate rate, FrameNumber frame);
/// 960 at 50 frames a second, and 800 or 801 at 59.94.
std::size_t samples_in(Rate rate, FrameNumber frame);

}  // namespace framelock
