#include "media/decryptor.h"

namespace framelock {
namespace {

bool decrypt_with(const SessionCipher& cipher, const Packet& packet, std::uint8_t* plain) {
  return cipher.decrypt(packet.header.counter, packet.bytes.first(sizeof(PacketHeader)),
                        packet.bytes.subspan(sizeof(PacketHeader)), plain);
}

}  // namespace

void Decryptor::set_show(const Show& show) {
  shared_keys_.clear();
  for (const auto& [id, node] : show.nodes) {
    if (node.is_second_twin) shared_keys_[id] = node.key();
  }
}

KeyId Decryptor::key_for(const PacketHeader& header) const {
  const KeyId* shared = lookup(shared_keys_, header.sender);
  return key_of(header.kind, shared != nullptr ? *shared : edge_key(header.sender), keyring_.key());
}

Decryptor::Key* Decryptor::find(const PacketHeader& header) {
  auto* keys = lookup(keys_, header.sender);
  if (keys == nullptr) return nullptr;
  const KeyId id = key_for(header);
  const auto found = std::find_if(keys->rbegin(), keys->rend(), [&](const Key& key) {
    return key.session == header.session && key.id == id;
  });
  return found == keys->rend() ? nullptr : &*found;
}

bool Decryptor::decrypt(const Packet& packet, std::uint8_t* plain) {
  const PacketHeader& header = packet.header;
  if (const Key* key = find(header)) return decrypt_with(key->cipher, packet, plain);

  const KeyId id = key_for(header);
  const auto cipher = keyring_.cipher(id, header.sender, Id{}, header.session);
  if (!cipher || !decrypt_with(*cipher, packet, plain)) return false;
  auto& keys = keys_[header.sender];
  if (keys.size() == kSessionsPerSender) keys.erase(keys.begin());
  keys.push_back({header.session, id, *cipher});
  return true;
}

}  // namespace framelock
