#include "media/body.h"

#include <immintrin.h>

#include <algorithm>

#include "media/pool.h"

namespace framelock {
namespace {

[[gnu::target("avx512f")]] void stream_lines(std::uint8_t* to, const std::uint8_t* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += kCacheLine)
    _mm512_stream_si512(reinterpret_cast<__m512i*>(to + at), _mm512_loadu_si512(from + at));
}
[[gnu::target("default")]] void stream_lines(std::uint8_t* to, const std::uint8_t* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += sizeof(__m128i))
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
}

}  // namespace

const std::uint8_t* keep_sealed(std::uint8_t* room, std::size_t symbol_bytes, const std::uint8_t* body,
                                const BodyKey& key) {
  if (key.bytes < symbol_bytes) {
    std::memcpy(room, body, key.bytes);
    std::memcpy(room + symbol_bytes, &key, sizeof key);
    return toggle_mark(room);
  }
  const std::size_t rest = symbol_bytes % kCacheLine;
  alignas(kCacheLine) std::array<std::uint8_t, 2 * kCacheLine> tail{};
  std::memcpy(tail.data(), body + symbol_bytes - rest, rest);
  std::memcpy(tail.data() + rest, &key, sizeof key);
  stream_lines(room + symbol_bytes - rest, tail.data(), rest + sizeof key);
  stream_lines(room, body, symbol_bytes - rest);
  return toggle_mark(room);
}

void open_symbols(std::span<const std::uint8_t*> symbols, std::size_t symbol_bytes) {
  thread_local Buffer scratch;
  const std::size_t stride = whole_lines(symbol_bytes);
  scratch.resize(std::max(scratch.size(), (std::ranges::count_if(symbols, is_sealed) + 1) * stride));
  std::uint8_t* plain = scratch.data() + -reinterpret_cast<std::uintptr_t>(scratch.data()) % kCacheLine;
  const std::uint8_t** fetched = nullptr;
  const auto open_fetched = [&] {
    if (fetched == nullptr) return;
    const BodyKey key = key_behind(*fetched, symbol_bytes);
    apply_ctr(key.key, key.nonce, {toggle_mark(*fetched), key.bytes}, plain);
    std::fill(plain + key.bytes, plain + symbol_bytes, 0);
    *fetched = std::exchange(plain, plain + stride);
  };
  for (const std::uint8_t*& symbol : symbols) {
    if (!is_sealed(symbol)) continue;
    prefetch({toggle_mark(symbol), symbol_bytes});
    open_fetched();
    fetched = &symbol;
  }
  open_fetched();
}

}  // namespace framelock
