#include "rtp/in/data_feed.h"

#include <fmt/core.h>

#include <boost/range/adaptor/reversed.hpp>

#include <cmath>
#include <utility>

#include "rtp/formats/ancillary.h"
#include "rtp/formats/media_clock.h"
#include "show/show.h"

namespace framelock::rtp {
namespace {

/// In periods.
constexpr double kOnTheGrid = 0.01;

double frames_between(Rate rate, std::uint32_t from, std::uint32_t to) {
  // With one division, half a period comes out exact.
  return ticks_between(from, to) * static_cast<double>(rate.frames) /
         (kTicksPerSecond * static_cast<double>(rate.seconds));
}

}  // namespace

void DataFeed::Gathering::take(Gathering other) {
  if (other.payloads.empty()) return;
  if (payloads.empty() || other.payloads.rbegin()->first > payloads.rbegin()->first) {
    is_marked = other.is_marked;
    timestamp = other.timestamp;
  }
  heard_at = std::max(heard_at, other.heard_at);
  if (payloads.size() < kMaxPackets) payloads.merge(other.payloads);
}

bool DataFeed::add(const Packet& packet) {
  if (Mismatch mismatch = ancillary::check(packet.payload)) {
    note(Findings::Cause::kFormat, std::move(*mismatch));
    return false;
  }
  const auto field = field_of(packet);
  const std::uint32_t timestamp = field == 1 ? frame_of_second_field(packet.timestamp) : packet.timestamp;
  marks_ |= packet.marker;
  whole_at = owner_.now();
  const std::int64_t highest = highest_sequence_.value_or(packet.sequence);
  const std::int64_t sequence = highest + static_cast<std::int16_t>(packet.sequence - highest);
  highest_sequence_ = std::max(highest, sequence);

  Gathering own{{{sequence, Buffer(packet.payload.begin(), packet.payload.end())}},
                timestamp,
                packet.marker && field != 0,
                owner_.now()};
  if (field == 1) ancillary::mark_field(own.payloads.at(sequence), 1);
  Stamp& stamp = stamp_of(timestamp, sequence, packet);
  bool is_of_use = stamp.sighting.has_value();
  if (stamp.sighting) {
    stamp.waiting.take(std::move(own));
    if (!stamp.sighting->waits_since) place(stamp);
  } else if (stamp.placement) {
    is_of_use = gather(*stamp.placement, std::move(own));
  }
  close_due_frames();
  return is_of_use;
}

/// A timestamp that comes again behind others, and is no straggler, is from after a jump back.
DataFeed::Stamp& DataFeed::stamp_of(std::uint32_t timestamp, std::int64_t sequence, const Packet& packet) {
  for (Stamp& stamp : boost::adaptors::reverse(stamps_)) {
    if (stamp.timestamp == timestamp && owner_.now() < stamp.heard_at + kMaxDelay) {
      stamp.last_sequence = std::max(stamp.last_sequence, sequence);
      return stamp;
    }
    if (stamp.last_sequence < sequence && ticks_between(timestamp, stamp.timestamp) > 0 &&
        frames_between(rate_, timestamp, stamp.timestamp) > 0.5)
      break;
  }
  const auto sighting = sight({.timestamp = timestamp,
                               .packets = {packet.sequence, static_cast<std::uint16_t>(packet.sequence + 1)},
                               .arrival = owner_.now(),
                               .ntp = packet.ntp(ntp_extension_)});
  stamps_.push_back(
      {.timestamp = timestamp, .heard_at = owner_.now(), .sighting = sighting, .last_sequence = sequence});
  return stamps_.back();
}

void DataFeed::place(Stamp& stamp) {
  using Fate = Placement::Fate;
  Sighting& sighting = stamp.sighting.value();
  const ShowTime first_came = sighting.waits_since.value_or(sighting.arrival);
  sighting.arrival = owner_.timebase().show(owner_.now());
  const Placement placement =
      owner_.is_held_by(sender_) ? owner_.pairing().place(sighting) : Placement{Fate::kUntimed};
  const bool may_get_frame = placement.fate == Fate::kWaits || placement.fate == Fate::kTwins;
  if (may_get_frame && !placement.is_by_arrival && owner_.now() < stamp.heard_at + kLongestWait) {
    sighting.waits_since = first_came;
    offer_at_ = std::min(offer_at_, owner_.now() + kOfferEvery);
    return;
  }
  stamp.sighting.reset();
  Gathering packets = std::exchange(stamp.waiting, {});
  if (!placement.placed()) return drop_unplaced(placement.fate);
  if (placement.slipped) owner_.count_slip();
  stamp.placement = placement;
  if (!gather(placement, std::move(packets))) return drop("number_used");
  if (placement.periods_early > 0) owner_.count_late();
}

/// False if their frame has left, or has them already.
bool DataFeed::gather(const Placement& placement, Gathering packets) {
  const FrameNumber frame = placement.frame;
  const std::int64_t last = packets.payloads.rbegin()->first;
  OpenFrame* open = lookup(open_, frame);
  const std::int64_t next =
      open != nullptr ? open->packets.payloads.rbegin()->first + 1 : next_sequence_.value_or(last);
  marks_early_ |= frame == marked_frame_ && last >= next;
  if (packets.is_marked && placement.periods_early == 0) marked_frame_ = frame;
  if (open == nullptr && (frame == closed_frame_ || (frame < closed_frame_ && last < next))) {
    if (frame == closed_frame_ && last == next) next_sequence_ = last + 1;
    return false;
  }
  if (open == nullptr) open = &open_[frame];
  const bool is_new = !open->packets.payloads.contains(last);
  if (placement.periods_early > 0) {
    const MonoTime rest = packets.heard_at + rate_.period() * placement.periods_early + rate_.period() / 2;
    open->not_before = std::max(open->not_before, rest);
  } else {
    open->not_before = {};
  }
  open->packets.take(std::move(packets));
  return is_new;
}

/// A packet need not name its field (RFC 8331). Then one that is stamped between two frames is of the second.
std::optional<int> DataFeed::field_of(const Packet& packet) const {
  if (!is_interlaced_) return std::nullopt;
  if (const auto named = ancillary::field_of(packet.payload)) return named;
  const double frames = frames_between(rate_, owner_.frame_timestamp(), packet.timestamp);
  return std::abs(frames - std::floor(frames) - 0.5) < kOnTheGrid ? std::optional(1) : std::nullopt;
}

/// Its first field's timestamp. Senders round the half period either way, or leave it out.
std::uint32_t DataFeed::frame_of_second_field(std::uint32_t timestamp) const {
  const std::uint32_t half = field_ticks(rate_);
  if (!stamps_.empty() && timestamp - stamps_.back().timestamp <= half + 1) return stamps_.back().timestamp;
  const double frames = frames_between(rate_, owner_.frame_timestamp(), timestamp);
  return std::abs(frames - std::round(frames)) < kOnTheGrid ? timestamp : timestamp - half;
}

MonoTime DataFeed::due() const {
  return open_.empty() ? offer_at_ : std::min(offer_at_, due(open_.begin()->first, open_.begin()->second));
}

/// It is counted from the latest packet, since a frame's may be spread over its period. No next frame need
/// come to end it.
MonoTime DataFeed::due(FrameNumber frame, const OpenFrame& open) const {
  const Gathering& packets = open.packets;
  const MonoTime period_on = std::max(packets.heard_at + rate_.period(), open.not_before);
  if (!has_no_hole(packets) || (marks_ && !packets.is_marked)) return period_on + owner_.wait_for_leg();
  const bool has_room = owner_.timebase().show(period_on) <= rate_.capture(frame) + owner_.room();
  // Nothing says where a sender's very first frame begins, so that one waits.
  const bool believes_marker = packets.is_marked && !marks_early_ && next_sequence_;
  return believes_marker && !has_room ? std::max(packets.heard_at + kAfterMarker, open.not_before)
                                      : period_on;
}

bool DataFeed::has_no_hole(const Gathering& packets) const {
  const std::int64_t lowest = packets.payloads.begin()->first;
  return packets.payloads.rbegin()->first - lowest + 1 == std::ssize(packets.payloads) &&
         next_sequence_.value_or(lowest) == lowest;
}

void DataFeed::give_up() {
  if (offer_at_ <= owner_.now()) {
    offer_at_ = kNever;
    for (Stamp& stamp : stamps_) {
      if (stamp.sighting) place(stamp);
    }
  }
  close_due_frames();
}

/// A frame has also ended once the very next packet is of a later one.
void DataFeed::close_due_frames() {
  while (!open_.empty()) {
    const auto& [frame, open] = *open_.begin();
    const auto later = std::next(open_.begin());
    const bool is_followed = later != open_.end() && later->second.packets.payloads.begin()->first ==
                                                         open.packets.payloads.rbegin()->first + 1;
    if (!is_followed && owner_.now() < due(frame, open)) return;
    close_first(is_followed);
  }
}

void DataFeed::close_first(bool is_followed) {
  const auto closed = open_.extract(open_.begin());
  const Gathering& packets = closed.mapped().packets;
  if (!has_no_hole(packets)) findings.note_loss(owner_.now());
  std::vector<Bytes> payloads;
  for (const auto& [sequence, payload] : packets.payloads) payloads.emplace_back(payload);
  Buffer grain = ancillary::join(payloads);
  const bool is_whole =
      next_sequence_ && has_no_hole(packets) && (is_followed || (packets.is_marked && !marks_early_));
  if (!is_whole && owner_.pairing().has_twin()) grain.push_back(0);  // See is_partial_data.
  next_sequence_ = packets.payloads.rbegin()->first + 1;
  closed_frame_ = closed.key();

  if (ancillary::split(grain).size() > ancillary::kMaxPayloads) {
    note(Findings::Cause::kFormat,
         fmt::format("sends more data in a frame than {} full packets hold", ancillary::kMaxPayloads));
    return drop("format");
  }
  if (owner_.is_held_by(sender_)) owner_.air({closed_frame_, Pieces(grain), {}, packets.timestamp});
}

std::uint32_t picture_stamp_lead(const RtpInput& picture, const RtpInput& data) {
  if (picture.timing != data.timing || data.timing == Timing::kArrival) return 0;
  return static_cast<std::uint32_t>(std::llround(to_seconds(picture.offset - data.offset) * kTicksPerSecond));
}

}  // namespace framelock::rtp
