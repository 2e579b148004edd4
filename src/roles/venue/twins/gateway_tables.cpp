// Giving a packet its frame.
#include "venue/twins/gateway_tables.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framelock {
namespace {

using Fate = Placement::Fate;

/// Viewers do not notice a picture that is this far behind its sound (ITU-R BT.1359).
constexpr Duration kUnnoticedLag = 45ms;

std::uint32_t tie_by_arrival(const Sighting& sighting) {
  return TableFit::tie_of(sighting.timestamp, sighting.came);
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
    const ShowTime captured =
        tie && !rights.hears_late ? tie->captured : sighting.captured.value_or(sighting.came);
    stream.agreed.note_heard(sighting, TableFit::tie_of(sighting.timestamp, captured));
    if (stream.latest) stream.earlier_timestamp = stream.latest->timestamp;
    stream.latest = sighting;
    if (stream.essence == Essence::kPicture && !standing_.is_alone) stream.takeover.note_heard(sighting);
    if (sighting.captured) stream.fit.note(sighting);
  } else if (!stream.latest || stream.agreed.may_have_aired(sighting)) {
    return {Fate::kUntimed};
  }
  // An odd timestamp decides nothing. It keeps its place if it has come on time for that, as after a delay.
  const bool is_odd = !sighting.captured && sighting.has_stamps;
  if (is_odd) {
    const auto entry = entry_for(stream, sighting.timestamp, now);
    if (!entry || !stream.tie || rights.hears_late) return {Fate::kUntimed};
    const std::uint32_t own = tie_by_arrival(sighting);
    const bool is_held_up = stream.fit.periods_late(entry->segment.lead, own) > 0 &&
                            is_near(entry->segment, own) && may_be_held_up(stream, entry->segment, now);
    if (!is_held_up && !stream.fit.suits(entry->segment, own)) return {Fate::kUntimed};
  }
  stream.tie = tie ? TableFit::tie_of(tie->timestamp, tie->captured) : tie_by_arrival(sighting);
  if (!standing_.has_news(now) || twin_decides_alone_ || (!rights.may_ask && !standing_.knows_twin(now)))
    return {Fate::kWaits};
  if (stream.may_have_answered && now < first_heard_ + TwinStanding::kWordLife) return {Fate::kWaits};

  if (is_odd) return look_up(stream, sighting);
  if (stream.essence == Essence::kPicture) find_fill(stream, now);
  if (!stream.agreed.change() && sighting.timestamp == stream.latest->timestamp) steer(stream, sighting);
  return look_up(stream, sighting);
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
      ask(stream, sighting, fresh_lead(stream, sighting), true);
    return;
  }
  if (entry->segment != *last && !is_ahead(stream, now)) return;
  const auto better =
      stream.fit.better_lead(last->lead, sighting, tie, standing_.is_alone ? 0s : kPatience + kNotice);
  if (has_been_out(stream, better.has_value(), now) && !is_ahead(stream, now))
    ask(stream, sighting, *better, standing_.is_alone);
}

/// Notes whether the table is out now, and returns whether that has outlasted the gateway's patience.
bool GatewayTables::has_been_out(Stream& stream, bool is_out, ShowTime now) const {
  stream.out_since = is_out ? std::optional(stream.out_since.value_or(now)) : std::nullopt;
  return is_out && (standing_.is_alone || now - *stream.out_since >= kPatience);
}

/// Whether the stream may only seem late, so that the segment is still true. A delay may also lift for a
/// moment. Pictures that keep their frames then are known to lag, so they may do so only a little.
bool GatewayTables::may_be_held_up(const Stream& stream, const TableSegment& segment, ShowTime now) const {
  const Duration late = scaled(scale_.rate().period(), stream.fit.periods_late(segment.lead, *stream.tie));
  const bool may_have_lifted = stream.essence == Essence::kPicture && late >= -kUnnoticedLag &&
                               now - stream.agreed.steady_since() > kPatience;
  return !standing_.is_alone && stream.latest->is_free && !stream.agreed.went_back_at(now) &&
         (late > 0s || may_have_lifted) && is_near(segment, *stream.tie) &&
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
  // After a jump back it is as late as the jump was long, until the table has followed.
  if (sighting.is_free && stream.agreed.went_back_at(now) && own_lateness > TableFit::kStepPeriods)
    return false;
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
  if (sighting.is_free && stream.agreed.may_be_taken(sighting, entry)) return true;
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
                              unused >= segment.from - 2 * scale_.same_clock_ticks();
  if (!is_own(segment)) {
    if (!stream.rights.has_own_packets) stream.takeover.leave_to_twin(now);
    return {.fate = Fate::kTwins, .is_by_arrival = true};
  }
  Stream* root = &stream;
  while (const Stream* const picture = picture_of(*root, now)) root = &streams_.at(picture->flow);
  const bool twin_may_send =
      stream.essence == Essence::kData
          ? now < stream.twins_until + root->takeover.behind_twin()
          : stream.takeover.twin_may_have_sent(sighting, stream.agreed.twins_reach(), scale_.rate()) ||
                (!standing_.is_alone && now > lease_.end());
  if (stream.agreed.change() || may_have_aired || twin_may_send ||
      (sighting.is_out_of_order && !sighting.reorders))
    return {Fate::kUntimed};

  FrameNumber frame = sighting.frame;
  const auto is_close = [&](FrameNumber other) {
    return std::abs(other - frame) <= scale_.rate().frames_in(kNear);
  };
  auto& numbered = root->by_arrival;
  const auto same = std::ranges::find_if(numbered, [&](const Numbered& each) {
    return each.timestamp == sighting.timestamp && is_close(each.frame);
  });
  if (same != numbered.end() && !stands_still) frame = same->frame;
  const bool is_picture = stream.essence == Essence::kPicture && !sighting.reorders;
  const auto is_other_picture = [&](const Numbered& each) {
    return each.is_picture && each.frame == frame && each.timestamp != sighting.timestamp;
  };
  const bool is_taken =
      is_picture && (frame <= stream.agreed.last_used() || std::ranges::any_of(numbered, is_other_picture));
  numbered.push_front({sighting.timestamp, frame, is_picture && !is_taken});
  if (frame < segment.first || is_taken) return {Fate::kSpare, frame};
  stream.agreed.note_used(sighting, frame);
  // A picture that is held back has its number all the same, for its cues to go by.
  const bool is_held_back = stream.essence == Essence::kPicture && !stream.takeover.is_beyond_doubt(now);
  return {.fate = is_held_back ? Fate::kTwins : Fate::kPlaced, .frame = frame, .is_by_arrival = true};
}

bool GatewayTables::is_own(const TableSegment& by_arrival) const {
  return standing_.is_alone || by_arrival.is_firsts == standing_.is_first;
}

std::optional<FrameTable::Entry> GatewayTables::entry_for(const Stream& stream, std::uint32_t timestamp,
                                                          ShowTime now) const {
  return silence(stream, now) <= kTableLife ? stream.agreed.table().find(timestamp, now) : std::nullopt;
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

}  // namespace framelock
