// Agreeing on a change with the twin.
#include <algorithm>
#include <cmath>
#include <utility>

#include "venue/twins/gateway_tables.h"

namespace framelock {
namespace {

/// No figure of an honest twin is this far out, and none must overflow.
bool is_wild(const TableReport& report, TickScale scale, ShowTime now) {
  const ShowTime latest = now + 4 * GatewayTables::kNotice;
  const FrameNumber last = scale.rate().frame_at(latest);
  const auto is_far = [&](FrameNumber frame) { return frame < -last || frame > last; };
  const auto is_far_segment = [&](const TableSegment& segment) {
    return is_far(segment.first) || segment.from > TickScale::ticks_at(latest);
  };
  const auto is_far_time = [&](ShowTime time) { return time < ShowTime{} || time > latest; };
  const TableChange change = report.change.value_or(TableChange{});
  return is_far_time(report.edition) || is_far(report.reach.frame) ||
         std::ranges::any_of(report.segments, is_far_segment) || is_far_segment(change.segment) ||
         is_far(change.waiting_frame.value_or(0)) || is_far_time(change.asked) ||
         is_far_time(change.in_time_until);
}

}  // namespace

/// An urgent change begins with the first timestamp that has not been used, and any other after notice.
void GatewayTables::ask(Stream& asker, const Sighting& sighting, std::uint32_t lead, bool is_urgent) {
  const TableRights& rights = asker.rights;
  const ShowTime now = sighting.arrival;
  const Rate rate = scale_.rate();
  if (!rights.may_ask) return;
  const Members group = members(asker, lead);
  if (std::ranges::any_of(group,
                          [](const auto& member) { return member.first->agreed.change().has_value(); }))
    return;
  const std::int64_t oldest = TickScale::ticks_at(now) - scale_.same_clock_ticks();
  TableFloor floor{std::max(rights.first, is_urgent ? scale_.frame_of(oldest) : rate.frame_at(now + kNotice)),
                   oldest};
  bool is_unused = true;
  for (const auto& [member, own_lead] : group) {
    floor.raise_to(member->agreed.floor(own_lead));
    // The twin uses a table for a little longer than this gateway may know.
    const Duration life =
        member->agreed.table().knows_clock(own_lead) ? kTableLife + 2 * kNotice : TwinStanding::kWordLife;
    is_unused = is_unused && silence(*member, now) > life;
  }
  TableChange change{.asker = asker.flow, .asked = now};
  if (is_urgent) {
    change.waiting_frame = scale_.frame_of(TickScale::unwrap(sighting.timestamp, lead, now));
    change.in_time_until = std::max(now, rate.capture(*change.waiting_frame) + sighting.room);
    // A gateway with no twin sees each packet once, whatever the table says of it later.
    change.reuses_timestamps =
        asker.agreed.went_back_at(now) &&
        (standing_.is_alone || std::ranges::all_of(group, [&](const auto& member) {
           return !member.first->agreed.is_heard(now) || member.first->agreed.went_back_at(now);
         }));
  } else {
    const std::uint32_t old_lead = asker.agreed.table().last()->lead;
    floor.from =
        std::max(floor.from, scale_.start_of(floor.first) + static_cast<std::int32_t>(old_lead - lead));
  }
  const bool is_by_arrival = !sighting.has_stamps && picture_of(asker, now) == nullptr;
  Changes changes;
  for (const auto& [member, own_lead] : group) {
    change.went_back_at = member->agreed.went_back_at(now);
    change.edition = member->agreed.edition();
    change.segment = {own_lead, floor.first, floor.from, is_by_arrival, is_by_arrival && standing_.is_first};
    changes.emplace_back(member, change);
    member->out_since.reset();
  }
  if (standing_.is_alone || (is_unused && rights.may_start && standing_.knows_twin(now)))
    return make(changes, now);
  for (const auto& [member, own] : changes) member->agreed.ask(own);
  decide_alone_if_due(asker, now);
}

/// Lays the segments past all that this gateway has used. What has waited for too long goes to a frame that
/// can still air, once the asker has had `answer_time` to hear.
void GatewayTables::make(const Changes& changes, ShowTime now, Duration answer_time) {
  TableFloor floor;
  for (const auto& [member, change] : changes) floor.raise_to(member->agreed.floor(change.segment.lead));
  // Timestamps can be used again only if both twins have seen the last packet from before the jump.
  const bool reuses = std::ranges::all_of(changes, [&](const auto& each) {
    const auto& [member, change] = each;
    const bool is_silent = !change.went_back_at && !member->agreed.is_heard(now);
    return change.reuses_timestamps &&
           (standing_.is_alone || is_silent ||
            (change.went_back_at && change.went_back_at == member->agreed.went_back_at(now)));
  });
  for (const auto& [member, change] : changes) {
    TableSegment segment = change.segment;
    segment.first = std::max(segment.first, floor.first);
    const FrameNumber overdue = scale_.rate().frame_at(ShowTime(now + answer_time - change.in_time_until));
    if (change.waiting_frame && overdue > 0)
      segment.first = std::max(segment.first, *change.waiting_frame + overdue);
    segment.from =
        reuses ? TickScale::ticks_at(now) - scale_.same_clock_ticks() : std::max(segment.from, floor.from);
    member->agreed.publish(segment, reuses, now);
  }
}

void GatewayTables::answer(const Changes& changes, ShowTime now) {
  const auto asker =
      std::ranges::find_if(changes, [](const auto& each) { return each.first->flow == each.second.asker; });
  const Stream* const stream = asker != changes.end() ? asker->first : nullptr;
  const TableChange& change = stream != nullptr ? asker->second : changes.front().second;
  const bool hears_it = stream != nullptr && stream->tie && stream->latest->arrival > change.asked - kNear;
  // Either twin may ask about data, and one that hears it late must move nothing.
  if (hears_it && stream->essence == Essence::kData &&
      stream->agreed.table().knows_clock(change.segment.lead)) {
    const bool is_late =
        stream->fit.periods_late(change.segment.lead, *stream->tie) < -TableFit::kStepPeriods;
    const auto entry = entry_for(*stream, stream->latest->timestamp, now);
    if (is_late && entry && stream->fit.suits(entry->segment, *stream->tie) && !picture_of(*stream, now))
      return asker->first->agreed.publish(std::nullopt, false, now);
  }
  make(changes, now, hears_it ? 0s : now - change.asked);
}

/// For pictures that this gateway has asked to number by arrival in its twin's place. Routers tell nothing to
/// a twin that is gone, and the first news that it gets on its return has the request.
bool GatewayTables::has_twins_lease_ended(const Stream& stream, ShowTime now) const {
  const TableChange& asked = *stream.agreed.change();
  const TableSegment* const last = stream.agreed.table().last();
  const Duration round_trip = 2 * std::max(standing_.heard - standing_.routers_said, 0ns);
  return stream.essence == Essence::kPicture && asked.segment.is_by_arrival && last != nullptr &&
         last->is_by_arrival && standing_.is_gone &&
         now - std::max(asked.asked, twin_gone_since_) > round_trip && now > lease_.twins_end();
}

/// A twin that has not answered by now has stopped sending.
void GatewayTables::decide_alone_if_due(Stream& stream, ShowTime now) {
  if (!stream.agreed.change() || !standing_.has_news(now) || twin_decides_alone_) return;
  const TableChange asked = *stream.agreed.change();
  const bool has_stopped = standing_.is_alone || (decides_alone_ && now - alone_since_ >= kTimeToStop) ||
                           now - std::max(asked.asked, in_touch_since_) >= TwinStanding::kWordLife;
  if (!has_stopped && !has_twins_lease_ended(stream, now)) return;
  Changes changes;
  for (auto& [flow, member] : streams_) {
    const auto& change = member.agreed.change();
    if (!change || change->asker != asked.asker) continue;
    changes.emplace_back(&member, *change);
    if (asked.waiting_frame && now > asked.asked) member.agreed.give_up_waiting(now);
    if (!has_stopped) member.twins_until = twin_gone_since_ + TwinStanding::kNewsLife + kTimeToStop;
  }
  make(changes, now);
}

void GatewayTables::set_place(bool is_alone, bool is_first) {
  const std::scoped_lock lock(mutex_);
  standing_.is_alone = is_alone;
  standing_.is_first = is_first;
  if (is_alone) twin_decides_alone_ = false;
}

void GatewayTables::hear(const TwinStanding& standing, const std::map<Id, TwinReport>& twins) {
  const std::scoped_lock lock(mutex_);
  const ShowTime now = std::max(standing.heard, standing.routers_said);
  first_heard_ = std::min(first_heard_, now);
  if (!standing_.has_news(now) || (standing_.is_gone && !standing.is_gone)) in_touch_since_ = now;
  // The twin may have sent what waits here: under editions that this gateway has missed, or under an answer
  // that it forgets as it restarts.
  const bool has_just_gone = standing.is_gone && !standing_.is_gone;
  if (has_just_gone) twin_gone_since_ = now;
  const bool is_back = now > first_heard_ && !standing_.has_news(now);
  for (auto& [flow, stream] : streams_) {
    if (is_back || (has_just_gone && stream.agreed.change())) stream.agreed.give_up_waiting(now);
  }
  standing_ = standing;
  if (standing.twin_lacks_time) twin_has_news_until_ = now + TwinStanding::kNewsLife;
  const bool decides_alone =
      !standing.lacks_time && standing.is_gone && now - standing.twin_said >= TwinStanding::kNewsLife;
  if (std::exchange(decides_alone_, decides_alone) != decides_alone) {
    alone_since_ = std::max(now, twin_has_news_until_);
    ++revision_;
  }
  twin_decides_alone_ = !standing.is_gone && std::ranges::any_of(twins, [](const auto& each) {
    return each.second.table.decides_alone;
  });
  lease_.hear(standing, twins, decides_alone_);
  std::map<Id, Changes> asked;
  for (auto& [flow, stream] : streams_) {
    const TwinReport* const report = lookup(twins, flow);
    if (report == nullptr || is_wild(report->table, scale_, now)) continue;
    stream.agreed.hear(report->table);
    // A gateway that lacks the fill, or the key, cannot find that they share a clock.
    const Stream* const fill = lookup(streams_, report->table.follows);
    if (fill != nullptr && fill->flow < flow && fill->essence == Essence::kPicture &&
        stream.essence == Essence::kPicture && stream.picture == Id{} && !(fill->latest && stream.latest))
      stream.picture = fill->flow;
    auto change = report->table.change;
    // Before its restart, this gateway may have used any timestamp.
    if (change && change->asked < first_heard_)
      change->segment.from = std::max(change->segment.from, TickScale::ticks_at(first_heard_));
    stream.may_have_answered =
        change && change->asked < first_heard_ && standing.twin_said < first_heard_ + kTimeToStop;
    if (stream.may_have_answered) continue;
    if (change && !standing.is_gone && !twin_decides_alone_ && change->edition == stream.agreed.edition())
      asked[change->asker].emplace_back(&stream, *change);
  }
  for (const auto& [asker, changes] : asked) {
    // If both have asked at once, the second gateway answers.
    const auto has_asked_too = [](const auto& each) { return each.first->agreed.change().has_value(); };
    if (!standing.is_first || std::ranges::none_of(changes, has_asked_too)) answer(changes, now);
  }
  for (auto& [flow, stream] : streams_) decide_alone_if_due(stream, now);
}

void GatewayTables::add_to(std::map<Id, TwinReport>& reports) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [flow, stream] : streams_) {
    if (stream.essence == Essence::kSound) continue;
    TwinReport& report = reports.try_emplace(flow, TwinReport{.has_ended = true}).first->second;
    report.revision += revision_ + stream.agreed.revision();
    report.table = stream.agreed.report();
    report.table.follows = stream.picture;
    report.table.decides_alone = decides_alone_;
    report.table.news_delay = lease_.news_delay();
  }
}

}  // namespace framelock
