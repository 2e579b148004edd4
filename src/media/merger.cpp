#include "media/merger.h"

#include <utility>

namespace framelock {
namespace {

/// Rings are a power of two long.
std::size_t place(FrameNumber frame, std::size_t length) {
  return static_cast<std::size_t>(frame) & (length - 1);
}

/// If twin gateways send two pictures under one number, each router holds only a share of one. So all turn to
/// the same one, whichever came first.
bool gives_way(const FrameSlot& slot, const PacketHeader& header) {
  return (header.kind == PacketKind::kSource || header.kind == PacketKind::kRelay) && !slot.closed &&
         !slot.grain() && header.version > slot.assembly->version();
}

}  // namespace

FrameSlot* Merger::refuse(Count why) {
  counters_.add(why);
  return nullptr;
}

FrameSlot* Merger::take(MonoTime now, const Packet& packet, FrameWindow window, Id account) {
  const PacketHeader& header = packet.header;
  if (header.scan == 0) return merge(now, packet, window, account);
  if (!window.contains(header.frame())) return refuse(Count::kUntimely);

  Scan* scan = scans_.find(header);
  const bool names_frame = header.frame_bytes != 0 && (scan == nullptr || scan->frame_bytes == 0);
  if ((scan == nullptr || names_frame) && !decryptor_.is_authentic(packet)) return refuse(Count::kForged);
  if (scan == nullptr) scan = scans_.open(header);
  if (scan == nullptr) return refuse(Count::kOtherVersion);
  if (names_frame) {
    scan->frame_bytes = header.frame_bytes;
    scan->version = header.version;
  }
  if (scan->frame_bytes == 0) {
    hold_slice(*scan, packet, account);
    return nullptr;
  }

  Packet named = packet;
  if (header.frame_bytes == 0) {
    named.header.frame_bytes = scan->frame_bytes;
    named.header.version = scan->version;
  }
  FrameSlot* const merged = merge(now, named, window, account);
  FrameSlot* const joined =
      scan->store ? join_slices(now, *scan, find(header.flow, header.frame())) : nullptr;
  return merged != nullptr ? merged : joined;
}

void Merger::hold_slice(Scan& scan, const Packet& packet, Id account) {
  const std::uint32_t index = packet.header.index;
  if (packet.payload_bytes() != pool_->symbol_bytes() || index >= kMaxFrameBytes / pool_->symbol_bytes())
    return counters_.add(Count::kMalformed);
  if (scan.waiting.contains(index)) return counters_.add(Count::kCopies);
  if (!scan.store) scan.store = std::make_shared<Symbols>(pool_, account);
  const std::uint8_t* symbol = decrypt_into(*scan.store, packet);
  if (symbol == nullptr) return;
  scan.waiting.emplace(index, symbol);
  counters_.add(Count::kPacketsMerged);
}

FrameSlot* Merger::join_slices(MonoTime now, Scan& scan, FrameSlot* slot) {
  if (slot == nullptr || slot->closed || slot->version != scan.version ||
      slot->assembly->bytes() != scan.frame_bytes)
    return nullptr;
  const auto store = std::exchange(scan.store, nullptr);
  const auto waiting = std::exchange(scan.waiting, {});
  if (slot->grain()) return nullptr;
  Assembly& assembly = *slot->assembly;
  assembly.share(store);
  for (const auto& [index, symbol] : waiting) {
    if (index < assembly.shape().symbols && assembly.needs(index)) assembly.put(index, symbol);
  }
  slot->last_arrival = now;
  if (slot->grain()) counters_.add(Count::kFramesMerged);
  return slot;
}

const std::uint8_t* Merger::decrypt_into(Symbols& store, const Packet& packet) {
  std::uint8_t* symbol = store.add();
  if (symbol == nullptr) return nullptr;  // The pool counts it.
  store.prefetch_next();
  if (!decryptor_.decrypt(packet, symbol)) {
    store.undo();
    counters_.add(Count::kForged);
    return nullptr;
  }
  std::fill(symbol + packet.payload_bytes(), symbol + pool_->symbol_bytes(), 0);
  return symbol;
}

FrameSlot* Merger::merge(MonoTime now, const Packet& packet, FrameWindow window, Id account) {
  const PacketHeader& header = packet.header;
  if (packet.payload_bytes() != payload_bytes(header.frame_bytes, pool_->symbol_bytes()))
    return refuse(Count::kMalformed);
  if (!window.contains(header.frame())) return refuse(Count::kUntimely);

  FrameSlot* slot = find(header.flow, header.frame());
  if (slot != nullptr && gives_way(*slot, header)) slot = nullptr;
  if (slot == nullptr) {
    if (header.frame_bytes == 0 || header.frame_bytes > kMaxGrainBytes ||
        !Shape(header.frame_bytes, pool_->symbol_bytes()).is_valid(header.index)) {
      return refuse(Count::kMalformed);
    }
  } else if (slot->closed) {
    return refuse(Count::kUntimely);
  } else if (slot->assembly->version() != header.version || slot->assembly->bytes() != header.frame_bytes) {
    return refuse(Count::kOtherVersion);
  } else if (!slot->assembly->shape().is_valid(header.index)) {
    return refuse(Count::kMalformed);
  } else if (!slot->assembly->needs(header.index)) {
    return refuse(Count::kCopies);
  }

  auto fresh = slot == nullptr ? std::make_shared<Symbols>(pool_, account, header.frame_bytes) : nullptr;
  const std::uint8_t* symbol = nullptr;
  if (packet.taken_by == nullptr) {
    symbol = decrypt_into(fresh ? *fresh : slot->assembly->store(), packet);
    if (symbol == nullptr) return nullptr;
  }

  if (fresh) {
    slot = &claim(header.flow, header.frame(), window);
    slot->version = header.version;
    slot->assembly.emplace(std::move(fresh), header.frame_bytes, header.version);
  }
  symbol != nullptr ? slot->assembly->put(header.index, symbol)
                    : slot->assembly->put_from(*packet.taken_by, header.index);
  slot->last_arrival = now;
  counters_.add(Count::kPacketsMerged);
  if (slot->assembly->grain()) counters_.add(Count::kFramesMerged);
  return slot;
}

bool Merger::rebuild(FrameSlot& slot) {
  if (slot.grain()) return true;
  slot.assembly->rebuild();
  if (slot.grain()) counters_.add(Count::kFramesMerged);
  return slot.grain() != nullptr;
}

FrameSlot* Merger::find(Id flow, FrameNumber frame) {
  Ring* ring = lookup(rings_, flow);
  if (ring == nullptr) return nullptr;
  FrameSlot& slot = ring->slots[place(frame, ring->slots.size())];
  return slot.frame == frame ? &slot : nullptr;
}

Nack Merger::nack(Id flow, FrameNumber frame) {
  const FrameSlot* slot = find(flow, frame);
  if (slot == nullptr || slot->closed) return {flow, frame};
  return {flow, frame, slot->assembly->version(), 0, slot->assembly->held()};
}

FrameSlot& Merger::claim(Id flow, FrameNumber frame, FrameWindow window) {
  auto& [ring, open] = rings_[flow];
  if (std::ranges::count(open, frame) == 0) open.push_back(frame);
  const std::size_t length = std::bit_ceil(static_cast<std::size_t>(window.last - window.first + 3));
  if (ring.size() < length) {
    for (FrameSlot& slot : std::exchange(ring, std::vector<FrameSlot>(length))) {
      if (slot.frame >= 0) ring[place(slot.frame, length)] = std::move(slot);
    }
  }
  return ring[place(frame, ring.size())] = {.frame = frame};
}

void Merger::sweep(FrameWindow window, const std::function<bool(Id, FrameSlot&)>& is_done) {
  scans_.keep_only(window.first, window.last);
  for (auto entry = rings_.begin(); entry != rings_.end();) {
    std::vector<FrameSlot>& slots = entry->second.slots;
    std::erase_if(entry->second.open, [&](FrameNumber frame) {
      FrameSlot& slot = slots[place(frame, slots.size())];
      if (slot.frame != frame) return true;
      if (!is_done(entry->first, slot) && window.contains(frame)) return false;
      slot.assembly.reset();
      return slot.closed = true;
    });
    const bool in_use = !entry->second.open.empty() || std::ranges::any_of(slots, [&](const FrameSlot& slot) {
      return window.contains(slot.frame);
    });
    entry = in_use ? std::next(entry) : rings_.erase(entry);
  }
}

}  // namespace framelock
