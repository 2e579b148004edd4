#include "media/essence.h"

#include <algorithm>
#include <cstring>

namespace framelock {

Buffer write_sound(const SoundFrame& sound) {
  const SoundHeader header{
      sound.source, sound.format.encoding, static_cast<std::uint8_t>(sound.format.channels),
      static_cast<std::uint16_t>(
          sound.outgoing_samples.empty() ? 0 : sound.outgoing_samples.size() / sound.format.sample_bytes())};
  const std::size_t id_bytes = header.outgoing_samples > 0 ? sizeof(Id) : 0;
  Buffer grain(sizeof header + id_bytes + sound.outgoing_samples.size() + sound.samples.size());
  std::memcpy(grain.data(), &header, sizeof header);
  std::memcpy(grain.data() + sizeof header, &sound.outgoing, id_bytes);
  const auto outgoing = grain.begin() + static_cast<std::ptrdiff_t>(sizeof header + id_bytes);
  std::ranges::copy(sound.samples, std::ranges::copy(sound.outgoing_samples, outgoing).out);
  return grain;
}

std::optional<SoundFrame> read_sound(Bytes grain) {
  SoundHeader header;
  if (grain.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, grain.data(), sizeof header);
  if (header.encoding > SoundEncoding::kAm824) return std::nullopt;
  const Bytes rest = grain.subspan(sizeof header);
  SoundFrame sound{header.source, header.format(), rest};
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
