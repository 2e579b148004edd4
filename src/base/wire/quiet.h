// A control packet with no news is **quiet**: it brings no turn, and is read at the start of the next. The
// kernel notes when it arrived, so no measurement or deadline sees the wait.
#pragma once

#include "wire/port.h"

namespace framelock {

/// The top bit of the packet's counter, which is authenticated.
inline constexpr std::uint64_t kQuietBit = std::uint64_t{1} << 63;
inline constexpr std::size_t kQuietByteAt = 20;
inline constexpr std::uint8_t kQuietMask = kQuietBit >> 56;

inline bool is_quiet(Bytes control_packet) {
  return control_packet.size() > kQuietByteAt && control_packet[0] == kWireVersion &&
         (control_packet[kQuietByteAt] & kQuietMask) != 0;
}

}  // namespace framelock
