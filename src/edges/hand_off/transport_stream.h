// An MPEG transport stream (ITU-T H.222.0) of one program, made a period at a time.
#pragma once

#include <optional>

#include "hand_off/frame.h"
#include "sidecar/mpeg_ts.h"

namespace framelock::hand_off {

/// Flags each step of a stream's clock that is back, or over 100 ms (ETSI TR 101 290, 2.3b).
class LeapMarker {
 public:
  void mark(MutableBytes packets);

 private:
  std::optional<std::int64_t> last_;
};

class TransportStream {
 public:
  static constexpr std::size_t kPacketBytes = sidecar::mpeg_ts::kPacketBytes;
  /// As many as a datagram holds.
  static constexpr std::size_t kPacketsTogether = 7;

  /// One elementary stream's part of a period.
  struct Track {
    std::uint8_t type = 0;
    Buffer descriptors;
    Buffer unit;                ///< It makes one PES packet.
    bool states_length = true;  ///< A picture's PES packet does not.
    Ticks after = 0;            ///< From the period's start to the unit's.
  };

  /// Each period has as many packets as the largest so far, with every track spread evenly among them. The
  /// clock has a PID of its own. Tracks must come in the same order each time.
  Buffer write(Ticks start, Ticks period, std::span<const Track> tracks);

 private:
  Buffer program_map(std::span<const Track> tracks);

  sidecar::mpeg_ts::PacketWriter writer_;
  LeapMarker leaps_;
  Buffer listed_;  ///< The tracks, as the last program map had them.
  int version_ = -1;
  std::size_t packets_ = 0;  ///< In a period.
};

}  // namespace framelock::hand_off
