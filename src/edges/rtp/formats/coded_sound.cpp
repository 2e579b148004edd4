#include "rtp/formats/coded_sound.h"

#include <algorithm>

#include "rtp/formats/media_clock.h"
#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

/// Pa and Pb, the words that begin a burst of 16, 20 or 24 bits.
bool is_sync(std::uint32_t pa, std::uint32_t pb) {
  return (pa == 0xf8'7200 && pb == 0x4e'1f00) || (pa == 0x6f'8720 && pb == 0x54'e1f0) ||
         (pa == 0x96'f872 && pb == 0xa5'4e1f);
}

}  // namespace

void CodedSound::scan(std::uint32_t timestamp, Bytes samples) {
  for (Channel& channel : channels_) {
    if (channel.last_burst &&
        std::abs(std::int64_t{ticks_between(*channel.last_burst, timestamp)}) > 2 * kHold)
      channel.last_burst.reset();
  }
  const std::size_t size = format_.word_bytes();
  for (std::size_t at = 0; at < samples.size(); ++timestamp) {
    for (std::size_t index = 0; index < channels_.size(); ++index, at += size) {
      auto& words = channels_[index].words;
      const auto word =
          static_cast<std::uint32_t>(size == 2 ? load<2>(samples, at) << 8 : load<3>(samples, at));
      words = {word, words[0], words[1]};
      // Loud L16 holds the two words by chance every few hours, but not after the zeros that space bursts.
      const bool is_coded = channels_[index].last_burst.has_value();
      if (is_sync(words[1], word) && (is_coded || words[2] == 0)) note_burst(index, timestamp - 1);
      if (index == 0) continue;
      const auto& left = channels_[index - 1].words;
      if (is_sync(left[0], word) && (is_coded || (left[1] == 0 && words[1] == 0))) {
        note_burst(index - 1, timestamp);
        note_burst(index, timestamp);
      }
    }
  }
}

void CodedSound::note_burst(std::size_t channel, std::uint32_t timestamp) {
  auto& [words, last_burst, run] = channels_[channel];
  const std::int32_t since = ticks_between(last_burst.value_or(timestamp), timestamp);
  run = last_burst ? std::clamp(run + since, 0, kHold) : 0;
  last_burst = timestamp;
}

void CodedSound::silence(std::uint32_t timestamp, std::span<std::uint8_t> samples) const {
  const std::size_t size = format_.word_bytes();
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    const auto& [words, last_burst, run] = channels_[index];
    if (!last_burst) continue;
    std::int64_t since = ticks_between(*last_burst, timestamp);
    for (std::size_t at = index * size; at < samples.size(); at += format_.sample_bytes(), ++since) {
      if (since >= -run && since < kHold) std::ranges::fill(samples.subspan(at, size), 0);
    }
  }
}

std::vector<int> CodedSound::channels() const {
  std::vector<int> coded;
  for (int index = 0; index < format_.channels; ++index) {
    if (channels_[index].last_burst) coded.push_back(index + 1);
  }
  return coded;
}

}  // namespace framelock::rtp
