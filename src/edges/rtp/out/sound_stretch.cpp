#include "rtp/out/sound_stretch.h"

#include "media/essence.h"

namespace framelock::rtp {

Buffer stretch_sound(SoundFormat format, Bytes samples, std::size_t count) {
  Buffer stretched(count * format.sample_bytes());
  const auto had = static_cast<std::int64_t>(samples.size() / format.sample_bytes());
  const std::int64_t shift = static_cast<std::int64_t>(count) - had;
  // The fade lies where both have samples.
  const std::int64_t fade_from = std::max<std::int64_t>(shift, 0);
  const std::int64_t fade_length = std::min(had, had + shift) - fade_from - 1;
  if (!format.is_pcm() || fade_length <= 0) return stretched;

  for (std::int64_t sample = 0; sample < had + shift; ++sample) {
    const std::int64_t faded = std::clamp<std::int64_t>(sample - fade_from, 0, fade_length);
    for (int channel = 0; channel < format.channels; ++channel) {
      const auto word = [&](std::int64_t index) {
        return static_cast<std::size_t>(index * format.channels + channel);
      };
      const std::int64_t early = faded < fade_length ? read_word(format, samples, word(sample)) : 0;
      const std::int64_t late = faded > 0 ? read_word(format, samples, word(sample - shift)) : 0;
      write_word(format, stretched, word(sample),
                 static_cast<std::int32_t>(early + (late - early) * faded / fade_length));
    }
  }
  return stretched;
}

}  // namespace framelock::rtp
