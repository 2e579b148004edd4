#include "rtp/data_feed.h"

#include <fmt/core.h>

#include <cmath>

#include "rtp/ancillary.h"
#include "rtp/media_clock.h"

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

bool DataFeed::add(const Packet& packet) {
  if (Mismatch mismatch = ancillary::check(packet.payload)) {
    note(Findings::Cause::kFormat, std::move(*mismatch));
    return false;
  }
  const auto field = field_of(packet);
  const std::uint32_t timestamp = field == 1 ? frame_of_second_field(packet.timestamp) : packet.timestamp;
  marks_ |= packet.marker;
  marks_early_ |= frame_.marker && timestamp == frame_.timestamp &&
                  static_cast<std::int16_t>(packet.sequence - last_) > 0;
  if (std::ranges::count(closed_, timestamp) > 0) return false;
  if (!payloads_.empty() && timestamp != frame_.timestamp) close();
  if (payloads_.empty()) {
    frame_ = {.timestamp = timestamp, .arrival = owner_.now()};
    origin_ = packet.sequence;
  }
  const int place = static_cast<std::int16_t>(packet.sequence - origin_);
  if (payloads_.size() == kMaxPackets ||
      !payloads_.try_emplace(place, packet.payload.begin(), packet.payload.end()).second)
    return false;
  if (field == 1) ancillary::mark_field(payloads_.at(place), 1);
  if (place == payloads_.rbegin()->first) {
    frame_.marker = packet.marker && field != 0;
    last_ = packet.sequence;
  }
  if (const auto ntp = packet.ntp(ntp_extension_)) frame_.ntp = ntp;
  return true;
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
  if (timestamp - frame_.timestamp <= half + 1) return frame_.timestamp;
  const double frames = frames_between(rate_, owner_.frame_timestamp(), timestamp);
  return std::abs(frames - std::round(frames)) < kOnTheGrid ? timestamp : timestamp - half;
}

/// It is counted from the latest packet, since a frame's may be spread over its period.
MonoTime DataFeed::due() const {
  if (payloads_.empty()) return kNever;
  // Nothing says where a sender's very first frame begins, so that one waits.
  const bool seems_whole = frame_.marker && !marks_early_ && first_ && has_no_hole();
  return heard_at + (seems_whole ? kAfterMarker : rate_.period());
}

bool DataFeed::has_no_hole() const {
  const int lowest = payloads_.begin()->first;
  return payloads_.rbegin()->first - lowest + 1 == std::ssize(payloads_) &&
         (!first_ || first_ == static_cast<std::uint16_t>(origin_ + lowest));
}

void DataFeed::close() {
  if (!has_no_hole()) findings.note_loss(owner_.now());
  std::vector<Bytes> payloads;
  for (const auto& [place, payload] : payloads_) payloads.emplace_back(payload);
  const Buffer grain = ancillary::join(payloads);
  first_ = static_cast<std::uint16_t>(last_ + 1);
  payloads_.clear();
  closed_.push_back(frame_.timestamp);
  whole_at = owner_.now();

  if (ancillary::split(grain).size() <= ancillary::kMaxPayloads) return offer(frame_, grain);
  note(Findings::Cause::kFormat,
       fmt::format("sends more data in a frame than {} full packets hold", ancillary::kMaxPayloads));
  drop("format");
}

std::uint32_t picture_stamp_lead(const RtpInput& picture, const RtpInput& data) {
  if (picture.timing != data.timing || data.timing == Timing::kArrival) return 0;
  return static_cast<std::uint32_t>(std::llround(to_seconds(picture.offset - data.offset) * kTicksPerSecond));
}

std::optional<FrameNumber> PictureClock::number(Rate rate, const Sighting& data,
                                                const std::optional<Cadence>& twins) const {
  constexpr Duration kNear = 200ms;
  const bool has_pictures =
      last_ && std::chrono::abs(span_of(ticks_between(last_->timestamp, data.timestamp))) <= kNear;
  std::optional<Cadence> cadence = has_pictures || !twins ? last_ : twins;
  if (!cadence) return std::nullopt;
  // A half rounds the same way before the picture as after it.
  const double frames = frames_between(rate, cadence->timestamp, data.timestamp);
  cadence->count += static_cast<FrameNumber>(std::floor(frames + 0.5));
  const FrameNumber frame = cadence->frame();
  return std::abs(frame - data.frame) <= rate.frames_in(kNear) ? std::optional(frame) : std::nullopt;
}

}  // namespace framelock::rtp
