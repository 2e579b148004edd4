#include "rtp/in/assembler.h"

#include <algorithm>
#include <utility>

#include "show/show.h"

namespace framelock::rtp {
namespace {

/// Payload headers come on top of the picture.
constexpr std::size_t kMaxPayloadsBytes = kMaxFrameBytes + kMaxFrameBytes / 16;
constexpr std::size_t kMaxPassedOver = 256;
/// A frame is not followed past a packet that this many have overtaken, which bounds the search for it.
constexpr std::size_t kMostOvertaking = 256;

bool reaches(SequenceRange range, std::uint16_t sequence) {
  return static_cast<std::uint16_t>(sequence - range.first) <=
         static_cast<std::uint16_t>(range.end - range.first);
}

}  // namespace

Assembler::Assembler(Encoding encoding, Duration period, int ntp_extension, Sink sink, Follower follower,
                     std::shared_ptr<SymbolPool> pool)
    : format_(payload_format(encoding)),
      period_(period),
      ntp_extension_(ntp_extension),
      sink_(std::move(sink)),
      follower_(std::move(follower)),
      pool_(std::move(pool)) {}

bool Assembler::add(MonoTime now, const Packet& packet, Duration held_for) {
  if (!is_picture(now, packet)) {
    pass_over(packet.sequence);
    return false;
  }
  Slot* const slot = slot_for(now, packet);
  if (slot == nullptr || slot->seen[packet.sequence] || slot->pieces.size() == kMaxFramePackets ||
      slot->bytes + packet.payload.size() > kMaxPayloadsBytes) {
    return false;
  }
  if (slot->pieces.empty()) slot->frame.held_for = held_for;
  if (!put(*slot, packet)) {
    if (slot->pieces.empty()) slot->opened = 0;
    return false;
  }
  if (!slot->lowest_starts) return true;
  if (packet.sequence == slot->sequence_at(slot->lowest)) end_frame_before(*slot);
  if (slot->is_followed && slot->opened == opened_) follow(*slot, packet);
  if (slot->highest_ends && has_no_hole(*slot) && believes_marker(*slot)) {
    last_was_unmarked_.at(slot->is_second_field ? 1 : 0) = false;
    finish(*slot);
  }
  return true;
}

/// Until the picture's payload type is known, everything is gathered, so that it can be told what it is.
bool Assembler::is_picture(MonoTime now, const Packet& packet) {
  const bool is_known = now < type_known_until_;
  // One missed frame shows that the sender has changed its payload type.
  if ((!is_known || now - type_heard_at_ > period_ * 3 / 2) && format_.starts_frame(packet.payload)) {
    payload_type_ = packet.payload_type;
    type_known_until_ = now + kTypeLifePeriods * period_;
  } else if (!is_known) {
    return !packet.payload.empty();
  }
  if (packet.payload_type != payload_type_) return false;
  type_heard_at_ = now;
  return !format_.is_blank(packet.payload) || (packet.marker && open_slot(packet.timestamp) != nullptr);
}

void Assembler::pass_over(std::uint16_t sequence) {
  if (between_ && sequence == between_->end) ++between_->end;
  for (Slot& slot : slots_) {
    if (slot.opened != 0 && slot.passed_over.size() < kMaxPassedOver &&
        std::ranges::count(slot.passed_over, sequence) == 0) {
      slot.passed_over.push_back(sequence);
    }
  }
}

Assembler::Slot* Assembler::open_slot(std::uint32_t timestamp) {
  const auto slot = std::ranges::find_if(
      slots_, [&](const Slot& each) { return each.opened != 0 && each.frame.timestamp == timestamp; });
  return slot != slots_.end() ? &*slot : nullptr;
}

Assembler::Slot* Assembler::slot_for(MonoTime now, const Packet& packet) {
  if (Slot* const slot = open_slot(packet.timestamp)) return slot;
  if (std::ranges::find(closed_, packet.timestamp) != closed_.end()) {
    // The very next packet is no straggler: it reuses a timestamp, or its frame was marked too soon.
    if (!reaches(*between_, packet.sequence)) return nullptr;
    if (!format_.starts_frame(packet.payload)) {
      if (format_.may_end_frame(packet.payload)) frames_to_trust_markers_ = kFramesToTrustMarkers;
      pass_over(packet.sequence);
      return nullptr;
    }
  }

  // The first free slot is the one that the cache still holds.
  Slot& slot = *std::ranges::min_element(slots_, {}, &Slot::opened);
  if (slot.opened != 0) give_up(slot);
  slot.opened = ++opened_;
  slot.frame = {.payload_type = packet.payload_type, .timestamp = packet.timestamp, .arrival = now};
  slot.origin = packet.sequence;
  slot.lowest = slot.highest = slot.ends = 0;
  slot.is_followed = follower_ != nullptr;
  slot.next_to_follow.reset();
  slot.seen.reset();
  slot.pieces.clear();
  slot.passed_over.clear();
  slot.bytes = 0;
  slot.frame.store = std::make_shared<PayloadStore>(pool_);
  return &slot;
}

bool Assembler::put(Slot& slot, const Packet& packet) const {
  const std::optional<Bytes> kept = slot.frame.store->keep(packet.payload);
  if (!kept) return false;
  slot.seen[packet.sequence] = true;
  const auto place = static_cast<std::int16_t>(packet.sequence - slot.origin);
  slot.pieces.push_back({place, static_cast<std::uint32_t>(kept->size()), kept->data()});
  slot.bytes += kept->size();
  const bool ends = packet.marker && format_.may_end_frame(packet.payload);
  slot.ends += ends ? 1 : 0;
  if (place <= slot.lowest) {
    slot.lowest = place;
    slot.lowest_starts = format_.starts_frame(packet.payload);
    slot.is_second_field = format_.is_second_field != nullptr && format_.is_second_field(packet.payload);
  }
  if (place >= slot.highest) {
    slot.highest = place;
    slot.highest_ends = ends;
    slot.highest_shows_end = ends && format_.shows_end(packet.payload);
    slot.highest_bytes = packet.payload.size();
    slot.frame.marker = packet.marker;
  }
  if (const auto ntp = packet.ntp(ntp_extension_)) slot.frame.ntp = ntp;
  return true;
}

void Assembler::follow(Slot& slot, const Packet& newest) {
  const auto recent = std::span(slot.pieces).last(std::min(slot.pieces.size(), kMostOvertaking));
  int place = slot.next_to_follow.value_or(slot.lowest);
  for (; slot.is_followed && place <= slot.highest; ++place) {
    const std::uint16_t sequence = slot.sequence_at(place);
    if (!slot.seen[sequence]) {
      if (numbers_others_apart_ || std::ranges::count(slot.passed_over, sequence) == 0) break;
      continue;
    }
    const auto piece = std::ranges::find(recent.rbegin(), recent.rend(), place, &Piece::place);
    // Only the packet in hand is in cache.
    slot.is_followed =
        piece != recent.rend() &&
        follower_(slot.frame.timestamp, place == slot.lowest,
                  sequence == newest.sequence ? newest.payload : Bytes(piece->bytes, piece->length));
  }
  slot.next_to_follow = place;
}

/// The marker is only a hint (RFC 3551, section 5): a frame has also ended once the next packet begins
/// another.
void Assembler::end_frame_before(const Slot& next) {
  for (Slot& slot : slots_) {
    if (slot.opened == 0 || slot.opened >= next.opened || !slot.lowest_starts || !has_no_hole(slot) ||
        !is_followed_by(slot, next.sequence_at(next.lowest))) {
      continue;
    }
    if (slot.ends > (slot.highest_ends ? 1 : 0)) {
      slot.frame.marking = Frame::Marking::kEarly;
      frames_to_trust_markers_ = kFramesToTrustMarkers;
    } else if (frames_to_trust_markers_ > 0) {
      --frames_to_trust_markers_;
    }
    has_marked_rightly_ = slot.highest_ends && slot.ends == 1;
    // What was passed over may have shared its number with a last packet that was lost.
    const bool is_complete =
        slot.highest_ends || slot.sequence_at(slot.highest + 1) == next.sequence_at(next.lowest);
    // One unmarked frame alone may have been cut short by its encoder.
    const bool is_habit =
        std::exchange(last_was_unmarked_.at(slot.is_second_field ? 1 : 0), !slot.frame.marker);
    if (!slot.frame.marker && is_habit) slot.frame.marking = Frame::Marking::kMissing;
    is_complete && (slot.frame.marker || is_habit) ? finish(slot) : give_up(slot);
  }
}

/// Where the payload cannot tell, a true last packet is the only one to be marked, and is all but always
/// short.
bool Assembler::believes_marker(const Slot& slot) const {
  if (frames_to_trust_markers_ > 0) return false;
  return slot.highest_shows_end ||
         (has_marked_rightly_ && slot.ends == 1 &&
          slot.highest_bytes < std::ranges::max(slot.pieces, {}, &Piece::length).length);
}

bool Assembler::has_no_hole(const Slot& slot) const {
  const auto holes = slot.highest - slot.lowest + 1 - std::ssize(slot.pieces);
  if (holes == 0 || numbers_others_apart_) return holes == 0;
  return holes == std::ranges::count_if(slot.passed_over, [&](std::uint16_t sequence) {
           return !slot.seen[sequence] &&
                  reaches({slot.sequence_at(slot.lowest), slot.sequence_at(slot.highest)}, sequence);
         });
}

bool Assembler::is_followed_by(const Slot& slot, std::uint16_t sequence) const {
  std::uint16_t next = slot.sequence_at(slot.highest + 1);
  while (next != sequence && !numbers_others_apart_ && std::ranges::count(slot.passed_over, next) != 0)
    ++next;
  return next == sequence;
}

void Assembler::finish(Slot& slot) {
  const auto oldest = [&] {
    return std::ranges::min_element(
        slots_, {}, [](const Slot& each) { return each.opened != 0 ? each.opened : UINT64_MAX; });
  };
  while (&*oldest() != &slot) give_up(*oldest());
  type_known_until_ = std::max(type_known_until_, slot.frame.arrival + kTypeLifePeriods * period_);
  close(slot, Frame::State::kWhole);
}

void Assembler::give_up(Slot& slot) {
  const bool has_start =
      slot.lowest_starts || (between_ && reaches(*between_, slot.sequence_at(slot.lowest)));
  const bool has_end = slot.highest_ends || std::ranges::any_of(slots_, [&](const Slot& next) {
                         return next.opened != 0 && is_followed_by(slot, next.sequence_at(next.lowest));
                       });
  close(slot, has_start && has_end && has_no_hole(slot) ? Frame::State::kMalformed : Frame::State::kHoled);
}

void Assembler::close(Slot& slot, Frame::State state) {
  if (!std::ranges::is_sorted(slot.pieces, {}, &Piece::place))
    std::ranges::sort(slot.pieces, {}, &Piece::place);
  payloads_.clear();
  for (const Piece& piece : slot.pieces) {
    if (piece.length != 0) payloads_.emplace_back(piece.bytes, piece.length);
  }
  const std::uint16_t first = slot.sequence_at(slot.lowest);
  const std::uint16_t end = slot.sequence_at(slot.highest + 1);
  slot.frame.state = state;
  slot.frame.packets = {between_ && reaches(*between_, first) ? between_->first : first, end};
  slot.frame.payloads = payloads_;
  between_ = {end, end};
  for (const std::uint16_t sequence : slot.passed_over) {
    numbers_others_apart_ = numbers_others_apart_ || slot.seen[sequence];
    if (sequence == between_->end) ++between_->end;
  }
  slot.opened = 0;
  closed_.push_back(slot.frame.timestamp);
  PayloadStore::flush();
  sink_(slot.frame);
  slot.frame.store.reset();
}

}  // namespace framelock::rtp
