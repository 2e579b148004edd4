#include "venue/twins/twin_link.h"

#include "show/address_kind.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// So many fit in a packet of the least MTU.
constexpr std::size_t kMostInPacket = 16;

}  // namespace

void TwinLink::find_twin() {
  lane_.reset();
  const auto id = kit_.show->twin_of(kit_.self);
  if (!id || !kit_.show->nodes.at(kit_.self).paths[kLan].bind.is_set()) return;
  const NodeConfig& twin = kit_.show->nodes.at(*id);
  // One that is behind NAT has only its bind, which is on the venue's own network.
  const Endpoint& lan = twin.paths[kLan];
  const Address& address = lan.address.is_set() ? lan.address : lan.bind;
  if (address.is_set() && !is_wildcard(address)) lane_ = Lane::to(twin, kLan, address);
}

void TwinLink::tell(MonoTime now, std::span<const Dispatch> dispatches) {
  if (!lane_) return;
  std::map<Address, std::vector<Dispatch>> by_worker;
  const auto send = [&](const Address& worker, std::vector<Dispatch>& words) {
    kit_.encryptor.begin({.kind = PacketKind::kTwinNote}, kit_.timebase.show(now), lane_->key);
    kit_.encryptor.add(0, pack(std::exchange(words, {})));
    kit_.port.send(kit_.encryptor.batch(kLan, worker));
  };
  for (const Dispatch& dispatch : dispatches) {
    const Address worker = lane_->for_frame(placed_as(*kit_.show, dispatch.flow), dispatch.frame).address;
    std::vector<Dispatch>& words = by_worker[worker];
    if (words.size() == kMostInPacket) send(worker, words);
    words.push_back(dispatch);
  }
  for (auto& [worker, words] : by_worker) send(worker, words);
}

std::optional<std::vector<Dispatch>> TwinLink::open(const Packet& packet) {
  if (!lane_ || packet.header.kind != PacketKind::kTwinNote || packet.header.sender != lane_->peer)
    return std::nullopt;
  Buffer bytes(packet.payload_bytes());
  return kit_.decryptor.decrypt(packet, bytes.data()) ? unpack<std::vector<Dispatch>>(bytes) : std::nullopt;
}

}  // namespace framelock
