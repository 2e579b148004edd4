#include "media/encryptor.h"

#include <cstring>
#include <utility>

#include "time/invariant.h"

namespace framelock {

void Encryptor::begin(const PacketHeader& header, ShowTime now, KeyId recipient) {
  key_ = key_of(header.kind, self_, recipient);
  cipher_ = lookup(ciphers_, key_);
  if (cipher_ == nullptr)
    cipher_ = &ciphers_.emplace(key_, keyring_.cipher(key_, self_, Id{}, session_).value()).first->second;
  header_.sent_us = stamp_us(now);
  header_.dealt_to = header.dealt_to;
  go_on_with(header);
  if (room_ != nullptr) in_room_ = room_->room();
  used_ = 0;
}

void Encryptor::go_on_with(const PacketHeader& header) {
  const PacketHeader batch = std::exchange(header_, header);
  header_.sender = self_;
  header_.session = session_;
  header_.sent_us = batch.sent_us;
  header_.dealt_to = batch.dealt_to;
}

void Encryptor::add(std::uint32_t index, Bytes payload) {
  packet_bytes_ = payload.size() + kPacketOverhead;
  if (room_ == nullptr) bytes_.resize(std::max(bytes_.size(), used_ + packet_bytes_));
  const MutableBytes bytes = room_ != nullptr ? in_room_ : MutableBytes(bytes_);
  invariant(used_ + packet_bytes_ <= bytes.size(), "a batch fits its room");
  header_.index = index;
  header_.counter = ++counter_;
  std::uint8_t* packet = &bytes[used_];
  std::memcpy(packet, &header_, sizeof header_);
  cipher_->encrypt(counter_, {packet, sizeof header_}, payload, packet + sizeof header_);
  used_ += packet_bytes_;
  if (room_ != nullptr) room_->note_written(used_);
}

}  // namespace framelock
