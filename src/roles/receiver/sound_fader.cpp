#include "receiver/sound_fader.h"

#include <fmt/core.h>

namespace framelock {
namespace {

std::vector<ChannelPick> picks_of(const SoundFrame& sound) {
  std::vector<ChannelPick> picks(sound.format.channels);
  for (int channel = 0; ChannelPick & pick : picks) pick = sound.pick(channel++);
  return picks;
}

}  // namespace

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
  std::vector<ChannelPick> picks =
      source != Id{} ? picks_of(*fresh) : std::vector<ChannelPick>(format.channels);
  picks_.resize(picks.size());
  const bool fades = picks != picks_ && format.is_pcm();
  if (source == Id{} || fades || !fresh->outgoing_samples.empty() || !fresh->picks.empty()) {
    played.grain = write_sound({source, format, source != Id{} ? fresh->samples : Bytes()});
    played.grain.resize(sizeof(SoundHeader) + bytes);
  }
  const std::optional<SoundFrame> old = read_sound(outgoing);
  for (int channel = 0; fades && channel < format.channels; ++channel) {
    const ChannelPick& was = picks_[channel];
    if (was == picks[channel]) continue;
    Bytes from = fits(old) && old->pick(channel) == was ? old->samples : Bytes();
    if (from.empty() && fits(fresh) && fresh->outgoing_pick(channel) == was &&
        fresh->outgoing_samples.size() == fade_samples(samples) * format.sample_bytes())
      from = fresh->outgoing_samples;
    fade(format, channel, std::span(played.grain).last(bytes), from);
  }
  picks_ = std::move(picks);
  std::ranges::copy((played.grain.empty() ? incoming : Bytes(played.grain)).last(last_sample_.size()),
                    last_sample_.begin());
  return played;
}

Buffer SoundFader::for_cascade(Bytes incoming, Bytes outgoing) {
  std::optional<SoundFrame> sound = read_sound(incoming);
  const std::optional<SoundFrame> old = read_sound(outgoing);
  if (!sound) return {};
  // Silence comes with no samples, and is faded into like any other sound.
  const Buffer zeros(sound->source == Id{} && old ? old->samples.size() : 0);
  if (!zeros.empty()) sound = SoundFrame{.format = old->format, .samples = zeros};
  if (!old || old->source == Id{} || old->format != sound->format || old->samples.empty() ||
      old->samples.size() != sound->samples.size())
    return sound->picks.empty() ? Buffer() : write_sound(*sound);
  const std::size_t sample_bytes = sound->format.sample_bytes();
  if (sample_bytes == 0) return {};
  sound->outgoing = old->source;
  if (!sound->picks.empty() || !old->picks.empty()) {
    sound->picks = picks_of(*sound);
    sound->outgoing_picks = picks_of(*old);
  }
  sound->outgoing_samples =
      old->samples.first(fade_samples(old->samples.size() / sample_bytes) * sample_bytes);
  return write_sound(*sound);
}

/// A straight line, which cannot clip, and is the same on every machine. Without the old sound it starts from
/// that sound's last sample, held.
void SoundFader::fade(SoundFormat format, int channel, std::span<std::uint8_t> samples,
                      Bytes outgoing) const {
  const auto channels = static_cast<std::size_t>(format.channels);
  const std::size_t length = fade_samples(samples.size() / format.sample_bytes());
  for (std::size_t word = channel; word < length * channels; word += channels) {
    const std::int64_t from =
        outgoing.empty() ? read_word(format, last_sample_, channel) : read_word(format, outgoing, word);
    const std::int64_t change = read_word(format, samples, word) - from;
    const auto steps = static_cast<std::int64_t>(word / channels + 1);
    write_word(format, samples, word,
               static_cast<std::int32_t>(from + change * steps / static_cast<std::int64_t>(length)));
  }
}

}  // namespace framelock
