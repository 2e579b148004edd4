// JPEG XS and its sound in a transport stream, untouched, as VSF TR-07 combines them: each layer by annex W
// of ITU-T H.222.0, and each level by SMPTE ST 302.
#pragma once

#include "hand_off/streams.h"
#include "hand_off/transport_stream.h"

namespace framelock::hand_off {

class Tr07Muxer {
 public:
  /// Throws InputError if the streams cannot go so.
  static void check(const Streams& streams);

  explicit Tr07Muxer(Streams streams) : streams_(std::move(streams)), described_(streams_.layers.size()) {}

  Buffer write(const Frame& frame);

 private:
  /// The program map tells of a layer's largest picture so far, so that a cut to a still does not change it.
  struct Described {
    std::size_t bytes = 0;
    Buffer descriptor;
  };

  TransportStream::Track picture_track(std::size_t layer, const Frame& frame);

  Streams streams_;
  std::vector<Described> described_;
  TransportStream stream_;
};

}  // namespace framelock::hand_off
