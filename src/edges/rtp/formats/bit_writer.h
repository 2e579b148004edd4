#pragma once

#include "wire/bytes.h"

namespace framelock::rtp {

constexpr int divide_up(int whole, int part) { return (whole + part - 1) / part; }

/// Writes the highest bit first. The last byte is filled with zeros.
struct BitWriter {
  Buffer bytes;
  unsigned spare = 0;

  void put(std::uint32_t value, int count) {
    while (count-- > 0) {
      if (spare == 0) bytes.push_back(0);
      spare = (spare + 7) % 8;
      bytes.back() |= (value >> count & 1) << spare;
    }
  }
};

}  // namespace framelock::rtp
