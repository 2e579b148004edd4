#include "receiver/sound_fader.h"

#include <fmt/core.h>

namespace framelock {

SoundFader::Played SoundFader::play(SoundFormat format, std::size_t samples, Bytes incoming, Bytes outgoing) {
  const std::size_t bytes = samples * format.sample_bytes();
  const auto fits = [&](const std::optional<SoundFrame>& sound) {
    return sound && sound->format == format && sound->samples.size() == bytes;
  };
  const std::optional<SoundFrame> fresh = read_sound(incoming);
  const Id source = fits(fresh) ? fresh->source : Id{};
  Played played{.is_lacking = source == Id{} && (!fresh || fresh->source != Id{})};
  if (played.is_lacking && fresh) {
    played.unfit = fresh->source;
    played.found = fresh->format != format
                       ? fresh->format.to_string()
                       : fmt::format("{} samples in a frame of {}",
                                     fresh->samples.size() / format.sample_bytes(), samples);
  }

  if (last_sample_.size() != format.sample_bytes()) last_sample_.assign(format.sample_bytes(), 0);
  const bool fades = source != source_ && format.is_pcm();
  if (source == Id{} || fades || !fresh->outgoing_samples.empty()) {
    played.grain = write_sound({source, format, source != Id{} ? fresh->samples : Bytes()});
    played.grain.resize(sizeof(SoundHeader) + bytes);
  }
  if (fades) {
    const std::optional<SoundFrame> old = read_sound(outgoing);
    Bytes from = fits(old) && old->source == source_ ? old->samples : Bytes();
    if (from.empty() && fits(fresh) && fresh->outgoing == source_ &&
        fresh->outgoing_samples.size() == fade_samples(samples) * format.sample_bytes())
      from = fresh->outgoing_samples;
    fade(format, std::span(played.grain).last(bytes), from);
  }
  source_ = source;
  std::ranges::copy((played.grain.empty() ? incoming : Bytes(played.grain)).last(last_sample_.size()),
                    last_sample_.begin());
  return played;
}

Buffer SoundFader::for_cascade(Bytes incoming, Bytes outgoing) {
  std::optional<SoundFrame> sound = read_sound(incoming);
  const std::optional<SoundFrame> old = read_sound(outgoing);
  if (!sound || !old || old->source == Id{} || old->format != sound->format || old->samples.empty() ||
      old->samples.size() != sound->samples.size())
    return {};
  const std::size_t sample_bytes = sound->format.sample_bytes();
  if (sample_bytes == 0) return {};
  sound->outgoing = old->source;
  sound->outgoing_samples =
      old->samples.first(fade_samples(old->samples.size() / sample_bytes) * sample_bytes);
  return write_sound(*sound);
}

/// A straight line, which cannot clip, and is the same on every machine. Without the old sound it starts from
/// that sound's last sample, held.
void SoundFader::fade(SoundFormat format, std::span<std::uint8_t> samples, Bytes outgoing) const {
  const auto channels = static_cast<std::size_t>(format.channels);
  const std::size_t length = fade_samples(samples.size() / format.sample_bytes());
  for (std::size_t word = 0; word < length * channels; ++word) {
    const std::int64_t from = outgoing.empty() ? read_word(format, last_sample_, word % channels)
                                               : read_word(format, outgoing, word);
    const std::int64_t change = read_word(format, samples, word) - from;
    const auto steps = static_cast<std::int64_t>(word / channels + 1);
    write_word(format, samples, word,
               static_cast<std::int32_t>(from + change * steps / static_cast<std::int64_t>(length)));
  }
}

}  // namespace framelock
