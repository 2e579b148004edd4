// The limits of JPEG XS in a transport stream, which `check` and the sidecars share.
#pragma once

#include <fmt/core.h>

#include <optional>

#include "show/sound_format.h"

namespace framelock {

/// ST 302 holds no more, so a larger level is several tracks.
inline constexpr int kSt302Channels = 8;

/// Each of `levels` has a `format`.
std::optional<std::string> why_sound_cannot_go_untouched(Rate rate, const auto& levels) {
  // What one section of a program map can list, beside four layers.
  constexpr int kMostTracks = 64;
  // A slower frame's eight channels are more than a PES packet can state the length of.
  constexpr int kLeastFrames = 23;
  int tracks = 0;
  for (const auto& level : levels) tracks += (level.format.channels + kSt302Channels - 1) / kSt302Channels;
  if (tracks > kMostTracks)
    return fmt::format("its sound needs {} tracks, and {} is the most", tracks, kMostTracks);
  if (tracks > 0 && rate.per_second() < kLeastFrames)
    return fmt::format("JPEG XS goes with sound only at {} frames a second or more", kLeastFrames);
  return std::nullopt;
}

inline constexpr std::string_view kRgbOnlyUntouched =
    "ffmpeg takes all JPEG XS for YCbCr, so RGB can go only untouched";

}  // namespace framelock
