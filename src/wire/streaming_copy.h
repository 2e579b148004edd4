#pragma once

#include <immintrin.h>

#include <algorithm>
#include <cstring>

#include "wire/bytes.h"

namespace framelock {

inline constexpr std::size_t kStreamedLine = 64;

[[gnu::target("avx")]] inline void stream_wide(Bytes lines, std::uint8_t* to) {
  for (std::size_t at = 0; at < lines.size(); at += sizeof(__m256i))
    _mm256_stream_si256(reinterpret_cast<__m256i*>(to + at),
                        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&lines[at])));
}

inline void stream_lines(Bytes lines, std::uint8_t* to) {
  if (__builtin_cpu_supports("avx")) return stream_wide(lines, to);
  for (std::size_t at = 0; at < lines.size(); at += sizeof(__m128i))
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&lines[at])));
}

/// Copies to memory that is not in cache and will not be read soon. An ordinary store would first fetch each
/// line, and push something useful out. `to` starts a cache line, and the last line is filled with zeros.
/// Another processor or a card sees the bytes only after `finish_streaming`.
inline void streaming_copy(Bytes from, std::uint8_t* to) {
  const std::size_t whole = from.size() / kStreamedLine * kStreamedLine;
  stream_lines(from.first(whole), to);
  if (whole == from.size()) return;
  std::uint8_t last[kStreamedLine]{};
  std::memcpy(last, &from[whole], from.size() - whole);
  stream_lines(last, to + whole);
}

/// The same, of the first `bytes` of a batch. It is quicker, since what follows them fills the last line.
inline void stream_front(Bytes batch, std::size_t bytes, std::uint8_t* to) {
  streaming_copy(
      batch.first(std::min(batch.size(), (bytes + kStreamedLine - 1) / kStreamedLine * kStreamedLine)), to);
}

inline void finish_streaming() { _mm_sfence(); }

}  // namespace framelock
