#include "drill/record/listener.h"

#include <utility>

#include "drill/judge/sound.h"

namespace framelock::drill {

std::optional<Evidence> Listener::hear(const Show& show, Id flow, const Playout& playout, bool is_handed_on) {
  if (playout.repeat && !is_handed_on) return std::nullopt;
  if (!playout.layers.empty()) playout.layers.front()->copy_to(bytes_);
  std::optional<SoundFrame> sound = playout.layers.empty() ? std::nullopt : read_sound(bytes_);
  if (!sound) return Evidence{.intact = false};

  // A cascade also carries what a fade needs of the last sound, which is judged once it is in that fade.
  if (!sound->outgoing_samples.empty()) {
    bytes_ = write_sound({sound->source, sound->format, sound->samples});
    sound = read_sound(bytes_).value();
  }

  const ToneLabel label = read_tone_label(*sound).value_or(ToneLabel{});
  if (const Sound* config = lookup(show.sounds, label.source);
      config != nullptr && names_.try_emplace(config->id, config->name).second)
    tones_.emplace(config->id, *config);
  const TestTone* tone = lookup(tones_, label.source);
  const std::size_t samples = samples_in(show.rate, playout.frame);
  const Buffer expected =
      tone != nullptr
          ? tone->grain(show.rate, playout.frame)
          : Buffer(sizeof(SoundHeader) + (is_handed_on ? samples * sound->format.sample_bytes() : 0));
  bool is_intact = bytes_.size() == expected.size();
  std::size_t exact_from = sizeof(SoundHeader);
  if (is_intact && is_handed_on) {
    const auto channels = static_cast<std::size_t>(sound->format.channels);
    const Before before = std::exchange(
        before_[flow],
        {playout.frame, label.source, read_word(sound->format, sound->samples, (samples - 1) * channels)});
    const bool follows_on = before.frame + 1 == playout.frame;
    if (!follows_on || before.source != label.source)
      exact_from += fade_samples(samples) * sound->format.sample_bytes();
    const double step = std::abs(read_word(sound->format, sound->samples, 0) - before.last_word);
    is_intact = !follows_on || step <= TestTone::kSteepestStep * sound->format.full_scale();
  }
  is_intact =
      is_intact && std::ranges::equal(Bytes(bytes_).subspan(exact_from), Bytes(expected).subspan(exact_from));
  if (playout.repeat && is_intact && tone == nullptr) return std::nullopt;

  // Sample n is captured n / 48000 s after the epoch, and a frame's first is less than one before the frame.
  const std::int64_t next_sample =
      (tone != nullptr ? label.first_sample : first_sample(show.rate, playout.frame)) + 1;
  const ShowTime captured = Rate{kSampleRate}.capture(next_sample) - 1ns;
  return Evidence{tone != nullptr ? names_.at(label.source) : std::string(kNoSound),
                  std::to_string(show.rate.frame_at(captured)),
                  std::to_string(Rate{kSampleRate}.capture(next_sample - 1).time_since_epoch().count()),
                  is_intact && !playout.repeat};
}

}  // namespace framelock::drill
