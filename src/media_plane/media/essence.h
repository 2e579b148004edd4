// What the grains of sound and data hold. The media plane carries them unopened, as it does pictures.
//
// Sound: a SoundHeader, then the samples of that frame: `samples_in(rate, frame)` of them, from sample
// `first_sample(rate, frame)` since the epoch, laid out as in RTP. The header lets a receiver tell a cut from
// a run of one source, and say what it found when that is the wrong format. At a cut in a cascade,
// the outgoing sound's Id and the samples of its fade come between the header and the samples.
// A sound that was shuffled on its way says after its header where each channel is from.
//
// Data: the frame's RFC 8331 payloads, one after another. Each begins with its 8-byte payload header, which
// gives its length. One more byte follows if the frame is partial.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "show/shuffle.h"
#include "show/sound_format.h"
#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

struct SoundHeader {
  Id source{};  ///< The Sound's. None for silence that stands in for one.
  SoundEncoding encoding{};
  std::uint8_t channels = 0;
  std::uint16_t outgoing_samples = 0;

  SoundFormat format() const { return {encoding, channels}; }
};

/// A sound grain, opened. `samples` lies in the bytes that it was read from.
struct SoundFrame {
  Id source{};
  SoundFormat format;
  Bytes samples;
  Id outgoing{};           ///< The sound that a cut upstream has left, if any,
  Bytes outgoing_samples;  ///< and how it would have begun this frame.
  /// Both are empty, unless either sound is a shuffle. Then both have an entry for each channel.
  std::vector<ChannelPick> picks, outgoing_picks;

  /// Where a channel is from.
  ChannelPick pick(int channel) const;
  ChannelPick outgoing_pick(int channel) const;
};

/// The bytes to give `Intake::deliver`.
Buffer write_sound(const SoundFrame& sound);
/// Empty unless it has a header. The caller checks the format, and that the samples are those of a frame.
std::optional<SoundFrame> read_sound(Bytes grain);

/// The words of PCM, counted from the start of `samples`.
std::int32_t read_word(SoundFormat format, Bytes samples, std::size_t word);
void write_word(SoundFormat format, std::span<std::uint8_t> samples, std::size_t word, std::int32_t value);

/// A fade in PCM takes a frame's first 4 ms, or the first half of a frame that is shorter than twice that.
inline std::size_t fade_samples(std::size_t frame_samples) {
  return std::min<std::size_t>(4 * kSampleRate / 1000, frame_samples / 2);
}

/// A payload with no ancillary packets, for a frame that has no data.
inline constexpr std::array<std::uint8_t, 8> kEmptyData{};

}  // namespace framelock
