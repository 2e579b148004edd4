// RTCP's sender report (RFC 3550, section 6.4.1). ffmpeg and GStreamer line streams up by nothing else.
#pragma once

#include <string_view>

#include "time/time.h"
#include "wire/port.h"

namespace framelock::rtp {

class SenderReport {
 public:
  /// For each batch of one stream's packets.
  void count(const Batch& batch);
  /// Says which timestamp that instant has. Streams that belong together have one `name`. Empty until there
  /// has been a packet.
  Buffer write(ShowTime instant, std::int64_t clock_rate, std::string_view name) const;

 private:
  std::uint32_t ssrc_ = 0;
  std::uint64_t packets_ = 0;
  std::uint64_t payload_bytes_ = 0;
};

}  // namespace framelock::rtp
