// A running node's bundle, which can be replaced while its threads encrypt.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "wire/keys.h"

namespace framelock {

class SessionCipher;

/// Copies share the one bundle. Any thread may use them.
class Keyring {
 public:
  Keyring(const Bundle& bundle);  // NOLINT(google-explicit-constructor): most holders never replace it.

  KeyId key() const { return key_; }
  Bundle bundle() const;
  /// It must be for the same key. Sessions and counters go on, so no peer sees a restart.
  void replace(const Bundle& bundle);
  /// As Bundle::cipher.
  std::optional<SessionCipher> cipher(KeyId under, Id sender, Id recipient, Session session) const;

 private:
  friend SessionCipher;
  struct Shared {
    /// Not an atomic shared_ptr: that spins, so a media thread could starve the thread that it waits for.
    std::mutex mutex;
    Bundle bundle;
    std::atomic<std::uint32_t> version;  ///< Cheaper to read than the bundle.
  };

  KeyId key_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

/// A Cipher that follows its keyring. It encrypts under the bundle's secret, and decrypts under its spare
/// too. It is for one thread.
class SessionCipher {
 public:
  void encrypt(std::uint64_t counter, Bytes header, Bytes plain, std::uint8_t* encrypted) const {
    keys().own.encrypt(counter, header, plain, encrypted);
  }
  /// `plain` must lie apart from `encrypted`, which may be read twice.
  [[nodiscard]] bool decrypt(std::uint64_t counter, Bytes header, Bytes encrypted, std::uint8_t* plain) const;

 private:
  friend Keyring;
  struct Keys {
    std::uint32_t version = 0;
    Cipher own;
    std::optional<Cipher> spare;
    bool spare_first = false;  ///< The sender's last packet was under it.
  };

  SessionCipher(Keyring keyring, KeyId under, Id sender, Id recipient, Session session);
  Keys derive() const;
  Keys& keys() const {
    if (keys_.version != keyring_.shared_->version.load(std::memory_order_acquire)) keys_ = derive();
    return keys_;
  }

  Keyring keyring_;
  KeyId under_;
  Id sender_;
  Id recipient_;
  Session session_;
  mutable Keys keys_;
};

}  // namespace framelock
