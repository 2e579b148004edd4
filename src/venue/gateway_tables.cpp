#include "venue/gateway_tables.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "show/show.h"

namespace framelock {
namespace {

using Fate = Placement::Fate;

/// Data that is timed this near to its camera's pictures is on their clock. Lateness of up to this much may
/// be a delay that will pass.
constexpr Duration kNear = 200ms;
/// A follower that comes this many periods before its frame needs its picture's word, in case both have
/// jumped.
constexpr double kEarlyPeriods = 1.5;

std::uint32_t tie_by_arrival(const Sighting& sighting) {
  return TableFit::tie_of(sighting.timestamp, sighting.came);
}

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

void GatewayTables::open(Id flow, Essence essence) {
  const std::scoped_lock lock(mutex_);
  ++streams_.try_emplace(flow, flow, scale_, essence).first->second.opened;
}

void GatewayTables::close(Id flow) {
  const std::scoped_lock lock(mutex_);
  if (--streams_.at(flow).opened == 0) streams_.erase(flow);
}

void GatewayTables::pair(Id data, Id picture, std::uint32_t picture_lead) {
  const std::scoped_lock lock(mutex_);
  streams_.at(data).picture = picture;
  streams_.at(data).picture_lead = picture_lead;
}

void GatewayTables::forget(Id flow) {
  const std::scoped_lock lock(mutex_);
  Stream& stream = streams_.at(flow);
  Stream fresh(flow, scale_, stream.essence);
  fresh.opened = stream.opened;
  fresh.picture = stream.picture;
  fresh.picture_lead = stream.picture_lead;
  stream = std::move(fresh);
}

Placement GatewayTables::place(Id flow, const Sighting& sighting, const std::optional<ClockTie>& tie,
                               const TableRights& rights) {
  const std::scoped_lock lock(mutex_);
  Stream& stream = streams_.at(flow);
  const ShowTime now = sighting.arrival;
  stream.rights = rights;
  decide_alone_if_due(stream, now);
  const bool is_straggler = sighting.is_out_of_order && !sighting.reorders && stream.latest;
  if (!sighting.waits_since && !is_straggler) {
    stream.agreed.note_heard(sighting, !standing_.is_alone && !standing_.is_gone);
    if (stream.latest) stream.earlier_timestamp = stream.latest->timestamp;
    stream.latest = sighting;
    if (sighting.captured) stream.fit.note(sighting);
  } else if (!stream.latest || stream.agreed.may_have_aired(sighting)) {
    return {Fate::kUntimed};
  }
  // An odd timestamp decides nothing. It keeps its place if it has come on time for that, as after a delay.
  const bool is_odd = !sighting.captured && sighting.has_stamps;
  if (is_odd) {
    const auto entry = entry_for(stream, sighting.timestamp, now);
    if (!entry || !stream.tie) return {Fate::kUntimed};
    const std::uint32_t own = tie_by_arrival(sighting);
    const bool is_held_up = stream.fit.periods_late(entry->segment.lead, own) > 0 &&
                            is_near(entry->segment, own) && may_be_held_up(stream, entry->segment, now);
    if (!is_held_up && !stream.fit.suits(entry->segment, own)) return {Fate::kUntimed};
  }
  stream.tie = tie ? TableFit::tie_of(tie->timestamp, tie->captured) : tie_by_arrival(sighting);
  if (!standing_.has_news(now) || twin_decides_alone_ || (!rights.may_ask && !standing_.knows_twin(now)))
    return {Fate::kWaits};

  if (is_odd) return look_up(stream, sighting);
  if (stream.essence == Essence::kPicture) find_fill(stream, now);
  if (!stream.agreed.change() && sighting.timestamp == stream.latest->timestamp) steer(stream, sighting);
  return look_up(stream, sighting);
}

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

/// Asks for whatever change the stream's latest packet calls for.
void GatewayTables::steer(Stream& stream, const Sighting& sighting) {
  const ShowTime now = sighting.arrival;
  const std::uint32_t tie = *stream.tie;
  if (const Stream* const picture = picture_of(stream, now))
    return steer_to_picture(stream, *picture, sighting);
  const TableSegment* const last =
      silence(stream, now) <= kTableLife ? stream.agreed.table().last() : nullptr;
  if (!sighting.has_stamps) {
    if (last == nullptr || !last->is_by_arrival || !is_own(*last)) ask(stream, sighting, tie, true);
    return;
  }
  const auto entry = entry_for(stream, sighting.timestamp, now);
  if (!entry || !stream.fit.suits(entry->segment, tie)) {
    const bool is_from_before_change = last != nullptr && !last->is_by_arrival && !is_ahead(stream, now) &&
                                       (stream.fit.suits(*last, tie) || (entry && entry->segment != *last));
    has_been_out(stream, !is_from_before_change, now);
    if (!is_from_before_change && (!entry || !may_be_held_up(stream, entry->segment, now)))
      ask(stream, sighting, stream.fit.fresh_lead(sighting, tie), true);
    return;
  }
  if (entry->segment != *last && !is_ahead(stream, now)) return;
  const auto better =
      stream.fit.better_lead(last->lead, sighting, tie, standing_.is_alone ? 0s : kPatience + kNotice);
  if (has_been_out(stream, better.has_value(), now) && !is_ahead(stream, now))
    ask(stream, sighting, *better, standing_.is_alone);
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

/// Notes whether the table is out now, and returns whether that has outlasted the gateway's patience.
bool GatewayTables::has_been_out(Stream& stream, bool is_out, ShowTime now) const {
  stream.out_since = is_out ? std::optional(stream.out_since.value_or(now)) : std::nullopt;
  return is_out && (standing_.is_alone || now - *stream.out_since >= kPatience);
}

/// Whether the stream may only seem late, so that the segment is still true.
bool GatewayTables::may_be_held_up(const Stream& stream, const TableSegment& segment, ShowTime now) const {
  return !standing_.is_alone && stream.latest->is_free && !stream.agreed.went_back_at(now) &&
         stream.fit.periods_late(segment.lead, *stream.tie) > 0 && is_near(segment, *stream.tie) &&
         now - stream.out_since.value_or(now) < kPatience;
}

Placement GatewayTables::look_up(Stream& stream, const Sighting& sighting) {
  const ShowTime now = sighting.arrival;
  const Rate rate = scale_.rate();
  const TableSegment* const last = stream.agreed.table().last();
  if (last != nullptr && last->is_by_arrival) return place_by_arrival(stream, sighting);
  if (!sighting.has_stamps && picture_of(stream, now) == nullptr) return {Fate::kWaits};
  const auto entry = entry_for(stream, sighting.timestamp, now);
  // Any table would give the same to a cue that tells its own time, unless that lies between two frames.
  if (!entry && stream.essence == Essence::kData && !sighting.is_free && sighting.captured &&
      std::chrono::abs(*sighting.captured - rate.capture(sighting.frame)) < rate.period() / 4) {
    stream.agreed.note_used(sighting, sighting.frame);
    return {Fate::kPlaced, sighting.frame};
  }
  if (!entry || !may_use(stream, sighting, *entry)) return {Fate::kWaits};

  const auto last_lead = std::exchange(stream.last_lead, entry->segment.lead);
  Placement placement{Fate::kPlaced, entry->frame, entry->periods_early};
  placement.slipped = last_lead && std::abs(scale_.periods_between(*last_lead, entry->segment.lead)) > 0.5;
  if (is_spare(stream, sighting, *entry)) {
    placement.fate = Fate::kSpare;
  } else {
    stream.agreed.note_used(sighting, entry->frame);
  }
  return placement;
}

bool GatewayTables::may_use(const Stream& stream, const Sighting& sighting,
                            const FrameTable::Entry& entry) const {
  const ShowTime now = sighting.arrival;
  if (stream.agreed.is_in_question(sighting.timestamp, now)) return false;
  const double own_lateness = stream.fit.periods_late(entry.segment.lead, tie_by_arrival(sighting));
  if (stream.agreed.may_be_used_again(sighting, entry.segment.lead)) return false;
  if (const Stream* const picture = picture_of(stream, now)) {
    // A key airs only where its fill's table would put it.
    const auto pictures = picture->agreed.table().find(sighting.timestamp + stream.picture_lead, now);
    if (stream.essence == Essence::kPicture &&
        (!pictures || pictures->frame != entry.frame || !is_near(entry.segment, *stream.tie)))
      return false;
    return !sighting.is_free || own_lateness >= -kEarlyPeriods ||
           picture->agreed.has_either_passed(sighting.timestamp + stream.picture_lead);
  }
  return stream.fit.suits(entry.segment, *stream.tie) || may_be_held_up(stream, entry.segment, now);
}

/// A frame's picture is the first of its last period. A twin that may have missed that sends no other.
bool GatewayTables::is_spare(const Stream& stream, const Sighting& sighting,
                             const FrameTable::Entry& entry) const {
  if (stream.essence != Essence::kPicture || sighting.reorders) return false;
  if (entry.periods_early > 0) return true;
  if (standing_.is_alone) return false;
  const std::int32_t step = sighting.may_follow_loss
                                ? stream.fit.short_step()
                                : static_cast<std::int32_t>(sighting.timestamp - stream.earlier_timestamp);
  return step > 0 && step <= entry.ticks_in;
}

/// All that follow one picture are numbered alike, and by the one gateway that the segment names.
Placement GatewayTables::place_by_arrival(Stream& stream, const Sighting& sighting) {
  const ShowTime now = sighting.arrival;
  const TableSegment& segment = *stream.agreed.table().last();
  // A late gateway may still get what its twin has sent.
  const std::int64_t unused =
      TickScale::unwrap(sighting.timestamp, segment.lead, scale_.rate().capture(segment.first));
  const bool stands_still =
      sighting.timestamp == stream.earlier_timestamp && sighting.timestamp == stream.latest->timestamp;
  const bool may_have_aired = !standing_.is_alone && !stands_still && unused < segment.from &&
                              unused >= segment.from - scale_.same_clock_ticks();
  if (!is_own(segment)) return {.fate = Fate::kTwins, .is_by_arrival = true};
  if (stream.agreed.change() || may_have_aired || (sighting.is_out_of_order && !sighting.reorders))
    return {Fate::kUntimed};
  Stream* root = &stream;
  while (const Stream* const picture = picture_of(*root, now)) root = &streams_.at(picture->flow);

  FrameNumber frame = sighting.frame;
  const auto is_close = [&](FrameNumber other) {
    return std::abs(other - frame) <= scale_.rate().frames_in(kNear);
  };
  auto& numbered = root->by_arrival;
  const auto same = std::ranges::find_if(
      numbered, [&](const auto& each) { return each.first == sighting.timestamp && is_close(each.second); });
  if (same != numbered.end() && !stands_still) {
    frame = same->second;
  } else {
    numbered.push_front({sighting.timestamp, frame});
  }
  if (frame < segment.first) return {Fate::kSpare, frame};
  stream.agreed.note_used(sighting, frame);
  return {.fate = Fate::kPlaced, .frame = frame, .is_by_arrival = true};
}

bool GatewayTables::is_own(const TableSegment& by_arrival) const {
  return standing_.is_alone || by_arrival.is_firsts == standing_.is_first;
}

std::optional<FrameTable::Entry> GatewayTables::entry_for(const Stream& stream, std::uint32_t timestamp,
                                                          ShowTime now) const {
  return silence(stream, now) <= kTableLife ? stream.agreed.table().find(timestamp, now) : std::nullopt;
}

/// Null unless it is on the clock of pictures that either twin is getting.
const GatewayTables::Stream* GatewayTables::picture_of(const Stream& follower, ShowTime now) const {
  const Stream* const picture = lookup(streams_, follower.picture);
  if (picture == nullptr || silence(*picture, now) > kMaxDelay) return nullptr;
  if (follower.essence == Essence::kPicture) return picture;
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

/// How long neither twin has used the table. A follower's is in use while its picture's is the same.
Duration GatewayTables::silence(const Stream& stream, ShowTime now) const {
  const TableSegment* const last = stream.agreed.table().last();
  if (last == nullptr) return Duration::max();
  FrameNumber used = stream.agreed.last_in_use();
  if (const Stream* const picture = lookup(streams_, stream.picture);
      picture && has_same_end(stream, *picture))
    used = std::max(used, picture->agreed.last_in_use());
  return now - scale_.rate().capture(used);
}

/// Whether a segment has been laid with notice, and has yet to begin.
bool GatewayTables::is_ahead(const Stream& stream, ShowTime now) const {
  const TableSegment* const last = stream.agreed.table().last();
  return !standing_.is_alone && last != nullptr && last->from > TickScale::ticks_at(now);
}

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
  bool is_new_clock = true;
  for (const auto& [member, own_lead] : group) {
    floor.raise_to(member->agreed.floor(own_lead));
    // The twin uses a table for a little longer than this gateway may know.
    is_new_clock = is_new_clock && (silence(*member, now) > kTableLife + 2 * kNotice ||
                                    !member->agreed.table().knows_clock(own_lead));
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
  if (standing_.is_alone || (is_new_clock && rights.may_start && standing_.knows_twin(now)))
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

/// A twin that has not answered by now has stopped sending.
void GatewayTables::decide_alone_if_due(Stream& stream, ShowTime now) {
  if (!stream.agreed.change() || !standing_.has_news(now) || twin_decides_alone_) return;
  const TableChange asked = *stream.agreed.change();
  const bool has_stopped = standing_.is_alone || (decides_alone_ && now - alone_since_ >= kTimeToStop);
  // Frames that are numbered by arrival are in no table that a twin which returns could go on using.
  const TableSegment* const last = stream.agreed.table().last();
  const bool takes_over =
      standing_.is_gone && asked.segment.is_by_arrival && last != nullptr && last->is_by_arrival;
  if (!has_stopped && !takes_over && now - std::max(asked.asked, in_touch_since_) < TwinStanding::kWordLife)
    return;
  Changes changes;
  for (auto& [flow, member] : streams_) {
    const auto& change = member.agreed.change();
    if (!change || change->asker != asked.asker) continue;
    changes.emplace_back(&member, *change);
    if (asked.waiting_frame && now > asked.asked) member.agreed.give_up_waiting(now);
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
  if (!standing_.has_news(now)) in_touch_since_ = now;
  standing_ = standing;
  const bool decides_alone = standing.is_gone && now - standing.twin_said >= TwinStanding::kNewsLife;
  if (std::exchange(decides_alone_, decides_alone) != decides_alone) {
    alone_since_ = now;
    ++revision_;
  }
  twin_decides_alone_ = !standing.is_gone && std::ranges::any_of(twins, [](const auto& each) {
    return each.second.table.decides_alone;
  });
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
    const auto& change = report->table.change;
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
  }
}

}  // namespace framelock
