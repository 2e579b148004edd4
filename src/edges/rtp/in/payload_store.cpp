#include "rtp/in/payload_store.h"

#include <immintrin.h>

#include <cstring>

namespace framelock::rtp {
namespace {

[[gnu::target("avx512f")]] void stream_whole_lines(std::uint8_t* to, const std::uint8_t* from,
                                                   std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += kCacheLine)
    _mm512_stream_si512(reinterpret_cast<__m512i*>(to + at), _mm512_loadu_si512(from + at));
}

/// `bytes` is a number of lines.
void stream_lines(std::uint8_t* to, const std::uint8_t* from, std::size_t bytes) {
  if (__builtin_cpu_supports("avx512f")) return stream_whole_lines(to, from, bytes);
  for (std::size_t at = 0; at < bytes; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
}

/// It fills its last line, since part of one would have to be read from memory first.
void copy_past_cache(std::uint8_t* to, Bytes from) {
  const std::size_t whole = from.size() / kCacheLine * kCacheLine;
  std::array<std::uint8_t, kCacheLine> last{};
  std::memcpy(last.data(), from.data() + whole, from.size() - whole);
  stream_lines(to, from.data(), whole);
  if (whole < from.size()) stream_lines(to + whole, last.data(), last.size());
}

}  // namespace

PayloadStore::PayloadStore(const std::shared_ptr<SymbolPool>& pool) {
  if (pool) pages_.emplace(pool);
}

std::optional<Bytes> PayloadStore::keep(Bytes payload) {
  if (payload.empty()) return payload;
  if (!pages_ || payload.size() > SymbolPool::kPageSymbols * pages_->symbol_bytes())
    return unpooled_.emplace_back(payload.begin(), payload.end());
  if (payload.size() > room_.size()) room_ = pages_->add_whole_page();
  if (room_.empty()) return std::nullopt;
  copy_past_cache(room_.data(), payload);
  return std::exchange(room_, room_.subspan(whole_lines(payload.size()))).first(payload.size());
}

void PayloadStore::flush() { _mm_sfence(); }

}  // namespace framelock::rtp
