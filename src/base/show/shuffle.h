// A shuffle stands on a sound level as a sound does. It has no flow: a receiver picks its channels from the
// sounds that it names.
#pragma once

#include <string>
#include <vector>

#include "show/sound_format.h"
#include "wire/id.h"

namespace framelock {

struct ChannelPick {
  Id sound{};       ///< None for silence, and kFollow for the level's own sound.
  int channel = 0;  ///< From 0.

  bool operator==(const ChannelPick&) const = default;
};

/// Whether a channel of `other` can go into `format` with no bit lost.
inline bool holds_words_of(const SoundFormat& format, const SoundFormat& other) {
  return format.is_pcm() && other.word_bytes() <= format.word_bytes();
}

struct Shuffle {
  Id id{};
  std::string name;  ///< "world/french", or "world/out1/sound1/channels" for a level's own.
  Id production{};
  bool is_of_a_level = false;
  std::vector<ChannelPick> channels;
};

}  // namespace framelock
