// The ffmpeg command that decodes MPEG-TS, and makes of it a camera's format at the show's rate.
#pragma once

#include <optional>
#include <vector>

#include "show/sound_format.h"
#include "show/video_format.h"
#include "wire/address.h"

namespace framelock::srt_in {

/// What the gateway expects, and where.
struct Target {
  Rate rate;
  VideoFormat picture;
  Address picture_to;
  double mbps = 0;
  std::optional<SoundFormat> sound;
  Address sound_to;
};

/// `codecs` is what `ffmpeg -codecs` prints. Throws an InputError that says what to install.
void check_codecs(const Target& target, const std::string& codecs);

/// It writes AVI, whose picture and sound begin at one instant and have no gap.
std::vector<std::string> conform_command(const Target& target);

}  // namespace framelock::srt_in
