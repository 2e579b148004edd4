#include "wire/keys.h"

#include <openssl/hmac.h>

#include <algorithm>

#include "wire/packed.h"

namespace framelock {
namespace {

struct Purpose {
  enum class Use : std::uint8_t { kEdgeSecret, kPacketKey } use;
  Id subject{};
  Id recipient{};
  Session session = 0;
};

/// Secrets are uniformly random, so one HMAC is all of HKDF that is needed (RFC 5869, section 3.3).
Secret expand(const Secret& secret, const Purpose& purpose) {
  const Buffer info = pack(purpose);
  Secret derived;
  HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), info.data(), info.size(), derived.data(),
       nullptr);
  return derived;
}

}  // namespace

std::optional<Bundle> Bundle::derive(KeyId other) const {
  if (other == key) return *this;
  if (key != kRootKey) return std::nullopt;
  const Purpose purpose{Purpose::Use::kEdgeSecret, static_cast<Id>(other)};
  return Bundle{other, expand(secret, purpose), spare ? std::optional(expand(*spare, purpose)) : std::nullopt,
                spare_is_next};
}

std::optional<Cipher> Bundle::cipher(KeyId under, Id sender, Id recipient, Session session) const {
  const auto shared = derive(under);
  if (!shared) return std::nullopt;
  const Secret derived = expand(shared->secret, {Purpose::Use::kPacketKey, sender, recipient, session});
  Cipher::Key bytes{};
  std::copy_n(derived.begin(), bytes.size(), bytes.begin());
  // Control packets are small, and then GCM is the quicker on any processor.
  return Cipher(bytes, recipient == Id{} ? static_cast<Cipher::Mode>(session & 1) : Cipher::Mode::kGcm);
}

}  // namespace framelock
