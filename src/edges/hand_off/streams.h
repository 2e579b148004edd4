// What a hand-off takes in, as the SDP file that its receiver wrote describes it.
#pragma once

#include <string>
#include <vector>

#include "show/sound_format.h"
#include "show/video_format.h"
#include "wire/address.h"

namespace framelock::hand_off {

struct Streams {
  struct Layer {
    VideoFormat format;
    std::vector<Address> legs;  ///< One, or one for each twin.

    bool operator==(const Layer&) const = default;
  };
  struct Sound {
    SoundFormat format;
    bool is_5_1 = false;
    std::vector<Address> legs;

    bool operator==(const Sound&) const = default;
  };

  Rate rate;
  std::vector<Layer> layers;
  std::vector<Sound> sounds;

  bool is_jpeg_xs() const { return !layers.empty() && layers.front().format.encoding == Encoding::kJpegXs; }
  bool operator==(const Streams&) const = default;
};

/// Of twins' legs it keeps those that come to `listen` or to a group. It leaves out ancillary data. Throws
/// InputError.
Streams read_streams(const std::string& sdp, const Address& listen);

}  // namespace framelock::hand_off
