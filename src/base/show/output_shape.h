// All that a schedule knows of an output's settings.
#pragma once

#include <set>

#include "show/levels.h"

namespace framelock {

struct Output;

/// The schedule knows a sound level by its place. This tells whether a new file has the same level there.
struct LevelMark {
  std::uint32_t settings = 0;         ///< A hash.
  std::set<std::uint32_t> addresses;  ///< A hash of each that it is sent to.

  bool operator==(const LevelMark&) const = default;
};

struct OutputShape {
  std::vector<Id> initial;  ///< A camera for each layer.
  std::vector<LevelMark> sound;

  /// What its levels hold until the first switch.
  Sources initial_sources() const;

  bool operator==(const OutputShape&) const = default;
};

OutputShape shape_of(const Output& output);

/// Whether the sound level in that place has the same settings as before, and has neither given an address to
/// another level nor taken one. Otherwise a breakaway of it could be heard where it was not meant.
bool is_same_level(const std::vector<LevelMark>& before, const std::vector<LevelMark>& after,
                   std::size_t place);
bool loses_a_level(const std::vector<LevelMark>& before, const std::vector<LevelMark>& after);

}  // namespace framelock
