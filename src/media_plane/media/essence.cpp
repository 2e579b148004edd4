#include "media/essence.h"

#include <algorithm>
#include <cstring>

namespace framelock {
namespace {

/// In a SoundHeader's encoding.
constexpr std::uint8_t kHasPicks = 0x80;

ChannelPick pick_of(Id sound, const std::vector<ChannelPick>& picks, int channel) {
  return !picks.empty() ? picks.at(channel) : sound != Id{} ? ChannelPick{sound, channel} : ChannelPick{};
}

}  // namespace

ChannelPick SoundFrame::pick(int channel) const { return pick_of(source, picks, channel); }
ChannelPick SoundFrame::outgoing_pick(int channel) const {
  return pick_of(outgoing, outgoing_picks, channel);
}

Buffer write_sound(const SoundFrame& sound) {
  const SoundHeader header{
      sound.source,
      static_cast<SoundEncoding>(static_cast<std::uint8_t>(sound.format.encoding) |
                                 (sound.picks.empty() ? 0 : kHasPicks)),
      static_cast<std::uint8_t>(sound.format.channels),
      static_cast<std::uint16_t>(
          sound.outgoing_samples.empty() ? 0 : sound.outgoing_samples.size() / sound.format.sample_bytes())};
  const std::array parts{std::as_bytes(std::span(&header, 1)),
                         std::as_bytes(std::span(sound.picks)),
                         std::as_bytes(std::span(sound.outgoing_picks)),
                         std::as_bytes(std::span(&sound.outgoing, header.outgoing_samples > 0 ? 1 : 0)),
                         std::as_bytes(sound.outgoing_samples),
                         std::as_bytes(sound.samples)};
  Buffer grain;
  for (const auto part : parts) {
    const auto* const bytes = reinterpret_cast<const std::uint8_t*>(part.data());
    grain.insert(grain.end(), bytes, bytes + part.size());
  }
  return grain;
}

std::optional<SoundFrame> read_sound(Bytes grain) {
  SoundHeader header;
  if (grain.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, grain.data(), sizeof header);
  const auto encoding = static_cast<std::uint8_t>(header.encoding);
  header.encoding = static_cast<SoundEncoding>(encoding & ~kHasPicks);
  if (header.encoding > SoundEncoding::kAm824) return std::nullopt;
  Bytes rest = grain.subspan(sizeof header);
  SoundFrame sound{header.source, header.format()};
  if (const std::size_t bytes = header.channels * sizeof(ChannelPick);
      (encoding & kHasPicks) != 0 && bytes > 0) {
    if (rest.size() < 2 * bytes) return std::nullopt;
    for (std::vector<ChannelPick>* picks : {&sound.picks, &sound.outgoing_picks}) {
      picks->resize(header.channels);
      std::memcpy(picks->data(), rest.data(), bytes);
      rest = rest.subspan(bytes);
    }
  }
  sound.samples = rest;
  if (header.outgoing_samples == 0) return sound;
  const std::size_t outgoing_bytes = header.outgoing_samples * sound.format.sample_bytes();
  if (rest.size() < sizeof(Id) + outgoing_bytes) return std::nullopt;
  std::memcpy(&sound.outgoing, rest.data(), sizeof(Id));
  sound.outgoing_samples = rest.subspan(sizeof(Id), outgoing_bytes);
  sound.samples = rest.subspan(sizeof(Id) + outgoing_bytes);
  return sound;
}

std::int32_t read_word(SoundFormat format, Bytes samples, std::size_t word) {
  std::uint32_t bits = 0;
  for (const std::uint8_t byte : samples.subspan(word * format.word_bytes(), format.word_bytes()))
    bits = bits << 8 | byte;
  const std::size_t unused = 32 - 8 * format.word_bytes();
  return static_cast<std::int32_t>(bits << unused) >> unused;
}

void write_word(SoundFormat format, std::span<std::uint8_t> samples, std::size_t word, std::int32_t value) {
  for (std::size_t byte = format.word_bytes(); byte-- > 0; value >>= 8)
    samples[word * format.word_bytes() + byte] = static_cast<std::uint8_t>(value);
}

}  // namespace framelock
