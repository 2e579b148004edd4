#include "wire/keyring.h"

#include <utility>

namespace framelock {

Keyring::Keyring(const Bundle& bundle) : key_(bundle.key) { replace(bundle); }

Bundle Keyring::bundle() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->bundle;
}

void Keyring::replace(const Bundle& bundle) {
  const std::scoped_lock lock(shared_->mutex);
  // Most reloads bring the same bundle, and a new version has every media thread derive its keys again.
  if (std::exchange(shared_->bundle, bundle) != bundle) ++shared_->version;
}

std::optional<SessionCipher> Keyring::cipher(KeyId under, Id sender, Id recipient, Session session) const {
  if (!gives(key_, under)) return std::nullopt;
  return SessionCipher(*this, under, sender, recipient, session);
}

SessionCipher::SessionCipher(Keyring keyring, KeyId under, Id sender, Id recipient, Session session)
    : keyring_(std::move(keyring)),
      under_(under),
      sender_(sender),
      recipient_(recipient),
      session_(session),
      keys_(derive()) {}

SessionCipher::Keys SessionCipher::derive() const {
  const std::uint32_t version = keyring_.shared_->version;
  const Bundle bundle = keyring_.bundle();
  const auto under = [&](const Bundle& held) { return held.cipher(under_, sender_, recipient_, session_); };
  return {version, under(bundle).value(), bundle.spare ? under(bundle.of_spare()) : std::nullopt};
}

bool SessionCipher::decrypt(std::uint64_t counter, Bytes header, Bytes encrypted, std::uint8_t* plain) const {
  Keys& now = keys();
  const auto opens = [&](bool by_spare) {
    return (by_spare ? *now.spare : now.own).decrypt(counter, header, encrypted, plain);
  };
  if (opens(now.spare_first)) return true;
  if (!now.spare || !opens(!now.spare_first)) return false;
  now.spare_first = !now.spare_first;
  return true;
}

}  // namespace framelock
