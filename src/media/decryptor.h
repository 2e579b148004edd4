#pragma once

#include <map>

#include "media/packet_run.h"
#include "wire/keyring.h"

namespace framelock {

/// Authenticates and decrypts packets for one thread. It remembers only keys that have opened a packet.
class Decryptor {
 public:
  explicit Decryptor(const Keyring& keyring) : keyring_(keyring) {}

  /// Learns which senders have a key that is not their own: the second of twin receivers has the first's.
  void set_show(const Show& show);

  /// Writes the payload to `plain`, where it is junk unless this returns true.
  [[nodiscard]] bool decrypt(const Packet& packet, std::uint8_t* plain);

  bool is_authentic(const Packet& packet) {
    scratch_.resize(packet.bytes.size());
    return decrypt(packet, scratch_.data());
  }

  /// Whether any of its packets is.
  bool is_authentic(const PacketRun& run) {
    for (std::size_t at = 0; at < run.size; ++at) {
      if (is_authentic(run[at])) return true;
    }
    return false;
  }

  /// Whether it names a session that has been authenticated. Nobody off the path can guess one.
  bool knows(const PacketHeader& header) { return find(header) != nullptr; }

 private:
  /// Room for each of a sender's workers, under two keys, before and after a restart.
  static constexpr std::size_t kSessionsPerSender = 4 * std::size_t{kMaxWorkers};

  struct Key {
    Session session;
    KeyId id;
    SessionCipher cipher;
  };
  KeyId key_for(const PacketHeader& header) const;
  Key* find(const PacketHeader& header);

  Keyring keyring_;
  std::map<Id, KeyId> shared_keys_;  ///< By sender.
  Buffer scratch_;
  std::map<Id, std::vector<Key>> keys_;  ///< By sender, newest last.
};

}  // namespace framelock
