// An output has levels, as any router's does, and each level shows one source. A command names the levels
// that it changes, and no others. Its picture layers come first, and then its sound levels.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "wire/id.h"

namespace framelock {

/// An output's levels are numbered from 0.
using Level = std::uint8_t;

/// A source for each of an output's levels, in their order. A command's may stop short of the sound levels.
using Sources = std::vector<Id>;

/// By output.
using Changes = std::map<Id, Sources>;

inline constexpr std::size_t kMaxSalvoOutputs = 64;

/// Stands in Sources for a level that is not named.
inline constexpr Id kNotNamed{};

/// On a sound level that is not broken away. The show file says what it then carries.
inline constexpr Id kFollow = kReservedId;

inline bool is_named(const Sources& sources, std::size_t level) {
  return level < sources.size() && sources[level] != kNotNamed;
}

/// The cameras and sounds that are named, in the order of their levels.
inline std::vector<Id> named_sources(Sources sources) {
  std::erase(sources, kNotNamed);
  std::erase(sources, kFollow);
  return sources;
}

/// `source` for one of `levels` levels, and nothing for the others.
inline Sources only(std::size_t level, Id source, std::size_t levels) {
  Sources sources(levels, kNotNamed);
  sources.at(level) = source;
  return sources;
}

}  // namespace framelock
