#include "wire/keys.h"

#include <openssl/hmac.h>

#include <algorithm>

#include "wire/packed.h"

namespace framelock {
namespace {

struct Purpose {
  enum class Use : std::uint8_t { kEdgeSecret, kPacketKey, kPairSeed } use;
  Id subject{};
  Id recipient{};
  Session session = 0;
};

/// Secrets are uniformly random, so one HMAC is all of HKDF that is needed (RFC 5869, section 3.3).
Secret expand(Bytes secret, const Purpose& purpose) {
  const Buffer info = pack(purpose);
  Secret derived;
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), info.data(), info.size(),
           derived.data(), nullptr) == nullptr)
    throw std::runtime_error("OpenSSL cannot derive a key with HMAC-SHA256");
  return derived;
}

/// The two keys that `key_between` was given, the lower first.
std::pair<KeyId, KeyId> ends_of(KeyId key) {
  const auto both = static_cast<std::uint64_t>(key);
  return {KeyId{both >> 32}, KeyId{both & UINT32_MAX}};
}

/// The bundle must give that key.
Secret expand_key(const Bundle& bundle, KeyId key, const Purpose& purpose) {
  const auto [one, other] = ends_of(key);
  if (one == kRootKey) return expand(bundle.derive(other).value().secret, purpose);
  const PairShare share = bundle.key == kRootKey ? bundle.issue(one).shares.at(0) : bundle.shares.at(0);
  return expand(pair_secret(share, static_cast<std::uint32_t>(bundle.key == other ? one : other)), purpose);
}

}  // namespace

bool gives(KeyId own, KeyId wanted) {
  const auto [one, other] = ends_of(wanted);
  return own == kRootKey || own == one || own == other;
}

std::optional<Bundle> Bundle::derive(KeyId other) const {
  if (other == key) return Bundle{key, secret, spare, spare_is_next};
  if (key != kRootKey) return std::nullopt;
  const Purpose purpose{Purpose::Use::kEdgeSecret, static_cast<Id>(other)};
  return Bundle{other, expand(secret, purpose), spare ? std::optional(expand(*spare, purpose)) : std::nullopt,
                spare_is_next};
}

Bundle Bundle::issue(KeyId other) const {
  Bundle issued = derive(other).value();
  if (other == kRootKey) return issued;
  const auto add_share = [&](const Secret& root) {
    issued.shares.push_back(
        pair_share(expand(root, {Purpose::Use::kPairSeed}), static_cast<std::uint32_t>(other)));
  };
  add_share(secret);
  if (spare) add_share(*spare);
  return issued;
}

Bundle Bundle::of_spare() const {
  Bundle alone{key, spare.value()};
  if (!shares.empty()) alone.shares = {shares.back()};
  return alone;
}

std::optional<Cipher> Bundle::cipher(KeyId under, Id sender, Id recipient, Session session) const {
  if (!gives(key, under)) return std::nullopt;
  const Secret derived = expand_key(*this, under, {Purpose::Use::kPacketKey, sender, recipient, session});
  Cipher::Key bytes{};
  std::copy_n(derived.begin(), bytes.size(), bytes.begin());
  // Control packets are small, and then GCM is the quicker on any processor.
  return Cipher(bytes, recipient == Id{} ? static_cast<Cipher::Mode>(session & 1) : Cipher::Mode::kGcm);
}

}  // namespace framelock
