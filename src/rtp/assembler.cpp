#include "rtp/assembler.h"

#include <algorithm>

#include "show/show.h"

namespace framelock::rtp {
namespace {

/// Payload headers come on top of the picture.
constexpr std::size_t kMaxPayloadsBytes = kMaxFrameBytes + kMaxFrameBytes / 16;

}  // namespace

Assembler::Assembler(Encoding encoding, int ntp_extension, Sink sink)
    : format_(payload_format(encoding)), ntp_extension_(ntp_extension), sink_(std::move(sink)) {}

bool Assembler::add(MonoTime now, const Packet& packet) {
  Slot* const found = slot_for(now, packet);
  if (found == nullptr) return false;
  Slot& slot = *found;
  if (slot.seen[packet.sequence] || slot.pieces.size() == kMaxFramePackets ||
      slot.bytes.size() + packet.payload.size() > kMaxPayloadsBytes) {
    return false;
  }
  slot.seen[packet.sequence] = true;
  const auto place = static_cast<std::int16_t>(packet.sequence - slot.origin);
  slot.pieces.push_back({place, static_cast<std::uint32_t>(slot.bytes.size()),
                         static_cast<std::uint32_t>(packet.payload.size())});
  append(slot.bytes, packet.payload);
  if (place <= slot.lowest) {
    slot.lowest = place;
    slot.lowest_starts = format_.starts_frame(packet.payload);
  }
  if (place >= slot.highest) {
    slot.highest = place;
    slot.highest_ends = packet.marker;
  }
  // GStreamer writes zeros when it does not know the time.
  if (const Bytes ntp = packet.extension(ntp_extension_); ntp.size() == 8 && load<4>(ntp, 0) != 0) {
    slot.frame.ntp = boost::endian::load_big_u64(ntp.data());
  }

  if (slot.lowest_starts && slot.highest_ends && std::ssize(slot.pieces) == slot.highest - slot.lowest + 1) {
    slot.frame.whole = true;
    give_up_before(slot.opened);
    close(slot);
  }
  return true;
}

void Assembler::restart() {
  give_up_before(opened_ + 1);
  closed_.clear();
}

Assembler::Slot* Assembler::slot_for(MonoTime now, const Packet& packet) {
  for (Slot& slot : slots_) {
    if (slot.opened != 0 && slot.frame.timestamp == packet.timestamp) return &slot;
  }
  if (std::find(closed_.begin(), closed_.end(), packet.timestamp) != closed_.end()) return nullptr;

  // The first free slot is the one that the cache still holds.
  Slot& slot = *std::min_element(slots_.begin(), slots_.end(),
                                 [](const Slot& a, const Slot& b) { return a.opened < b.opened; });
  if (slot.opened != 0) close(slot);
  slot.opened = ++opened_;
  slot.frame = {.timestamp = packet.timestamp, .arrival = now};
  slot.origin = packet.sequence;
  slot.lowest = slot.highest = 0;
  slot.seen.reset();
  slot.pieces.clear();
  slot.bytes.clear();
  return &slot;
}

void Assembler::give_up_before(std::uint64_t opened) {
  for (Slot& slot : slots_) {
    if (slot.opened != 0 && slot.opened < opened) close(slot);
  }
}

void Assembler::close(Slot& slot) {
  const auto by_place = [](const Piece& a, const Piece& b) { return a.place < b.place; };
  if (!std::is_sorted(slot.pieces.begin(), slot.pieces.end(), by_place)) {
    std::sort(slot.pieces.begin(), slot.pieces.end(), by_place);
  }
  payloads_.clear();
  for (const Piece& piece : slot.pieces)
    payloads_.push_back(Bytes(slot.bytes).subspan(piece.offset, piece.length));
  slot.frame.first_sequence = static_cast<std::uint16_t>(slot.origin + slot.lowest);
  slot.frame.payloads = payloads_;
  slot.opened = 0;
  closed_.push_back(slot.frame.timestamp);
  sink_(slot.frame);
}

}  // namespace framelock::rtp
