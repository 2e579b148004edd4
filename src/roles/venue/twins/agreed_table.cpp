#include "venue/twins/agreed_table.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "show/show.h"

namespace framelock {
namespace {

/// By then both twins have measured a jump back, and agreed on it.
constexpr Duration kTimeToFollowBack = 1s;

}  // namespace

void TableFloor::raise_to(const TableFloor& other) {
  first = std::max(first, other.first);
  from = std::max(from, other.from);
}

void AgreedTable::note_heard(const Sighting& sighting, std::uint32_t tie) {
  if (sighting.is_out_of_order) return;
  const ShowTime now = sighting.arrival;
  if (!is_heard(now) && twins_reach_.timestamp &&
      now - scale_.rate().capture(twins_reach_.frame) <= kMaxDelay)
    carried_.count(*twins_reach_.timestamp);
  carried_.note(sighting, tie, is_heard(now));
  if (last_heard_ && scale_.periods_between(*last_heard_, sighting.timestamp) < -0.5)
    jump_back_ = {now, sighting.sequence};
  last_heard_ = sighting.timestamp;
  heard_at_ = now;
}

void AgreedTable::note_used(const Sighting& sighting, FrameNumber frame) {
  if (frame > reach_.frame || !scale_.has_passed(reach_.timestamp, sighting.timestamp)) {
    if (reach_.timestamp && !scale_.has_passed(sighting.timestamp, *reach_.timestamp))
      earlier_reach_ = reach_;
    reach_.timestamp = sighting.timestamp;
    reach_.sequence = sighting.sequence;
  }
  reach_.frame = std::max(reach_.frame, frame);
  if (jump_back_ && sighting.waits_since.value_or(sighting.arrival) >= jump_back_->at) jump_back_.reset();
}

bool AgreedTable::is_heard(ShowTime now) const { return last_heard_ && now - heard_at_ <= kMaxDelay; }

std::optional<std::uint16_t> AgreedTable::went_back_at(ShowTime now) const {
  return jump_back_ && now - jump_back_->at < kTimeToFollowBack ? std::optional(jump_back_->sequence)
                                                                : std::nullopt;
}

bool AgreedTable::may_be_taken(const Sighting& sighting, const FrameTable::Entry& entry) const {
  const std::uint32_t period_begins = sighting.timestamp - static_cast<std::uint32_t>(entry.ticks_in);
  return carried_.may_clash(sighting, period_begins) || entry.frame <= carried_.last_lost_frame() ||
         (!sighting.is_out_of_order && scale_.has_passed(reach_.timestamp, period_begins));
}

bool AgreedTable::has_either_passed(std::uint32_t timestamp) const {
  return scale_.has_passed(reach_.timestamp, timestamp) ||
         scale_.has_passed(twins_reach_.timestamp, timestamp);
}

FrameNumber AgreedTable::last_in_use() const {
  return std::max({reach_.frame, twins_reach_.frame, table_.last() != nullptr ? table_.last()->first : 0});
}

bool AgreedTable::is_in_question(std::uint32_t timestamp, ShowTime now) const {
  if (!change_) return false;
  if (change_->reuses_timestamps || change_->segment.is_by_arrival) return true;
  const auto entry = table_.find(timestamp, now);
  return !entry || entry->frame >= change_->segment.first || table_.claims(change_->segment, timestamp, now);
}

TableFloor AgreedTable::floor(std::uint32_t lead) const {
  TableFloor floor{.first = std::max(reach_.frame, twins_reach_.frame) + 1};
  const auto raise_past = [&](std::uint32_t timestamp, FrameNumber frame) {
    const ShowTime used = scale_.rate().capture(frame);
    const std::int64_t ticks = TickScale::unwrap(timestamp, lead, used);
    if (std::abs(ticks - TickScale::ticks_at(used)) > 2 * scale_.same_clock_ticks()) return false;
    floor.from = std::max(floor.from, ticks + 1);
    return true;
  };
  if (earlier_reach_.timestamp) raise_past(*earlier_reach_.timestamp, earlier_reach_.frame);
  if (!reach_.timestamp || raise_past(*reach_.timestamp, reach_.frame)) return floor;
  // The stream has gone on to another clock since, and may have used all that the table had of this one.
  const std::vector<TableSegment>& segments = table_.segments();
  for (std::size_t next = 1; next < segments.size(); ++next) {
    const FrameNumber end = segments[next].first;
    raise_past(segments[next - 1].lead + static_cast<std::uint32_t>(scale_.start_of(end)) - 1, end);
  }
  return floor;
}

void AgreedTable::ask(const TableChange& change) {
  change_ = change;
  ++revision_;
}

void AgreedTable::publish(const std::optional<TableSegment>& segment, bool reuses_timestamps, ShowTime now) {
  if (segment) table_.lay(*segment, now);
  edition_ = std::max(now, edition_ + 1ns);
  change_.reset();
  ++revision_;
  reuses_timestamps_ = reuses_timestamps;
  if (reuses_timestamps) reuse_timestamps(went_back_at(now));
}

/// The table has followed the jump back at that sequence number. There may have been another since.
void AgreedTable::reuse_timestamps(std::optional<std::uint16_t> sequence) {
  reach_.timestamp.reset();
  earlier_reach_ = {};
  if (!jump_back_) return;
  given_up_until_ = std::max(given_up_until_, jump_back_->at);
  if (jump_back_->sequence != sequence) return;
  jump_back_.reset();
  carried_.forget();
}

bool AgreedTable::may_have_aired(const Sighting& sighting) const {
  const bool is_from_before_jump =
      !sighting.reorders && last_heard_ && scale_.periods_between(*last_heard_, sighting.timestamp) > 0.5;
  const auto jump = went_back_at(sighting.arrival);
  if (jump && sighting.is_out_of_order && static_cast<std::int16_t>(sighting.sequence - *jump) < 0)
    return true;
  return is_from_before_jump || sighting.waits_since.value_or(sighting.arrival) < given_up_until_;
}

void AgreedTable::hear(const TableReport& twins) {
  twins_reach_ = twins.reach;
  if (twins.edition <= edition_) return;
  table_ = FrameTable(scale_, twins.segments);
  edition_ = twins.edition;
  reuses_timestamps_ = twins.reuses_timestamps;
  const auto asked = std::exchange(change_, std::nullopt).value_or(TableChange{});
  if (reuses_timestamps_) reuse_timestamps(asked.went_back_at);
}

}  // namespace framelock
