#include "venue/twins/frame_table.h"

#include <algorithm>
#include <cmath>

#include "show/show.h"

namespace framelock {
namespace {

constexpr std::int64_t kTicksPerSecond = 90'000;

}  // namespace

std::int64_t TickScale::ticks_in(Duration span) {
  return static_cast<std::int64_t>(__int128_t{span.count()} * kTicksPerSecond / std::nano::den);
}

std::int64_t TickScale::unwrap(std::uint32_t timestamp, std::uint32_t lead, ShowTime near) {
  const std::int64_t present = ticks_at(near);
  return present + static_cast<std::int32_t>(timestamp - lead - static_cast<std::uint32_t>(present));
}

double TickScale::period() const { return kTicksPerSecond / rate_.per_second(); }

std::int64_t TickScale::start_of(FrameNumber frame) const {
  return static_cast<std::int64_t>(__int128_t{frame} * rate_.seconds * kTicksPerSecond / rate_.frames);
}

FrameNumber TickScale::frame_of(std::int64_t ticks) const {
  return static_cast<FrameNumber>(((__int128_t{ticks} + 1) * rate_.frames - 1) /
                                  (__int128_t{rate_.seconds} * kTicksPerSecond));
}

double TickScale::periods_between(std::uint32_t from, std::uint32_t to) const {
  return static_cast<std::int32_t>(to - from) / period();
}

std::int64_t TickScale::same_clock_ticks() const { return ticks_in(kMaxDelay + 2 * rate_.period()); }

bool TickScale::has_passed(std::optional<std::uint32_t> furthest, std::uint32_t timestamp) const {
  if (!furthest) return false;
  const std::int64_t behind = static_cast<std::int32_t>(*furthest - timestamp);
  return behind >= 0 && behind <= 2 * same_clock_ticks();
}

std::optional<FrameTable::Entry> FrameTable::find(std::uint32_t timestamp, ShowTime now) const {
  FrameNumber end = kForever;
  for (auto segment = segments_.rbegin(); segment != segments_.rend(); end = segment++->first) {
    const std::int64_t ticks = TickScale::unwrap(timestamp, segment->lead, now);
    if (!claims(*segment, timestamp, now)) continue;
    if (std::abs(ticks - TickScale::ticks_at(now)) > scale_.same_clock_ticks()) break;
    const FrameNumber own = scale_.frame_of(ticks);
    const FrameNumber frame = std::max(own, segment->first);
    if (frame >= end || segment->is_by_arrival) break;
    return Entry{frame, frame - own, ticks - scale_.start_of(own), *segment};
  }
  return std::nullopt;
}

bool FrameTable::claims(const TableSegment& segment, std::uint32_t timestamp, ShowTime now) const {
  const std::int64_t ticks = TickScale::unwrap(timestamp, segment.lead, now);
  return ticks >= segment.from && std::abs(ticks - TickScale::ticks_at(now)) <= 2 * scale_.same_clock_ticks();
}

void FrameTable::lay(const TableSegment& segment, ShowTime now) {
  std::erase_if(segments_, [&](const TableSegment& later) { return later.first >= segment.first; });
  segments_.push_back(segment);
  const FrameNumber oldest = scale_.frame_of(TickScale::ticks_at(now) - scale_.same_clock_ticks());
  while (segments_.size() > 1 && segments_[1].first <= oldest) segments_.erase(segments_.begin());
}

bool FrameTable::knows_clock(std::uint32_t lead) const {
  return std::ranges::any_of(segments_, [&](const TableSegment& segment) {
    const std::int64_t apart = static_cast<std::int32_t>(lead - segment.lead);
    return segment.is_by_arrival || std::abs(apart) <= 2 * scale_.same_clock_ticks();
  });
}

}  // namespace framelock
