#include "rtp/data_feed.h"

#include <fmt/core.h>

#include <cmath>

#include "rtp/ancillary.h"
#include "rtp/media_clock.h"

namespace framelock::rtp {

bool DataFeed::add(const Packet& packet) {
  if (Mismatch mismatch = ancillary::check(packet.payload)) {
    note(Findings::Cause::kFormat, std::move(*mismatch));
    return false;
  }
  const auto field = ancillary::field_of(packet.payload);
  const std::uint32_t timestamp = field == 1 ? frame_of_second_field(packet.timestamp) : packet.timestamp;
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
  if (place == payloads_.rbegin()->first) frame_.marker = packet.marker && field != 0;
  if (const auto ntp = packet.ntp(ntp_extension_)) frame_.ntp = ntp;
  if (frame_.marker && has_no_hole()) close();
  return true;
}

/// Its first field's timestamp. Senders round the half period either way, or leave it out.
std::uint32_t DataFeed::frame_of_second_field(std::uint32_t timestamp) const {
  const std::uint32_t half = field_ticks(rate_);
  return timestamp - frame_.timestamp <= half + 1 ? frame_.timestamp : timestamp - half;
}

MonoTime DataFeed::poll() {
  // It is counted from the latest packet, since a frame's may be spread over its period.
  const MonoTime due = heard_at + rate_.period();
  if (!payloads_.empty() && owner_.now() >= due) close();
  return payloads_.empty() ? kNever : due;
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
  first_ = static_cast<std::uint16_t>(origin_ + payloads_.rbegin()->first + 1);
  payloads_.clear();
  closed_.push_back(frame_.timestamp);
  whole_at = owner_.now();

  if (ancillary::split(grain).size() <= ancillary::kMaxPayloads) return offer(frame_, grain);
  note(Findings::Cause::kFormat,
       fmt::format("sends more data in a frame than {} full packets hold", ancillary::kMaxPayloads));
  drop("format");
}

std::optional<FrameNumber> PictureClock::number(Rate rate, const Sighting& data) const {
  constexpr Duration kNear = 200ms;
  if (!last_) return std::nullopt;
  const Duration since = span_of(ticks_between(last_->first, data.timestamp));
  const FrameNumber frame = last_->second + std::llround(to_seconds(since) * rate.per_second());
  return std::abs(frame - data.frame) <= rate.frames_in(kNear) ? std::optional(frame) : std::nullopt;
}

}  // namespace framelock::rtp
