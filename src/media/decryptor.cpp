#include "media/decryptor.h"

namespace framelock {
namespace {

bool decrypt_with(const SessionCipher& cipher, const Packet& packet, std::uint8_t* plain) {
  return cipher.decrypt(packet.header.counter, packet.bytes.first(sizeof(PacketHeader)),
                        packet.bytes.subspan(sizeof(PacketHeader)), plain);
}

}  // namespace

Decryptor::Key* Decryptor::find(const PacketHeader& header) {
  auto* keys = lookup(keys_, header.sender);
  if (keys == nullptr) return nullptr;
  const KeyId id = key_of(header.kind, header.sender, keyring_.key());
  const auto found = std::find_if(keys->rbegin(), keys->rend(), [&](const Key& key) {
    return key.session == header.session && key.id == id;
  });
  return found == keys->rend() ? nullptr : &*found;
}

bool Decryptor::decrypt(const Packet& packet, std::uint8_t* plain) {
  const PacketHeader& header = packet.header;
  if (const Key* key = find(header)) return decrypt_with(key->cipher, packet, plain);

  const KeyId id = key_of(header.kind, header.sender, keyring_.key());
  const auto cipher = keyring_.cipher(id, header.sender, Id{}, header.session);
  if (!cipher || !decrypt_with(*cipher, packet, plain)) return false;
  auto& keys = keys_[header.sender];
  if (keys.size() == kSessionsPerSender) keys.erase(keys.begin());
  keys.push_back({header.session, id, *cipher});
  return true;
}

}  // namespace framelock
