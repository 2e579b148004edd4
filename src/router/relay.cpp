#include "router/relay.h"

#include "media/nack.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// A relayed symbol that has not arrived by then is taken to be lost.
constexpr Duration kRelayTime = 40ms;
/// A router that is short of time asks while the frame is still coming, and asks again within this.
constexpr Duration kFetchStands = 4ms;

Lane lane_to(const Show& show, const NodeConfig& neighbour, const Nack& nack) {
  return Lane::to(neighbour, kLan, neighbour.paths[kLan].address)
      .for_frame(placed_as(show, nack.flow), nack.frame);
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
      kit_.encryptor.add(0, pack(part));
      for (const Id id : show.sites.at(kit_.site).routers) {
        if (id != kit_.self) fetches_.add(lane_to(show, show.nodes.at(id), nack));
      }
    }
  }
  fetches_.flush();
}

void Relay::answer(MonoTime now, const NodeConfig& neighbour, const Packet& fetch, bool is_crowded) {
  Buffer plain(fetch.bytes.size());
  if (!kit_.decryptor.decrypt(fetch, plain.data())) return kit_.counters.add(Count::kForged);
  auto nack = unpack<Nack>(Bytes(plain).first(fetch.payload_bytes()));
  if (!nack) return kit_.counters.add(Count::kMalformed);
  const Lane lane = lane_to(*kit_.show, neighbour, *nack);
  send_symbols(now, lane, *nack, is_crowded);
  if (is_crowded) return;
  std::erase_if(standing_, [&](const StandingFetch& old) {
    return old.lane.peer == lane.peer && old.nack.flow == nack->flow && old.nack.frame == nack->frame &&
           old.nack.first_block == nack->first_block;
  });
  standing_.push_back({lane, std::move(*nack), kit_.timebase.show(now), now + kFetchStands});
}

void Relay::pass_on_new_symbols(MonoTime now) {
  std::erase_if(standing_, [&](const StandingFetch& fetch) { return fetch.lapses < now; });
  for (StandingFetch& fetch : standing_) {
    const FrameSlot* slot = merger_.find(fetch.nack.flow, fetch.nack.frame);
    if (slot == nullptr || slot->reached_hub <= fetch.answered_to) continue;
    fetch.answered_to = slot->reached_hub;
    send_symbols(now, fetch.lane, fetch.nack, false);
  }
}

void Relay::send_symbols(MonoTime now, const Lane& lane, Nack nack, bool is_crowded) {
  const FrameSlot* slot = merger_.find(nack.flow, nack.frame);
  if (slot == nullptr || slot->closed) return;

  const Assembly& assembly = *slot->assembly;
  const Shape& shape = assembly.shape();
  Relayed& relayed = relayed_[{nack.frame, nack.flow, lane.peer}];
  const bool is_first = relayed.forgotten < now || relayed.rows.size() != shape.blocks;
  if (is_first) relayed = {std::vector<Rows>(shape.blocks), now + kRelayTime};
  if (nack.held.empty()) nack = {nack.flow, nack.frame, assembly.version(), 0, relayed.rows};
  for (std::size_t i = 0; i < nack.held.size() && nack.first_block + i < shape.blocks; ++i)
    nack.held[i] |= relayed.rows[nack.first_block + i];

  SymbolGroup group{
      nack.fill(shape, assembly.version(), [&](std::uint32_t block) { return assembly.held()[block]; }),
      {lane}};
  if (is_first && is_crowded) keep_half(group.indexes, shape, nack);
  if (group.indexes.empty()) return;
  for (const std::uint32_t index : group.indexes) relayed.rows[shape.block_of(index)] |= shape.row_of(index);
  sender_.add({.kind = PacketKind::kRelay,
               .flow = nack.flow,
               .frame = nack.frame,
               .grain = assembly.snapshot(),
               .groups = {std::move(group)},
               .finish_by = now,
               .deadline = now + kRelayTime,
               .stamp = slot->reached_hub});
}

MonoTime Relay::poll(MonoTime now) {
  pass_on_new_symbols(now);
  if (now >= next_sweep_) {
    next_sweep_ = now + kRelayTime;
    std::erase_if(relayed_, [&](const auto& entry) { return entry.second.forgotten < now; });
  }
  if (sender_.wake(now) <= now) sender_.step(now);
  return sender_.wake(now);
}

}  // namespace framelock
