#pragma once

#include <emmintrin.h>

#include <cstring>

#include "wire/bytes.h"

namespace framelock {

/// Copies to memory that is not in cache and will not be read soon. An ordinary store would first fetch each
/// line, and push something useful out. `to` starts a cache line, and the last line is filled with zeros.
/// Another processor or a card sees the bytes only after `finish_streaming`.
inline void streaming_copy(Bytes from, std::uint8_t* to) {
  constexpr std::size_t kLine = 64;
  const auto copy_line = [&](const std::uint8_t* line) {
    for (std::size_t at = 0; at < kLine; at += sizeof(__m128i), to += sizeof(__m128i))
      _mm_stream_si128(reinterpret_cast<__m128i*>(to),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(line + at)));
  };
  for (; from.size() >= kLine; from = from.subspan(kLine)) copy_line(from.data());
  if (from.empty()) return;
  std::uint8_t last[kLine]{};
  std::memcpy(last, from.data(), from.size());
  copy_line(last);
}

inline void finish_streaming() { _mm_sfence(); }

}  // namespace framelock
