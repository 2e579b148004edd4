#include "media/test_tone.h"

#include <cmath>
#include <numbers>

namespace framelock {
namespace {

/// Pitches are multiples of 50 Hz, from 200 to 950.
constexpr std::size_t kCycleSamples = kSampleRate / 50;
constexpr std::uint32_t kLowestHarmonic = 4;
constexpr std::uint32_t kPitches = 16;
constexpr double kAmplitude = 0.125;
constexpr std::size_t kLabelBits = 96;

/// Where a bit of the label lies, in samples of that many bytes.
std::size_t place_of(std::size_t bit, std::size_t bytes, SoundFormat format) {
  return bytes - 1 - bit * format.word_bytes();
}

}  // namespace

TestTone::TestTone(const Sound& sound)
    : source_(sound.id),
      format_(sound.format),
      header_(write_sound({source_, format_})),
      cycle_(std::make_shared<Buffer>(kCycleSamples * format_.sample_bytes())) {
  const auto channels = static_cast<std::size_t>(format_.channels);
  const double peak = kAmplitude * format_.full_scale();
  for (std::size_t word = 0; word < kCycleSamples * channels; ++word) {
    const std::size_t harmonic =
        kLowestHarmonic + (static_cast<std::uint32_t>(source_) + word % channels) % kPitches;
    // The offset keeps a frame from starting at a zero crossing, where a cut would need no fade.
    const std::size_t step =
        (word / channels * harmonic + static_cast<std::uint32_t>(source_) / kPitches) % kCycleSamples;
    const double value = peak * std::sin(2 * std::numbers::pi * static_cast<double>(step) / kCycleSamples);
    write_word(format_, *cycle_, word, static_cast<std::int32_t>(std::lround(value)));
  }
}

std::vector<Bytes> TestTone::pieces(Rate rate, FrameNumber frame, Buffer& tail) const {
  const std::int64_t first = first_sample(rate, frame);
  std::vector<Bytes> pieces{header_};
  std::size_t at = first % kCycleSamples * format_.sample_bytes();
  const auto next_piece = [&](std::size_t& left) {
    const Bytes piece = Bytes(*cycle_).subspan(at, std::min(left, cycle_->size() - at));
    at = (at + piece.size()) % cycle_->size();
    left -= piece.size();
    return piece;
  };
  const std::size_t tail_bytes = kLabelBits * format_.word_bytes();
  for (std::size_t left = samples_in(rate, frame) * format_.sample_bytes() - tail_bytes; left > 0;)
    pieces.push_back(next_piece(left));
  tail.clear();
  for (std::size_t left = tail_bytes; left > 0;) {
    const Bytes piece = next_piece(left);
    tail.insert(tail.end(), piece.begin(), piece.end());
  }

  __uint128_t label =
      __uint128_t{static_cast<std::uint64_t>(first)} << 32 | static_cast<std::uint32_t>(source_);
  for (std::size_t bit = 0; bit < kLabelBits; ++bit, label >>= 1) {
    std::uint8_t& byte = tail[place_of(bit, tail_bytes, format_)];
    byte = static_cast<std::uint8_t>((byte & ~1U) | (label & 1U));
  }
  pieces.emplace_back(tail);
  return pieces;
}

Buffer TestTone::grain(Rate rate, FrameNumber frame) const {
  Buffer tail;
  Buffer grain;
  grain.reserve(header_.size() + samples_in(rate, frame) * format_.sample_bytes());
  for (const Bytes piece : pieces(rate, frame, tail)) grain.insert(grain.end(), piece.begin(), piece.end());
  return grain;
}

GrainPtr TestTone::make(const std::shared_ptr<SymbolPool>& pool, Rate rate, FrameNumber frame) const {
  Buffer tail;
  const std::vector<Bytes> all = pieces(rate, frame, tail);
  const std::size_t symbol = pool->symbol_bytes();
  Grain grain{.symbol_bytes = symbol,
              .version = static_cast<std::uint32_t>(XXH3_64bits(header_.data(), header_.size()))};
  std::vector<Bytes> copied;
  for (const Bytes& piece : all) {
    const bool lasts = &piece != &all.back();
    for (Bytes left = piece; !left.empty();) {
      const std::size_t room = symbol - grain.bytes % symbol;
      const Bytes part = left.first(std::min(room, left.size()));
      const bool is_borrowed = lasts && part.size() == symbol;
      if (room == symbol) grain.symbols.push_back(is_borrowed ? part.data() : nullptr);
      if (!is_borrowed) copied.push_back(part);
      grain.bytes += part.size();
      left = left.subspan(part.size());
    }
  }
  const GrainPtr rest = make_grain(pool, 0, copied);
  if (!rest) return nullptr;
  auto next = rest->symbols.begin();
  for (const std::uint8_t*& each : grain.symbols) each = each != nullptr ? each : *next++;
  grain.owners = {rest, cycle_};
  return std::make_shared<const Grain>(std::move(grain));
}

std::optional<ToneLabel> read_tone_label(const SoundFrame& sound) {
  if (sound.samples.size() < kLabelBits * sound.format.word_bytes()) return std::nullopt;
  __uint128_t label = 0;
  for (std::size_t bit = 0; bit < kLabelBits; ++bit)
    label |= __uint128_t{sound.samples[place_of(bit, sound.samples.size(), sound.format)] & 1U} << bit;
  return ToneLabel{Id{static_cast<std::uint32_t>(label)}, static_cast<std::int64_t>(label >> 32)};
}

}  // namespace framelock
