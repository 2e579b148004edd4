// Ed25519 signatures (RFC 8032).
#pragma once

#include <array>

#include "wire/bytes.h"

namespace framelock {

using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

/// Any 32 random bytes are one.
struct SigningKey {
  std::array<std::uint8_t, 32> seed{};

  PublicKey public_key() const;
  Signature sign(Bytes message) const;
};

bool is_signed_by(const PublicKey& key, Bytes message, const Signature& signature);

}  // namespace framelock
