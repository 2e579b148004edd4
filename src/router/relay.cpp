#include "router/relay.h"

#include "media/nack.h"

namespace framelock {
namespace {

/// A relayed symbol that has not arrived by then is taken to be lost.
constexpr Duration kRelayTime = 40ms;

Lane lane_to(const NodeConfig& neighbour, const Nack& nack) {
  return Lane::to(neighbour, kLan, neighbour.paths[kLan].address).for_frame(nack.flow, nack.frame);
}

/// Leaves half of what each block lacks to another neighbour.
void keep_half(std::vector<std::uint32_t>& indexes, const Shape& shape, const Nack& nack) {
  std::vector<Rows> sent(shape.blocks);
  std::erase_if(indexes, [&](std::uint32_t index) {
    const std::uint32_t block = shape.block_of(index);
    const bool has_half =
        count_rows(nack.held[block - nack.first_block]) + 2 * count_rows(sent[block]) >= shape.data_rows;
    if (!has_half) sent[block] |= shape.row_of(index);
    return has_half;
  });
}

}  // namespace

void Relay::fetch(ShowTime now, const Show& show, const std::vector<Nack>& wanted) {
  for (const Nack& nack : wanted) {
    for (const Nack& part : nack.split(symbol_bytes(show))) {
      kit_.encryptor.begin(PacketHeader::of(PacketKind::kFetch, nack.flow, nack.frame), now);
      kit_.encryptor.add(0, encode(part));
      for (const Id id : show.sites.at(kit_.site).routers) {
        if (id != kit_.self) fetches_.add(lane_to(show.nodes.at(id), nack));
      }
    }
  }
  fetches_.flush();
}

void Relay::answer(MonoTime now, const NodeConfig& neighbour, const Packet& fetch, bool is_crowded) {
  Buffer plain(fetch.bytes.size());
  if (!kit_.decryptor.decrypt(fetch, plain.data())) return kit_.counters.add(Count::kForged);
  auto nack = decode<Nack>(Bytes(plain).first(fetch.payload_bytes()));
  if (!nack) return kit_.counters.add(Count::kMalformed);
  const FrameSlot* slot = merger_.find(nack->flow, nack->frame);
  if (slot == nullptr || slot->closed) return;

  const Assembly& assembly = *slot->assembly;
  const Shape& shape = assembly.shape();
  Relayed& relayed = relayed_[{nack->frame, nack->flow, neighbour.id}];
  const bool is_first = relayed.forgotten < now || relayed.rows.size() != shape.blocks;
  if (is_first) relayed = {std::vector<Rows>(shape.blocks), now + kRelayTime};
  if (nack->held.empty()) *nack = {nack->flow, nack->frame, assembly.version(), 0, relayed.rows};
  for (std::size_t i = 0; i < nack->held.size() && nack->first_block + i < shape.blocks; ++i)
    nack->held[i] |= relayed.rows[nack->first_block + i];

  SymbolGroup group{
      nack->fill(shape, assembly.version(), [&](std::uint32_t block) { return assembly.held()[block]; }),
      {lane_to(neighbour, *nack)}};
  if (is_first && is_crowded) keep_half(group.indexes, shape, *nack);
  if (group.indexes.empty()) return;
  for (const std::uint32_t index : group.indexes) relayed.rows[shape.block_of(index)] |= shape.row_of(index);
  sender_.add({.kind = PacketKind::kRelay,
               .flow = nack->flow,
               .frame = nack->frame,
               .grain = assembly.snapshot(),
               .groups = {std::move(group)},
               .finish_by = now,
               .deadline = now + kRelayTime,
               .stamp = slot->reached_hub});
}

MonoTime Relay::poll(MonoTime now) {
  if (now >= next_sweep_) {
    next_sweep_ = now + kRelayTime;
    std::erase_if(relayed_, [&](const auto& entry) { return entry.second.forgotten < now; });
  }
  if (sender_.wake(now) <= now) sender_.step(now);
  return sender_.wake(now);
}

}  // namespace framelock
