// The ffmpeg commands that decode a track of MPEG-TS, and make of it a camera's format at the show's rate.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "show/sound_format.h"
#include "show/video_format.h"
#include "wire/address.h"
#include "wire/bytes.h"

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

/// What ffmpeg must be told of a picture.
struct Unstated {
  bool is_bt709 = false;
  bool is_fields = false;  ///< Top ones must have odd timestamps, and bottom ones even.

  bool operator==(const Unstated&) const = default;
};

std::vector<std::string> picture_command(const Target& target, Unstated unstated);
std::vector<std::string> sound_command(const Target& target);

/// The next bytes of a track.
struct Portion {
  std::vector<std::string> command;  ///< Of a new ffmpeg, if they need one.
  Buffer bytes;
};

/// Is given a picture and its time in frames, or samples and their time in samples.
using DecodedSink = std::function<void(std::int64_t time, Bytes)>;
/// Takes either command's output so far, and returns how much of it it has used up.
std::size_t read_decoded(Bytes output, const DecodedSink& sink);

}  // namespace framelock::srt_in
