#include "schedule/cold_start.h"

#include <span>
#include <tuple>
#include <utility>

#include "schedule/retime.h"

namespace framelock::schedule {
namespace {

/// Wind-backs are counted in ScheduleState::commands, above any number of commands that a show can reach.
constexpr std::uint64_t kOneWindBack = std::uint64_t{1} << 48;

/// Nobody votes until all three have saved the generation, so all three disks have held this one.
bool has_run(const Ledger& ledger) { return ledger.next > ledger.first; }

bool has_history(const Ledger& ledger) { return has_run(ledger) || ledger.state.commands > 0; }

ShowTime reached(const Ledger& ledger) { return ledger.state.rate.capture(ledger.next); }

bool is_shared(const PerMember<Offer>& offers, Origin origin) {
  const auto has_it = [&](const Offer& offer) { return offer.ledger.origin == origin; };
  return origin != kNoOrigin && std::ranges::count_if(offers, has_it) >= 2;
}

/// Generations can be compared only within one origin. With one bad disk at most, two have the right one.
const Ledger& most_advanced(const PerMember<Offer>& offers) {
  const auto rank = [&](const Offer& offer) {
    const Ledger& ledger = offer.ledger;
    const int claim = is_shared(offers, ledger.origin) ? 2 : has_history(ledger) ? 1 : 0;
    return std::tuple(claim, ledger.generation, ledger.next);
  };
  return std::ranges::max_element(offers, {}, rank)->ledger;
}

/// The first start on migrated stores draws an origin. If it is cut short, only some of the disks have that.
/// So beside a migrated disk, no drawn origin counts until one has run.
PerMember<Offer> without_unfinished_upgrade(PerMember<Offer> offers) {
  const auto is_migrated = [](const Offer& offer) { return offer.ledger.origin == kOriginOfOlderFormats; };
  const auto has_run_since = [&](const Offer& offer) { return !is_migrated(offer) && has_run(offer.ledger); };
  if (std::ranges::none_of(offers, is_migrated) || std::ranges::any_of(offers, has_run_since)) return offers;
  for (Offer& offer : offers) {
    if (offer.ledger.origin != kNoOrigin) offer.ledger.origin = kOriginOfOlderFormats;
  }
  return offers;
}

bool any_is(const PerMember<Offer>& offers, Custody custody) {
  return std::ranges::count(offers, custody, &Offer::custody) > 0;
}

/// An answer is on two disks, so any two that have never lost anything have them all.
bool has_every_answer(const PerMember<Offer>& offers, const Ledger& best) {
  const auto is_sound = [&](const Offer& offer) {
    return offer.custody == Custody::kKept && offer.ledger.origin == best.origin &&
           (offer.ledger.generation == best.generation || !has_run(best));
  };
  return best.origin != kNoOrigin && std::ranges::count_if(offers, is_sound) >= 2;
}

/// One router cannot run it alone.
bool has_ended(const PerMember<Offer>& offers, const Ledger& best) {
  return std::ranges::count_if(offers, [&](const Offer& offer) {
           return offer.custody == Custody::kRemoved && offer.ledger.generation == best.generation;
         }) >= 2;
}

Doubt doubt_of(const PerMember<Offer>& offers, const Ledger& best, ShowTime now) {
  if (has_every_answer(offers, best)) {
    // The two may be the ones that do not belong. A time to come is only that of wrong clocks.
    const auto ran_later = [&](const Offer& offer) {
      const Ledger& other = offer.ledger;
      return other.origin != best.origin && has_history(other) && reached(other) > reached(best) &&
             reached(other) <= now;
    };
    return std::ranges::any_of(offers, ran_later) ? Doubt::kLaterShow : Doubt::kNone;
  }
  if (any_is(offers, Custody::kElsewhere)) return Doubt::kMoved;
  if (any_is(offers, Custody::kSuccessor))
    return has_bookings_or_locks(best.state, now) ? Doubt::kRemoved : Doubt::kRenamed;
  if (any_is(offers, Custody::kPutBack)) return Doubt::kRemoved;
  if (has_ended(offers, best)) return has_bookings_or_locks(best.state, now) ? Doubt::kRemoved : Doubt::kNone;
  const bool is_first_start = !any_is(offers, Custody::kLost) && !has_history(best);
  return is_first_start ? Doubt::kNone : Doubt::kDisksLost;
}

void end_breakaways(ScheduleState& state) {
  for (auto& [id, output] : state.outputs) {
    const std::size_t layers = output.layers();
    for (auto& [frame, cut] : output.cuts) {
      std::ranges::fill(std::span(cut.cameras).subspan(layers), kFollow);
      if (!cut.lost.empty()) std::ranges::fill(std::span(cut.lost).subspan(layers), kNotNamed);
    }
    std::erase_if(output.previews, [&](const Previewed& preview) { return preview.level >= layers; });
  }
}

/// A router may have come back with another show file, so it must drop an output again before that counts.
void forget_drops(ScheduleState& state) {
  for (auto& [id, output] : state.outputs) {
    for (int member = 0; member < kMembers; ++member)
      output.listed.at(member) |= std::exchange(output.dropped.at(member), false);
  }
}

/// Makes `tick` the next, though the schedule has run past it. Each output stays on its last cameras, with
/// its previews, its lock and the bookings that have yet to air. Commands are forgotten.
void wind_back(Ledger& ledger, FrameNumber tick) {
  ScheduleState& state = ledger.state;
  for (auto& [id, output] : state.outputs) {
    // A live take that had yet to land is meant for now, and not for when time has caught up.
    for (const auto& [frame, cut] : std::exchange(output.cuts, {}))
      output.cuts[frame >= ledger.next && cut.is_booking() ? frame : 0] = cut;
    std::erase_if(output.previews, [](const Previewed& preview) { return preview.until != kForever; });
    for (Previewed& preview : output.previews) {
      preview.warm_from = tick;
      preview.id.sequence = 0;  // A desk numbers commands by the time, so all to come would seem older.
    }
    output.last_commands.clear();
    output.warm_from = std::min(output.warm_from, tick);
    output.first_frame = std::min(output.first_frame, tick);
  }
  state.answers.clear();
  state.turns.clear();
  state.remembers = tick;
  state.commands += kOneWindBack;
  ledger.next = tick;
}

}  // namespace

Opening open_generation(const PerMember<Offer>& offers, const Generation& fresh, Rate rate,
                        FrameNumber first) {
  const ShowTime now = rate.capture(first);
  PerMember<Offer> disks = without_unfinished_upgrade(offers);
  for (Offer& disk : disks) {
    if (disk.custody == Custody::kLevelsMoved) disk.custody = Custody::kKept;
  }
  const Ledger& best = most_advanced(disks);
  Opening opening{best, doubt_of(disks, best, now)};
  Ledger& ledger = opening.ledger;
  const bool is_whole = has_every_answer(disks, best);
  const auto has_kept_it = [](const Offer& disk) {
    return disk.custody == Custody::kKept && has_history(disk.ledger);
  };
  if (opening.doubt == Doubt::kRenamed && std::ranges::none_of(disks, has_kept_it)) ledger = {};
  if (!is_whole && opening.doubt == Doubt::kNone) ledger = {};

  // Bookings that fell due while it was set aside are in force, but must not be logged as having aired.
  const auto sets_aside = [&](Custody custody) { return any_is(offers, custody); };
  const bool was_set_aside =
      !is_whole && std::ranges::any_of(std::array{Custody::kElsewhere, Custody::kRemoved, Custody::kSuccessor,
                                                  Custody::kPutBack},
                                       sets_aside);
  // One router's file may be a slip.
  const bool have_levels_moved = std::ranges::count(offers, Custody::kLevelsMoved, &Offer::custody) >= 2;
  if (was_set_aside || ledger.state.rate != rate) retime(ledger, rate, ledger.state.rate.frame_from(now) - 1);
  if (have_levels_moved) {
    retime(ledger, rate, std::min(first, ledger.next) - 1);  // What has aired stays in the log as it was.
    end_breakaways(ledger.state);
    if (opening.doubt == Doubt::kNone) opening.doubt = Doubt::kLevelsMoved;
  }
  if (opening.doubt == Doubt::kNone && ledger.next > first + rate.frames_in(kFurthestAhead)) {
    opening.doubt = Doubt::kAhead;
    opening.wound_back = ledger.next - first;
    wind_back(ledger, first);
  }
  forget_drops(ledger.state);
  ledger.begin(fresh, std::max(first, ledger.next));
  return opening;
}

int count_wind_backs(const ScheduleState& state) { return static_cast<int>(state.commands / kOneWindBack); }

bool has_breakaway(const OutputState& output) {
  const auto breaks_away = [&](const auto& cut) {
    return std::ranges::count(std::span(cut.second.cameras).subspan(output.layers()), kFollow) !=
           output.sound_levels;
  };
  const auto is_sound = [&](const Previewed& preview) { return preview.level >= output.layers(); };
  return std::ranges::any_of(output.cuts, breaks_away) || std::ranges::any_of(output.previews, is_sound);
}

bool has_bookings_or_locks(const ScheduleState& state, ShowTime time) {
  const auto is_locked = [](const auto& output) { return !output.second.locked_by.empty(); };
  return std::ranges::any_of(state.outputs, is_locked) ||
         has_booking_in(state, state.rate.frame_from(time), kForever);
}

}  // namespace framelock::schedule
