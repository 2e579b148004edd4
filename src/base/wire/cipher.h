// Authenticated encryption with AES-128, in two modes. journal/passes-over-bytes.md says why there are two.
#pragma once

#include <array>
#include <memory>

#include "wire/bytes.h"

namespace framelock {

inline constexpr std::size_t kTagBytes = 16;

/// One key. One thread at a time may use it and its copies.
class Cipher {
 public:
  using Key = std::array<std::uint8_t, 16>;
  enum class Mode : std::uint8_t { kGcm, kOcb };

  explicit Cipher(const Key& key, Mode mode = Mode::kGcm);

  /// Writes `plain.size() + kTagBytes` bytes to `encrypted`. `header` is authenticated but not hidden.
  /// A counter must not be used twice.
  void encrypt(std::uint64_t counter, Bytes header, Bytes plain, std::uint8_t* encrypted) const;
  /// Writes `encrypted.size() - kTagBytes` bytes to `plain`. They are junk unless it returns true.
  [[nodiscard]] bool decrypt(std::uint64_t counter, Bytes header, Bytes encrypted, std::uint8_t* plain) const;

  class Engine;

 private:
  std::shared_ptr<Engine> engine_;
};

/// The mode in which this processor encrypts a full packet sooner.
Cipher::Mode quickest_mode();

/// Throws if this machine cannot encrypt packets in both modes.
void require_cipher();

}  // namespace framelock
