#include "router/sealed_shares.h"

#include "wire/streaming_copy.h"

namespace framelock {
namespace {

/// The packet that vouches for a shorter run takes too much of the gain.
constexpr std::size_t kLeastRun = 6;
/// And a smaller frame's tables do.
constexpr std::size_t kLeastSymbols = 100;
/// Beyond so many times its data, a frame is opened, so that replays cannot fill the pool.
constexpr std::size_t kMostCopies = 3;

PacketRun without_first(const PacketRun& run) {
  PacketRun rest(run[1]);
  rest.bytes = run.bytes.subspan(run.packet_bytes);
  rest.size = run.size - 1;
  return rest;
}

}  // namespace

bool SealedShares::is_worth_keeping(const PacketRun& run) const {
  return run.size >= kLeastRun && run.path != kLan && run.header.scan == 0 &&
         run.payload_bytes() == pool_->symbol_bytes() &&
         run.header.frame_bytes >= kLeastSymbols * run.payload_bytes();
}

Taken SealedShares::take(MonoTime now, const PacketRun& run, FrameWindow window, Id account) {
  const PacketHeader& header = run.header;
  const auto take_open = [&](const PacketRun& packets) {
    return merger_.take(now, packets, window, account);
  };
  if (!is_worth_keeping(run) || !window.contains(header.frame())) return take_open(run);
  FrameSlot* slot = merger_.find(header.flow, header.frame());
  if (slot != nullptr && (slot->closed || slot->grain())) return take_open(run);

  const Key key = key_for(header.flow, header.frame());
  const auto known = shares_.find(key);
  const Sealed sealed =
      known != shares_.end() ? known->second.sealed : choose(now, header.flow, header.frame());
  const bool is_data = header.index * run.payload_bytes() < header.frame_bytes;
  if (sealed == Sealed::kNothing || (sealed == Sealed::kParity && is_data)) return take_open(run);

  const Taken first = take_open(PacketRun(run[0]));
  const PacketRun rest = without_first(run);
  const auto with_first = [&](const Taken& others) {
    return Taken{others.slot != nullptr ? others.slot : first.slot, others.gained << 1 | first.gained};
  };
  slot = merger_.find(header.flow, header.frame());
  if (slot == nullptr || slot->grain() || slot->version != header.version ||
      slot->assembly->bytes() != header.frame_bytes ||
      (first.gained == 0 && !decryptor_.is_authentic(run[0])))
    return with_first(take_open(rest));

  Share& share = shares_[key];
  if (!share.store || !share.is_of(*slot)) {
    discard(share);
    share = {sealed, header.version, header.frame_bytes, account};
    share.store = std::make_unique<Symbols>(pool_, account);
    share.packets.reserve(slot->assembly->shape().symbols);
    share.rows.resize(slot->assembly->shape().blocks);
  }
  const std::optional<PacketSet> gained = keep(share, *slot->assembly, rest);
  if (!gained) {
    open_all(header.flow, header.frame(), share);
    return {slot, with_first(take_open(rest)).gained};
  }
  if (*gained == 0) return first;
  slot->last_arrival = now;
  return with_first({slot, *gained});
}

std::optional<PacketSet> SealedShares::keep(Share& share, const Assembly& assembly, const PacketRun& run) {
  const Shape& shape = assembly.shape();
  const std::size_t stride = whole_lines(run.packet_bytes);
  if (share.packets.size() > kMostCopies * shape.symbols) return std::nullopt;
  const std::size_t kept_before = share.packets.size();
  PacketSet gained = 0;
  for (std::size_t at = 0; at < run.size; ++at) {
    const std::uint32_t index = run.index_of(at);
    if (!shape.is_valid(index) || !assembly.needs(index)) {
      counters_.add(shape.is_valid(index) ? Count::kCopies : Count::kMalformed);
      continue;
    }
    if (share.room.size() < stride) share.room = share.store->add_whole_page((run.size - at) * stride);
    if (share.room.size() < stride) return std::nullopt;
    stream_front(run.bytes.subspan(at * run.packet_bytes), run.packet_bytes, share.room.data());
    share.packets.push_back({share.room.data(), index});
    share.room = share.room.subspan(stride);
    Rows& rows = share.rows[shape.block_of(index)];
    if ((rows & shape.row_of(index)) == 0) gained |= PacketSet{1} << at;
    rows |= shape.row_of(index);
  }
  counters_.add(Count::kPacketsKeptSealed, share.packets.size() - kept_before);
  return gained;
}

/// In the order of the table, so that data comes before the parity that it makes needless.
template <class IsWanted>
bool SealedShares::open_where(Id flow, FrameNumber frame, Share& share, const IsWanted& is_wanted) {
  FrameSlot* slot = merger_.find(flow, frame);
  if (share.packets.empty() || slot == nullptr || !share.is_of(*slot) || slot->grain()) return false;
  const Assembly& assembly = *slot->assembly;
  const std::size_t packet_bytes = pool_->symbol_bytes() + kPacketOverhead;
  const auto is_due = [&](const Kept& kept) {
    return assembly.needs(kept.index) && is_wanted(assembly, kept.index);
  };
  std::vector<Kept>& packets = share.packets;
  if (!std::ranges::is_sorted(packets, {}, &Kept::index)) std::ranges::sort(packets, {}, &Kept::index);
  for (std::size_t at = 0; at < packets.size() && !slot->grain(); ++at) {
    if (!is_due(packets[at])) continue;
    if (at + 2 < packets.size() && is_due(packets[at + 2])) prefetch({packets[at + 2].packet, packet_bytes});
    const Bytes packet(std::exchange(packets[at].packet, nullptr), packet_bytes);
    merger_.take(slot->last_arrival, PacketRun(Packet{PacketHeader::at(packet.data()), packet}),
                 {frame, frame}, share.account);
  }
  std::erase_if(packets, [](const Kept& kept) { return kept.packet == nullptr; });
  return slot->grain() != nullptr;
}

bool SealedShares::open_all(Id flow, FrameNumber frame, Share& share) {
  const bool is_made_whole =
      open_where(flow, frame, share, [](const Assembly&, std::uint32_t) { return true; });
  discard(share);
  return is_made_whole;
}

void SealedShares::open(Id flow, FrameNumber frame) {
  // An empty share stays, since packets that are read later may have arrived before the frame was wanted.
  if (open_all(flow, frame, shares_[key_for(flow, frame)])) on_whole(flow, *merger_.find(flow, frame));
}

void SealedShares::open_for(const Nack& nack) {
  const auto found = shares_.find(key_for(nack.flow, nack.frame));
  if (found == shares_.end() || found->second.version != nack.version) return;
  // Just what Nack::fill would choose, were all open.
  const auto is_lacking = [&](const Assembly& assembly, std::uint32_t index) {
    const Shape& shape = assembly.shape();
    const std::uint32_t block = shape.block_of(index);
    const std::uint32_t at = block - nack.first_block;
    const Rows row = shape.row_of(index);
    return at < nack.held.size() && (nack.held[at] & row) == 0 &&
           count_rows(nack.held[at] | (assembly.held()[block] & (row - 1))) < shape.data_rows;
  };
  if (open_where(nack.flow, nack.frame, found->second, is_lacking))
    on_whole(nack.flow, *merger_.find(nack.flow, nack.frame));
}

std::vector<Rows> SealedShares::rows_come(Id flow, const FrameSlot& slot) const {
  std::vector<Rows> rows = slot.assembly->held();
  const auto found = shares_.find(key_for(flow, slot.frame));
  if (found == shares_.end() || !found->second.is_of(slot)) return rows;
  const Shape& shape = slot.assembly->shape();
  for (const Kept& kept : found->second.packets) rows[shape.block_of(kept.index)] |= shape.row_of(kept.index);
  return rows;
}

void SealedShares::discard(Share& share) {
  counters_.add(Count::kCopies, share.packets.size());
  share = {};
}

void SealedShares::forget(Id flow, FrameNumber frame) {
  const auto found = shares_.find(key_for(flow, frame));
  if (found == shares_.end()) return;
  discard(found->second);
  shares_.erase(found);
}

void SealedShares::keep_only(FrameWindow window) {
  for (auto& [key, share] : shares_) {
    if (!window.contains(key.first)) discard(share);
  }
  erase_if(shares_, [&](const auto& share) { return !window.contains(share.first.first); });
}

}  // namespace framelock
