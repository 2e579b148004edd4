#pragma once

#include <boost/container/flat_map.hpp>

#include "media/packet.h"
#include "wire/batch_room.h"
#include "wire/keyring.h"

namespace framelock {

/// Builds batches of packets for one thread, under a session of its own.
class Encryptor {
 public:
  /// With no `room`, it builds them in memory of its own.
  Encryptor(const Keyring& keyring, Id self, Session session, BatchRoom* room = nullptr)
      : keyring_(keyring), self_(self), session_(session), room_(room) {}

  /// Starts a batch whose packets have this header, but for their index. It needs its recipient's key, unless
  /// that is a router.
  void begin(const PacketHeader& header, ShowTime now, KeyId recipient = kRootKey);
  /// The packets that are added from now on have this header, which must be of the same kind.
  void go_on_with(const PacketHeader& header);
  /// Whether that node can read the batch too.
  bool suits(KeyId recipient) const { return key_of(header_.kind, self_, recipient) == key_; }
  /// All of a batch's payloads are one size.
  void add(std::uint32_t index, Bytes payload);
  /// It may be sent to every node that it suits, until the next `begin`.
  Batch batch(Path path, const Address& to) const {
    return {path, to, (room_ != nullptr ? Bytes(in_room_) : Bytes(bytes_)).first(used_), packet_bytes_};
  }

  const PacketHeader& header() const { return header_; }

  static std::size_t batch_packets(std::size_t payload_bytes) {
    return std::min(kMaxBatchPackets, kMaxBatchBytes / (payload_bytes + kPacketOverhead));
  }

 private:
  Keyring keyring_;
  Id self_;
  Session session_;
  BatchRoom* room_;
  std::uint64_t counter_ = 0;
  boost::container::flat_map<KeyId, SessionCipher> ciphers_;

  PacketHeader header_;
  KeyId key_{};
  const SessionCipher* cipher_ = nullptr;
  MutableBytes in_room_;
  Buffer bytes_;
  std::size_t used_ = 0;
  std::size_t packet_bytes_ = 0;
};

}  // namespace framelock
