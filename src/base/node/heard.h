// The sound that a receiver has handed on, for operators' meters and headphones.
#pragma once

#include <map>
#include <set>

#include "time/rate.h"
#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

/// A peak this far below full scale, or further, is silence. The dither of an idle 16-bit source is at 90.
inline constexpr std::uint8_t kSilenceDb = 80;
/// For one desk. Each is 1.5 Mbit/s through two control threads.
inline constexpr std::size_t kMaxTaps = 32;

/// A pair of channels of one of an output's sound levels. A last channel that has no partner is both of them.
struct Tap {
  Id flow{};
  std::uint8_t channel = 0;  ///< The first of the two, from 0.

  auto operator<=>(const Tap&) const = default;
};

/// Topic::kSoundRequest. It replaces the desk's last, and lapses unless it is repeated.
struct SoundRequest {
  std::set<Id> metered;  ///< Sound levels' flows.
  std::set<Tap> taps;

  bool empty() const { return metered.empty() && taps.empty(); }
};
inline constexpr Duration kSoundRequestLife = 1s;

/// One frame of a tap, as L16/48000/2.
struct Tapped {
  Tap tap;
  FrameNumber frame = 0;
  Buffer samples;
};

/// Topic::kSound: what has been handed on since the last.
struct SoundReport {
  /// By flow: each channel's peak, in whole dB below full scale, up to kSilenceDb.
  std::map<Id, std::vector<std::uint8_t>> peaks;
  std::vector<Tapped> tapped;
};

}  // namespace framelock
