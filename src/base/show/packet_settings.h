// The settings that decide the bytes of an output's RTP packets change on a frame, and each frame names the
// ones that it needs (docs/internals/catalogue.md).
#pragma once

#include <cstdint>

#include "wire/id.h"

namespace framelock {

struct Show;

/// A hash of those settings, for one of an output's flows. Addresses are no part of it, so it is the same at
/// every node. It is never 0.
std::uint32_t packet_settings_of(const Show& show, Id flow);

/// The same for one flow, where it is wanted for every frame.
class PacketSettingsCache {
 public:
  std::uint32_t of(const Show& show, Id flow);

 private:
  std::uint64_t file_ = 0;
  std::uint32_t settings_ = 0;
};

}  // namespace framelock
