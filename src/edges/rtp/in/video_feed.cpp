#include "rtp/in/video_feed.h"

#include <fmt/core.h>

#include "rtp/formats/fields.h"
#include "rtp/formats/jpeg_xs_picture.h"
#include "rtp/formats/media_clock.h"
#include "show/show.h"

namespace framelock::rtp {

VideoFeed::VideoFeed(const Setup& setup, const VideoFormat& format, int ntp_extension, bool paced,
                     bool is_half_rate)
    : Feed(setup),
      format_(format),
      own_rate_{rate_.frames, rate_.seconds * (is_half_rate ? 2 : 1)},
      assembler_(
          format.encoding, own_rate_.period(), ntp_extension, [this](const Frame& frame) { on_frame(frame); },
          std::bind_front(&VideoFeed::on_payload, this), setup.pool),
      diagnosis_(format, own_rate_, paced, findings, is_half_rate) {}

bool VideoFeed::add(const Packet& packet) {
  // Some senders give both fields one timestamp, which is all that tells the assembler's frames apart.
  Packet apart = packet;
  const bool names_second = is_second_field(packet.payload);
  if (names_second) in_second_field_ = {.sequence = packet.sequence, .timestamp = packet.timestamp};
  // A packet with no samples names no field.
  const bool ends_second = in_second_field_ && in_second_field_->timestamp == packet.timestamp &&
                           static_cast<std::int16_t>(packet.sequence - in_second_field_->sequence) > 0 &&
                           payload_format(format_.encoding).is_blank(packet.payload);
  apart.timestamp += names_second || ends_second ? 1 : 0;
  return assembler_.add(owner_.now(), apart, owner_.held_for());
}

bool VideoFeed::is_second_field(Bytes payload) const {
  return format_.interlaced && payload_format(format_.encoding).is_second_field(payload);
}

bool VideoFeed::pairs_with_first_field(std::uint32_t timestamp) const {
  if (!first_field_) return false;
  const Duration apart = span_of(ticks_between(first_field_->timestamp, timestamp));
  return apart >= 0s && apart < rate_.period();
}

bool VideoFeed::on_payload(std::uint32_t timestamp, bool is_first, Bytes payload) {
  const auto extend = payload_format(format_.encoding).extend;
  if (extend == nullptr) return false;
  if (is_first && is_second_field(payload)) {
    // Slices leave before the fields are paired, and cannot be called back.
    const bool follows_on = pairs_with_first_field(timestamp) &&
                            first_field_->timestamp == sliced_timestamp_ && so_far_.size() == picture_.size();
    if (!follows_on) slices_ = {};
  } else if (is_first) {
    sliced_timestamp_ = timestamp;
    slices_ = owner_.begin_slices(sender_, timestamp);
    so_far_.clear();
  }
  if (!slices_) return false;
  extend(format_, payload, so_far_);
  slices_(so_far_);
  return true;
}

void VideoFeed::on_frame(const Frame& frame) {
  if (is_second_field(frame.payloads[0])) return on_second_field(frame);
  if (std::exchange(first_field_, std::nullopt)) drop("incomplete");
  if (const int lost = diagnosis_.examine(owner_.now(), frame); lost > 0) drop("incomplete", lost);
  if (!unpack(frame, picture_)) return;
  if (!format_.interlaced) return offer_picture(frame);
  first_field_ = frame;
  first_field_->payloads = {};
}

/// Two fields are of one frame only if no packet lies between them, and no pause.
void VideoFeed::on_second_field(const Frame& second) {
  diagnosis_.examine_second_field(owner_.now(), second);
  const bool is_timely = pairs_with_first_field(second.timestamp);
  std::optional<Frame> frame = std::exchange(first_field_, std::nullopt);
  if (!frame) return;
  if (!is_timely || frame->packets.end != second.packets.first) return drop("incomplete");
  if (!unpack(second, second_field_)) return;
  // Twin receivers count a frame's packets from its first field's boxes.
  if (format_.encoding == Encoding::kJpegXs &&
      jpeg_xs::box_bytes(jpeg_xs::head_of(picture_)) != jpeg_xs::box_bytes(jpeg_xs::head_of(second_field_)))
    return refuse("sends fields whose boxes differ, which RFC 9134 forbids");
  add_second_field(picture_, second_field_);
  frame->packets.end = second.packets.end;
  offer_picture(*frame);
}

bool VideoFeed::unpack(const Frame& frame, Pieces& picture) {
  // Now and then a packet of sound passes for a frame of H.264.
  if (frame.state != Frame::State::kWhole ||
      (!owner_.is_held_by(sender_) && findings.is_other_media(owner_.now()))) {
    drop(frame.state == Frame::State::kHoled ? "incomplete" : "format");
    return false;
  }
  picture.clear();
  Mismatch mismatch = payload_format(format_.encoding).unpack(format_, frame.payloads, picture);
  picture.hold(frame.store);
  if (mismatch) refuse(std::move(*mismatch));
  return !mismatch;
}

void VideoFeed::offer_picture(const Frame& frame) {
  if (picture_.size() > kMaxFrameBytes)
    return refuse(fmt::format("sends frames of over {} bytes", kMaxFrameBytes));
  whole_at = owner_.now();
  auto sighting = sight(frame);
  if (!sighting) return;
  if (leaps_ahead(*sighting)) return drop("timing");
  place(*sighting, frame);
  const Duration step =
      span_of(ticks_between(std::exchange(last_timestamp_, frame.timestamp), frame.timestamp));
  if (!sighting->may_follow_loss)
    leaves_gaps_ =
        (format_.encoding == Encoding::kH264 ? std::chrono::abs(step) : step) > rate_.period() * 3 / 2;
  // A camera at the full rate has another picture for the second frame, which the twin may be sending.
  if (own_rate_ == rate_ || !leaves_gaps_) return;
  // As if it had been sent again a period later, so that twins agree on the second frame as on any other.
  sighting->timestamp += timestamp_of(rate_, 1);
  sighting->frame += 1;
  sighting->came += rate_.period();
  if (sighting->captured) *sighting->captured += rate_.period();
  sighting->may_follow_loss = false;
  place(*sighting, frame);
}

void VideoFeed::place(Sighting sighting, const Frame& frame) {
  last_sighting_ = sighting;
  sighting.reorders = format_.encoding == Encoding::kH264;
  sighting.is_out_of_order |= sighting.reorders;
  const Placement placement = owner_.pairing().place(sighting);
  if (placement.slipped) owner_.count_slip();
  if (!placement.placed()) return drop_unplaced(placement.fate);
  owner_.air(
      {placement.frame, picture_, frame.packets, sighting.timestamp, sighting.timestamp != frame.timestamp});
}

/// A timestamp that has gained about a period on its arrival, and skips a frame though no packet is missing,
/// may be wrong. It would then air at another picture's instant, so only the next picture is believed.
bool VideoFeed::leaps_ahead(const Sighting& picture) {
  const auto last = std::exchange(last_sighting_, picture);
  if (!last || picture.is_free || picture.may_follow_loss || format_.encoding == Encoding::kH264)
    return false;
  const Duration step = span_of(ticks_between(last->timestamp, picture.timestamp));
  const Duration apart = picture.came - last->came;
  return apart >= rate_.period() / 2 && step - std::max(apart, rate_.period()) > rate_.period() * 3 / 4;
}

void VideoFeed::refuse(std::string mismatch) {
  whole_at = owner_.now();
  note(Findings::Cause::kFormat, std::move(mismatch));
  drop("format");
}

}  // namespace framelock::rtp
