// The start of a JPEG file, up to its scan, which RFC 2435 leaves out and the far end must put back.
#pragma once

#include <array>
#include <optional>

#include "wire/bytes.h"

namespace framelock::rtp {

/// For luma and then chroma, 8 bits each, in zigzag order.
using QuantizationTables = std::array<std::uint8_t, 128>;

/// The tables that a Q of 1 to 99 stands for (RFC 2435, section 4.2).
QuantizationTables standard_quantization(int quality);

/// Baseline, three components, with the standard Huffman tables. It is always written in one layout.
struct JpegHeader {
  int width = 0;
  int height = 0;
  bool halves_chroma_rows = false;  ///< 4:2:0, as against 4:2:2.
  std::uint16_t restart_interval = 0;
  QuantizationTables tables{};

  static std::size_t size();
  /// Replaces `file`.
  void write(Buffer& file) const;
  /// Empty unless the file begins as `write` would have it.
  static std::optional<JpegHeader> read(Bytes file);
};

}  // namespace framelock::rtp
