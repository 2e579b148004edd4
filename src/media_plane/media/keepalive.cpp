#include "media/keepalive.h"

#include "show/lines.h"
#include "wire/packed.h"

namespace framelock {

void send_keepalives(WorkerKit& kit, const Show& show, const NodeConfig& router, ShowTime now) {
  const NodeConfig& self = show.nodes.at(kit.self);
  for (Path path = 1; path <= paths_between(self, router); ++path) {
    if (!self.dials_out(path)) continue;
    for (int worker = 0; worker < router.workers; ++worker) {
      kit.encryptor.begin({.kind = PacketKind::kKeepalive}, now);
      kit.encryptor.add(0, pack(Keepalive{{router.id, worker, kit.self, kit.index, path}, now}));
      kit.port.send(
          kit.encryptor.batch(path, Lane::to(router, path, router.paths[path].address, worker).address));
    }
  }
}

std::optional<Keepalive> open_keepalive(WorkerKit& kit, const Show& show, const Packet& packet,
                                        ShowTime now) {
  const NodeConfig* sender = lookup(show.nodes, packet.header.sender);
  if (sender == nullptr || sender->role != Role::kReceiver) return std::nullopt;
  Buffer bytes(packet.payload_bytes());
  if (!kit.decryptor.decrypt(packet, bytes.data())) return std::nullopt;
  const auto keepalive = unpack<Keepalive>(bytes);
  if (!keepalive || keepalive->sent < now - kMaxDelay || keepalive->sent > now + kMaxDelay)
    return std::nullopt;
  const int worker = keepalive->sockets.receiver_worker;
  const bool is_for_here =
      keepalive->sockets == SocketPair{kit.self, kit.index, sender->id, worker, packet.path};
  return is_for_here && worker >= 0 && worker < sender->workers ? keepalive : std::nullopt;
}

}  // namespace framelock
