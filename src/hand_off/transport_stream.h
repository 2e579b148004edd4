// An MPEG transport stream (ITU-T H.222.0) of one program, made a period at a time.
#pragma once

#include <map>

#include "hand_off/frame.h"

namespace framelock::hand_off {

class TransportStream {
 public:
  static constexpr std::size_t kPacketBytes = 188;
  /// As many as a datagram holds.
  static constexpr std::size_t kPacketsTogether = 7;

  /// One elementary stream's part of a period.
  struct Track {
    std::uint8_t type = 0;
    Buffer descriptors;
    Buffer unit;                ///< It makes one PES packet.
    bool states_length = true;  ///< A picture's PES packet does not.
  };

  /// Each period has as many packets as the largest so far, with every track spread evenly among them. The
  /// clock has a PID of its own. Tracks must come in the same order each time.
  Buffer write(Ticks start, Ticks period, std::span<const Track> tracks);

 private:
  Buffer program_map(std::span<const Track> tracks);
  void add_packet(Buffer& out, int pid, Bytes payload, bool is_start);

  std::map<int, std::uint8_t> continuity_;  ///< By PID.
  Buffer listed_;                           ///< The tracks, as the last program map had them.
  int version_ = -1;
  std::size_t packets_ = 0;  ///< In a period.
};

}  // namespace framelock::hand_off
