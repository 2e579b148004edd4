// Which streams are on one clock, and so get the same segments.
#include <algorithm>
#include <cmath>
#include <utility>

#include "venue/twins/gateway_tables.h"

namespace framelock {

/// Of the pictures on one clock, the lowest flow is followed by the rest, until one has been far from it for
/// a while.
void GatewayTables::find_fill(Stream& key, ShowTime now) {
  if (const Stream* const fill = lookup(streams_, key.picture)) {
    const TableSegment* const last = fill->agreed.table().last();
    const bool is_far =
        last != nullptr && !last->is_by_arrival &&
        (!is_near(*last, *key.tie) || key.fit.periods_late(last->lead, *key.tie) < -kEarlyPeriods);
    key.apart_since = is_far ? std::optional(key.apart_since.value_or(now)) : std::nullopt;
    if (!has_other_offset(key, *fill) && now - key.apart_since.value_or(now) < kNotice) return;
  }
  key.picture = {};
  key.apart_since.reset();
  for (const auto& [flow, other] : streams_) {
    if (flow >= key.flow || key.picture != Id{}) break;
    if (share_clock(key, other)) key.picture = flow;
  }
}

/// A follower gets its picture's changes with it. It asks for one only if it has come onto that clock since.
void GatewayTables::steer_to_picture(Stream& follower, const Stream& picture, const Sighting& sighting) {
  const ShowTime now = sighting.arrival;
  const auto pictures = picture.agreed.table().find(sighting.timestamp + follower.picture_lead, now);
  if (!pictures || picture.agreed.change() || picture.agreed.table().last()->is_by_arrival) return;
  if (has_same_end(follower, picture) && silence(follower, now) <= kTableLife) return;
  const auto entry = entry_for(follower, sighting.timestamp, now);
  if (entry && entry->segment != *follower.agreed.table().last() && !is_ahead(follower, now)) return;
  const bool is_urgent =
      !entry || standing_.is_alone ||
      std::abs(entry->frame - pictures->frame) > (follower.essence == Essence::kData ? 1 : 0);
  if (is_urgent || !(is_ahead(picture, now) || is_ahead(follower, now)))
    ask(follower, sighting, pictures->segment.lead - follower.picture_lead, is_urgent);
}

/// Null unless it is on the clock of pictures that either twin is getting.
const GatewayTables::Stream* GatewayTables::picture_of(const Stream& follower, ShowTime now) const {
  const Stream* const picture = lookup(streams_, follower.picture);
  if (picture == nullptr) return nullptr;
  const bool is_in_use = silence(*picture, now) <= kMaxDelay;
  // A key waits with a fill that has no frames for now, or the two would lay tables of their own.
  if (follower.essence == Essence::kPicture)
    return is_in_use || picture->agreed.is_heard(now) ? picture : nullptr;
  if (!is_in_use) return nullptr;
  const TableSegment& last = *picture->agreed.table().last();
  if (last.is_by_arrival) return has_same_end(follower, *picture) ? picture : nullptr;
  return follower.tie && is_near(last, *follower.tie + follower.picture_lead) ? picture : nullptr;
}

/// A new `offset_ms` moves no other camera.
bool GatewayTables::has_other_offset(const Stream& key, const Stream& fill) {
  return key.essence == Essence::kPicture && key.latest && fill.latest &&
         key.latest->offset != fill.latest->offset;
}

bool GatewayTables::has_same_end(const Stream& follower, const Stream& picture) {
  const TableSegment* const own = follower.agreed.table().last();
  const TableSegment* const pictures = picture.agreed.table().last();
  return own != nullptr && pictures != nullptr && own->lead + follower.picture_lead == pictures->lead &&
         own->is_by_arrival == pictures->is_by_arrival;
}

bool GatewayTables::is_near(const TableSegment& segment, std::uint32_t tie) const {
  const double near = std::max(to_seconds(kNear) * scale_.rate().per_second(), kEarlyPeriods);
  return std::abs(scale_.periods_between(tie, segment.lead) + 0.5) <= near;
}

/// Whether two pictures come from one machine with the same timestamps, at much the same time.
bool GatewayTables::share_clock(const Stream& one, const Stream& other) const {
  if (other.essence != Essence::kPicture || !other.tie) return false;
  const Sighting& own = *one.latest;
  const Sighting& others = *other.latest;
  const double ticks_off_grid =
      std::remainder(scale_.periods_between(own.timestamp, others.timestamp), 1) * scale_.period();
  return own.sender.ip == others.sender.ip && own.offset == others.offset && own.is_free == others.is_free &&
         std::chrono::abs(own.arrival - others.arrival) <= kNear &&
         (others.timestamp == one.earlier_timestamp || std::abs(ticks_off_grid) < 1.5) &&
         std::abs(scale_.periods_between(*one.tie, *other.tie)) <= 0.5;
}

/// A fill that starts after its key takes up the key's timing.
std::uint32_t GatewayTables::fresh_lead(Stream& stream, const Sighting& sighting) {
  const bool starts = stream.essence == Essence::kPicture && stream.agreed.table().last() == nullptr;
  for (const auto& [flow, key] : streams_) {
    const TableSegment* const keys = key.agreed.table().last();
    if (starts && keys != nullptr && share_clock(stream, key) && stream.fit.suits(*keys, *stream.tie))
      return keys->lead;
  }
  return stream.fit.fresh_lead(sighting, *stream.tie);
}

/// The asker, and all that follow it, but for data that is on another clock.
GatewayTables::Members GatewayTables::members(Stream& asker, std::uint32_t lead) {
  Members members{{&asker, lead}};
  for (std::size_t index = 0; index < members.size(); ++index) {
    const auto [picture, pictures_lead] = members[index];
    for (auto& [flow, follower] : streams_) {
      if (follower.picture != picture->flow || has_other_offset(follower, *picture)) continue;
      const bool is_on_clock =
          follower.essence == Essence::kPicture || follower.agreed.table().last() == nullptr ||
          has_same_end(follower, *picture) ||
          (follower.tie && is_near({pictures_lead}, *follower.tie + follower.picture_lead));
      if (is_on_clock) members.emplace_back(&follower, pictures_lead - follower.picture_lead);
    }
  }
  return members;
}

}  // namespace framelock
