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

Taken Merger::refuse(const PacketRun& run, Count why) {
  counters_.add(why, run.size);
  return {};
}

Taken Merger::take(MonoTime now, const PacketRun& run, FrameWindow window, Id account) {
  const PacketHeader& header = run.header;
  if (header.scan == 0) return merge(now, run, header, window, account);
  if (!window.contains(header.frame())) return refuse(run, Count::kUntimely);

  Scan* scan = scans_.find(header);
  const bool names_frame = header.frame_bytes != 0 && (scan == nullptr || scan->frame_bytes == 0);
  if ((scan == nullptr || names_frame) && !decryptor_.is_authentic(run)) return refuse(run, Count::kForged);
  if (scan == nullptr) scan = scans_.open(header);
  if (scan == nullptr) return refuse(run, Count::kOtherVersion);
  if (names_frame) {
    scan->frame_bytes = header.frame_bytes;
    scan->version = header.version;
  }
  if (scan->frame_bytes == 0) return {nullptr, hold_slices(*scan, run, account)};

  PacketHeader named = header;
  if (header.frame_bytes == 0) {
    named.frame_bytes = scan->frame_bytes;
    named.version = scan->version;
  }
  Taken taken = merge(now, run, named, window, account);
  FrameSlot* const joined =
      scan->store ? join_slices(now, *scan, find(header.flow, header.frame())) : nullptr;
  if (taken.slot == nullptr) taken.slot = joined;
  return taken;
}

PacketSet Merger::hold_slices(Scan& scan, const PacketRun& run, Id account) {
  if (run.payload_bytes() != pool_->symbol_bytes()) return refuse(run, Count::kMalformed).gained;
  if (!scan.store) scan.store = std::make_shared<Symbols>(pool_, account);
  PacketSet gained = 0;
  for (std::size_t at = 0; at < run.size; ++at) {
    const std::uint32_t index = run.index_of(at);
    if (index >= kMaxFrameBytes / pool_->symbol_bytes()) {
      counters_.add(Count::kMalformed);
    } else if (index < scan.waiting.size() && scan.waiting[index] != nullptr) {
      counters_.add(Count::kCopies);
    } else if (const std::uint8_t* symbol = decrypt_into(*scan.store, run, at)) {
      if (index >= scan.waiting.size()) scan.waiting.resize(std::bit_ceil(index + 1));
      scan.waiting[index] = symbol;
      gained |= PacketSet{1} << at;
    }
  }
  counters_.add(Count::kPacketsMerged, std::popcount(gained));
  return gained;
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
  for (std::uint32_t index = 0; index < std::min<std::size_t>(waiting.size(), assembly.shape().symbols);
       ++index) {
    if (waiting[index] != nullptr && assembly.needs(index)) assembly.put(index, waiting[index]);
  }
  slot->last_arrival = now;
  if (slot->grain()) counters_.add(Count::kFramesMerged);
  return slot;
}

const std::uint8_t* Merger::decrypt_into(Symbols& store, const PacketRun& run, std::size_t at) {
  std::uint8_t* symbol = store.add(run.size - at);
  if (symbol == nullptr) return nullptr;  // The pool counts it.
  if (run.header.scan != 0 || run.header.frame_bytes > 2 * pool_->symbol_bytes()) store.prefetch_ahead();
  if (!decryptor_.decrypt(run, at, symbol)) {
    store.undo();
    counters_.add(Count::kForged);
    return nullptr;
  }
  std::fill(symbol + run.payload_bytes(), symbol + pool_->symbol_bytes(), 0);
  return symbol;
}

Taken Merger::merge(MonoTime now, const PacketRun& run, const PacketHeader& header, FrameWindow window,
                    Id account) {
  if (run.payload_bytes() != payload_bytes(header.frame_bytes, pool_->symbol_bytes()))
    return refuse(run, Count::kMalformed);
  if (!window.contains(header.frame())) return refuse(run, Count::kUntimely);

  FrameSlot* slot = find(header.flow, header.frame());
  if (slot != nullptr && gives_way(*slot, header)) slot = nullptr;
  if (slot == nullptr) {
    if (header.frame_bytes == 0 || header.frame_bytes > kMaxGrainBytes) return refuse(run, Count::kMalformed);
  } else if (slot->closed) {
    return refuse(run, Count::kUntimely);
  } else if (slot->assembly->version() != header.version || slot->assembly->bytes() != header.frame_bytes) {
    return refuse(run, Count::kOtherVersion);
  }

  const Shape shape =
      slot != nullptr ? slot->assembly->shape() : Shape(header.frame_bytes, pool_->symbol_bytes());
  auto fresh = slot == nullptr ? std::make_shared<Symbols>(pool_, account, header.frame_bytes) : nullptr;
  PacketSet gained = 0;
  for (std::size_t at = 0; at < run.size; ++at) {
    const std::uint32_t index = run.index_of(at);
    if (!shape.is_valid(index) || (slot != nullptr && !slot->assembly->needs(index))) {
      counters_.add(shape.is_valid(index) ? Count::kCopies : Count::kMalformed);
      continue;
    }
    const std::uint8_t* symbol = nullptr;
    if ((run.taken >> at & 1) == 0) {
      symbol = decrypt_into(slot == nullptr ? *fresh : slot->assembly->store(), run, at);
      if (symbol == nullptr) continue;
    }
    if (slot == nullptr) {
      slot = &claim(header.flow, header.frame(), window);
      slot->version = header.version;
      slot->assembly.emplace(fresh, header.frame_bytes, header.version);
    }
    symbol != nullptr ? slot->assembly->put(index, symbol) : slot->assembly->put_from(*run.taken_by, index);
    gained |= PacketSet{1} << at;
  }
  if (gained == 0) return {};
  slot->last_arrival = now;
  counters_.add(Count::kPacketsMerged, std::popcount(gained));
  if (slot->assembly->grain()) counters_.add(Count::kFramesMerged);
  return {slot, gained};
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
  auto& [ring, open, newest] = rings_[flow];
  newest = std::max(newest, frame);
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
    const auto is_in_window = [&](const FrameSlot& slot) { return window.contains(slot.frame); };
    const FrameNumber newest = entry->second.newest;
    const bool in_use = !entry->second.open.empty() || window.contains(newest) ||
                        (newest > window.last && std::ranges::any_of(slots, is_in_window));
    entry = in_use ? std::next(entry) : rings_.erase(entry);
  }
}

}  // namespace framelock
