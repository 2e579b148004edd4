#include "media/encryptor.h"

#include <cstring>
#include <utility>

namespace framelock {

void Encryptor::begin(const PacketHeader& header, ShowTime now, KeyId recipient) {
  key_ = key_of(header.kind, own_key(), recipient);
  cipher_ = lookup(ciphers_, key_);
  if (cipher_ == nullptr)
    cipher_ = &ciphers_.emplace(key_, keyring_.cipher(key_, self_, Id{}, session_).value()).first->second;
  header_.sent_us = stamp_us(now);
  go_on_with(header);
  used_ = 0;
}

void Encryptor::go_on_with(const PacketHeader& header) {
  const std::uint32_t sent_us = std::exchange(header_, header).sent_us;
  body_key_.reset();
  header_.sender = self_;
  header_.session = session_;
  header_.sent_us = sent_us;
}

void Encryptor::add(std::uint32_t index, Bytes payload) {
  if (!body_key_ || ++body_key_->nonce > 0xff) {
    std::array<std::uint8_t, kSealBytes> drawn{};
    key_source_.encrypt(++keys_drawn_, {}, Cipher::Key{}, drawn.data());
    std::memcpy(body_key_.emplace().key.data(), drawn.data(), sizeof(Cipher::Key));
  }
  apply_ctr(body_key_->key, body_key_->nonce, payload, room_for(payload.size()));
  seal(index, *body_key_);
}

void Encryptor::add(std::uint32_t index, const std::uint8_t* symbol, std::size_t payload_bytes,
                    std::size_t symbol_bytes) {
  if (is_sealed(symbol)) {
    if (const BodyKey key = key_behind(symbol, symbol_bytes); key.bytes == payload_bytes) {
      std::memcpy(room_for(payload_bytes), toggle_mark(symbol), payload_bytes);
      return seal(index, key);
    }
    open_symbols({&symbol, 1}, symbol_bytes);
  }
  add(index, {symbol, payload_bytes});
}

std::uint8_t* Encryptor::room_for(std::size_t payload_bytes) {
  packet_bytes_ = payload_bytes + kPacketOverhead;
  bytes_.resize(std::max(bytes_.size(), used_ + packet_bytes_));
  return &bytes_[used_ + sizeof header_];
}

void Encryptor::seal(std::uint32_t index, const BodyKey& key) {
  header_.index = index;
  header_.counter = ++counter_;
  header_.body_nonce = key.nonce;
  std::uint8_t* packet = &bytes_[used_];
  std::memcpy(packet, &header_, sizeof header_);
  cipher_->encrypt(counter_, {packet, packet_bytes_ - kSealBytes}, key.key,
                   packet + packet_bytes_ - kSealBytes);
  used_ += packet_bytes_;
}

}  // namespace framelock
