#pragma once

#include <boost/container/flat_map.hpp>

#include "media/packet_run.h"
#include "wire/keyring.h"

namespace framelock {

/// Authenticates and decrypts packets for one thread. It remembers only keys that have opened a packet.
class Decryptor {
 public:
  explicit Decryptor(const Keyring& keyring) : keyring_(keyring) {}
  Decryptor(const Decryptor&) = delete;
  Decryptor& operator=(const Decryptor&) = delete;

  /// Writes the payload to `plain`, where it is junk unless this returns true.
  [[nodiscard]] bool decrypt(const PacketRun& run, std::size_t at, std::uint8_t* plain);
  [[nodiscard]] bool decrypt(const Packet& packet, std::uint8_t* plain) {
    return decrypt(PacketRun(packet), 0, plain);
  }

  bool is_authentic(const Packet& packet) {
    scratch_.resize(std::max(scratch_.size(), packet.bytes.size()));
    return decrypt(packet, scratch_.data());
  }
  /// Whether its header is, apart from counter and index. That costs nothing if one of its packets has just
  /// been decrypted.
  bool is_authentic(const PacketRun& run);

  /// Whether it names a session that has been authenticated. Nobody off the path can guess one.
  bool knows(const PacketHeader& header) const { return find(header) != nullptr; }

 private:
  /// Room for each of a sender's workers, under two keys, before and after a restart.
  static constexpr std::size_t kSessionsPerSender = 4 * std::size_t{kMaxWorkers};

  struct Key {
    Session session;
    KeyId id;
    SessionCipher cipher;
  };
  KeyId key_for(const PacketHeader& header) const;
  const Key* find(const PacketHeader& header) const;

  Keyring keyring_;
  Buffer scratch_;
  boost::container::flat_map<Id, std::vector<Key>> keys_;  ///< By sender, newest last.
  /// Of the last packet that was authentic. The key is null before the first.
  PacketHeader last_header_;
  const Key* last_key_ = nullptr;
};

}  // namespace framelock
