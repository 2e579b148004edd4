#include "wire/keys.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "wire/codec.h"

namespace framelock {
namespace {

/// Picks the fastest code for this processor. Its direct GCM calls keep no state in it.
IMB_MGR* library() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    init_mb_mgr_auto(made, nullptr);
    if (imb_get_errno(made) != 0)
      throw std::runtime_error(
          "a node needs a processor with AES-NI and PCLMULQDQ, which a virtual machine may hide");
    return made;
  }();
  return manager;
}

struct Purpose {
  enum class Use : std::uint8_t { kEdgeSecret, kPacketKey } use;
  Id subject{};
  Id recipient{};
  Session session = 0;
};

/// Secrets are uniformly random, so one HMAC is all of HKDF that is needed (RFC 5869, section 3.3).
Secret expand(const Secret& secret, const Purpose& purpose) {
  const Buffer info = encode(purpose);
  Secret derived;
  HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), info.data(), info.size(), derived.data(),
       nullptr);
  return derived;
}

std::array<std::uint8_t, 16> nonce(std::uint64_t counter) {
  std::array<std::uint8_t, 16> bytes{};  // GCM uses the first twelve.
  std::memcpy(bytes.data(), &counter, sizeof counter);
  return bytes;
}

}  // namespace

struct Cipher::Expanded {
  alignas(64) gcm_key_data key;
};

void require_cipher() { library(); }

Cipher::Cipher(const std::array<std::uint8_t, 16>& key) {
  auto expanded = std::make_shared<Expanded>();
  IMB_AES128_GCM_PRE(library(), key.data(), &expanded->key);
  expanded_ = std::move(expanded);
}

void Cipher::encrypt(std::uint64_t counter, Bytes header, Bytes plain, std::uint8_t* encrypted) const {
  gcm_context_data context;
  IMB_AES128_GCM_ENC(library(), &expanded_->key, &context, encrypted, plain.data(), plain.size(),
                     nonce(counter).data(), header.data(), header.size(), encrypted + plain.size(),
                     kTagBytes);
}

bool Cipher::decrypt(std::uint64_t counter, Bytes header, Bytes encrypted, std::uint8_t* plain) const {
  if (encrypted.size() < kTagBytes) return false;
  const std::size_t size = encrypted.size() - kTagBytes;
  gcm_context_data context;
  std::array<std::uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC(library(), &expanded_->key, &context, plain, encrypted.data(), size,
                     nonce(counter).data(), header.data(), header.size(), tag.data(), tag.size());
  return CRYPTO_memcmp(tag.data(), encrypted.data() + size, tag.size()) == 0;
}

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
  std::array<std::uint8_t, 16> bytes{};
  std::copy_n(derived.begin(), bytes.size(), bytes.begin());
  return Cipher(bytes);
}

}  // namespace framelock
