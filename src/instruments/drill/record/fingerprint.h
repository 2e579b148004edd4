#pragma once

#include <cstdint>

namespace framelock {

/// What a frame that is handed on puts on the wire. An ST 2022-7 device takes each packet from either leg, so
/// twins' must be equal.
struct Fingerprint {
  std::uint32_t age = 0;        ///< How many frames old the picture in a repeat is. Zero if there is none.
  std::uint32_t bytes = 0;      ///< A hash of the pictures, or of the samples. Only twins work it out.
  std::uint32_t numbering = 0;  ///< A hash of each layer's first sequence number, likewise.
};

}  // namespace framelock
