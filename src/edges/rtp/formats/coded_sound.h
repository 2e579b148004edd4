// Finds coded sound, such as Dolby E, in channels that are labelled as PCM (SMPTE ST 337).
#pragma once

#include <optional>
#include <vector>

#include "show/sound_format.h"
#include "wire/bytes.h"

namespace framelock::rtp {

/// Resampled, its bursts are loud noise that no decoder knows. What is silenced follows from the timestamps
/// alone, so twin gateways silence the same samples.
class CodedSound {
 public:
  /// A channel is coded for this many samples after a burst begins. That is half a second, which outlasts
  /// the loss of several.
  static constexpr std::int32_t kHold = kSampleRate / 2;

  explicit CodedSound(SoundFormat format) : format_(format), channels_(format.channels) {}

  void scan(std::uint32_t timestamp, Bytes samples);
  /// Zeroes whatever is coded in the samples from `timestamp` on.
  void silence(std::uint32_t timestamp, std::span<std::uint8_t> samples) const;
  /// Those that are coded now, counted from 1.
  std::vector<int> channels() const;

 private:
  struct Channel {
    /// Its latest three words, the newest first, each at the top of 24 bits.
    std::array<std::uint32_t, 3> words{};
    std::optional<std::uint32_t> last_burst;
    std::int32_t run = 0;  ///< Samples from the first burst to the last, up to kHold.
  };

  void note_burst(std::size_t channel, std::uint32_t timestamp);

  SoundFormat format_;
  std::vector<Channel> channels_;
};

}  // namespace framelock::rtp
