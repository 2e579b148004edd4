// A symbol is encrypted once, by its maker, with AES-CTR. Each hop's seal carries the key.
#pragma once

#include <cstring>
#include <span>

#include "wire/cipher.h"

namespace framelock {

/// What lies behind a symbol that a router keeps as it came.
struct BodyKey {
  Cipher::Key key{};
  std::uint16_t nonce = 0;
  std::uint16_t bytes = 0;  ///< That are encrypted. The rest of the symbol stands for zeros.
};

/// A pointer to such a symbol is marked by its top bit, so that to read it as a plain one faults.
inline constexpr std::uintptr_t kSealedMark = std::uintptr_t{1} << 63;
inline bool is_sealed(const std::uint8_t* symbol) {
  return (reinterpret_cast<std::uintptr_t>(symbol) & kSealedMark) != 0;
}
inline const std::uint8_t* toggle_mark(const std::uint8_t* symbol) {
  return reinterpret_cast<const std::uint8_t*>(reinterpret_cast<std::uintptr_t>(symbol) ^ kSealedMark);
}
inline BodyKey key_behind(const std::uint8_t* sealed, std::size_t symbol_bytes) {
  BodyKey key;
  std::memcpy(&key, toggle_mark(sealed) + symbol_bytes, sizeof key);
  return key;
}

/// Copies it past the cache, so fence before another thread reads it. Returns the marked pointer.
const std::uint8_t* keep_sealed(std::uint8_t* room, std::size_t symbol_bytes, const std::uint8_t* body,
                                const BodyKey& key);
/// Replaces the sealed ones with plain copies, which last until this thread's next call.
void open_symbols(std::span<const std::uint8_t*> symbols, std::size_t symbol_bytes);

}  // namespace framelock
