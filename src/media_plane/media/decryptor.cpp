#include "media/decryptor.h"

namespace framelock {
namespace {

bool decrypt_with(const SessionCipher& cipher, Bytes packet, std::uint8_t* plain) {
  return cipher.decrypt(PacketHeader::at(packet.data()).counter, packet.first(sizeof(PacketHeader)),
                        packet.subspan(sizeof(PacketHeader)), plain);
}

}  // namespace

KeyId Decryptor::key_for(const PacketHeader& header) const {
  return key_of(header.kind, header.sender, keyring_.key());
}

const Decryptor::Key* Decryptor::find(const PacketHeader& header) const {
  if (last_key_ != nullptr && header.session == last_header_.session &&
      header.sender == last_header_.sender && header.kind == last_header_.kind)
    return last_key_;
  const auto* keys = lookup(keys_, header.sender);
  if (keys == nullptr) return nullptr;
  const KeyId id = key_for(header);
  const auto found = std::find_if(keys->rbegin(), keys->rend(), [&](const Key& key) {
    return key.session == header.session && key.id == id;
  });
  return found == keys->rend() ? nullptr : &*found;
}

bool Decryptor::decrypt(const PacketRun& run, std::size_t at, std::uint8_t* plain) {
  const PacketHeader& header = run.header;
  const Key* key = find(header);
  if (key != nullptr) {
    if (!decrypt_with(key->cipher, run.bytes_of(at), plain)) return false;
  } else {
    const KeyId id = key_for(header);
    const auto cipher = keyring_.cipher(id, header.sender, Id{}, header.session);
    if (!cipher || !decrypt_with(*cipher, run.bytes_of(at), plain)) return false;
    auto& keys = keys_[header.sender];
    if (keys.size() == kSessionsPerSender) keys.erase(keys.begin());
    key = &keys.emplace_back(Key{header.session, id, *cipher});
  }
  last_header_ = header;
  last_key_ = key;
  return true;
}

bool Decryptor::is_authentic(const PacketRun& run) {
  if (last_key_ != nullptr && run.header.is_in_run_with(last_header_)) return true;
  for (std::size_t at = 0; at < run.size; ++at) {
    if (is_authentic(run[at])) return true;
  }
  return false;
}

}  // namespace framelock
