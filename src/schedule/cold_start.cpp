#include "schedule/cold_start.h"

#include <deque>
#include <span>
#include <utility>

#include "schedule/retime.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

using Offers = std::span<const Offer>;

ShowTime reached(const Ledger& ledger) { return ledger.state.rate.capture(ledger.next); }

/// The first start on migrated stores draws an origin. If it is cut short, only some of the disks have that.
/// So beside a migrated disk, no drawn origin counts until one has run. `copies` keeps what is changed.
void undo_unfinished_upgrade(std::vector<Offer>& offers, std::deque<Ledger>& copies) {
  const auto is_migrated = [](const Offer& offer) { return offer.ledger->origin == kOriginOfOlderFormats; };
  const auto has_run_since = [&](const Offer& offer) {
    return !is_migrated(offer) && offer.ledger->has_run();
  };
  if (std::ranges::none_of(offers, is_migrated) || std::ranges::any_of(offers, has_run_since)) return;
  for (Offer& offer : offers) {
    if (offer.ledger->origin == kNoOrigin || is_migrated(offer)) continue;
    copies.emplace_back(*offer.ledger).origin = kOriginOfOlderFormats;
    offer.ledger = &copies.back();
  }
}

std::ptrdiff_t count_of(Offers offers, Custody custody) {
  return std::ranges::count(offers, custody, [](const Offer& offer) { return offer.terms.custody; });
}

bool any_is(Offers offers, Custody custody) { return count_of(offers, custody) > 0; }

/// An answer is on two disks, so any two that have never lost anything have them all. A store that has been
/// migrated or copied has no ticket, and is judged by its generation.
bool has_every_answer(Offers offers, const Ledger& best) {
  const auto is_sound_without_ticket = [&](const Offer& offer) {
    return (offer.terms.ticket == kNoTicket || !best.do_tickets_count()) &&
           offer.terms.custody == Custody::kKept && offer.ledger->origin == best.origin &&
           (offer.ledger->generation == best.generation || !best.has_run());
  };
  return best.origin != kNoOrigin &&
         count_seats_held(offers, best) + std::ranges::count_if(offers, is_sound_without_ticket) >= 2;
}

/// One router cannot run it alone.
bool has_ended(Offers offers, const Ledger& best) {
  return std::ranges::count_if(offers, [&](const Offer& offer) {
           return offer.terms.custody == Custody::kRemoved && offer.ledger->generation == best.generation;
         }) >= 2;
}

Doubt doubt_of(Offers offers, const Ledger& best, ShowTime now) {
  if (has_every_answer(offers, best)) {
    // The two may be the ones that do not belong. A time to come is only that of wrong clocks.
    const auto ran_later = [&](const Offer& offer) {
      const Ledger& other = *offer.ledger;
      return other.origin != best.origin && other.has_history() && reached(other) > reached(best) &&
             reached(other) <= now;
    };
    return std::ranges::any_of(offers, ran_later) ? Doubt::kLaterShow : Doubt::kNone;
  }
  if (any_is(offers, Custody::kElsewhere)) return Doubt::kMoved;
  if (any_is(offers, Custody::kSuccessor))
    return has_bookings_or_locks(best.state, now) ? Doubt::kRemoved : Doubt::kRenamed;
  if (any_is(offers, Custody::kPutBack)) return Doubt::kRemoved;
  if (has_ended(offers, best)) return has_bookings_or_locks(best.state, now) ? Doubt::kRemoved : Doubt::kNone;
  const bool is_first_start = !any_is(offers, Custody::kLost) && !best.has_history();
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
  ledger.age_at_first = ledger.point().age;
  ledger.first = ledger.next = tick;
}

VolumeId volume_of(const Generation& generation) {
  const Buffer name = encode(generation);  // Its draw is random.
  return VolumeId{XXH64(name.data(), name.size(), 0)};
}

bool is_far_ahead(const Ledger& ledger, FrameNumber first) {
  return ledger.next > first + ledger.state.rate.frames_in(kFurthestAhead);
}

}  // namespace

Opening open_generation(Offers offers, bool lacks_third, const Generation& fresh, Rate rate,
                        FrameNumber first) {
  const ShowTime now = rate.capture(first);
  std::vector<Offer> disks(offers.begin(), offers.end());
  std::deque<Ledger> copies;
  undo_unfinished_upgrade(disks, copies);
  for (Offer& disk : disks) {
    if (disk.terms.custody == Custody::kLevelsMoved) disk.terms.custody = Custody::kKept;
  }
  const Ledger& best = *most_advanced(disks).ledger;
  Opening opening{best, lacks_third ? Doubt::kThirdMissing : doubt_of(disks, best, now)};
  Ledger& ledger = opening.ledger;
  const bool is_whole = has_every_answer(disks, best);
  const auto has_kept_it = [](const Offer& disk) {
    return disk.terms.custody == Custody::kKept && disk.ledger->has_history();
  };
  if (opening.doubt == Doubt::kRenamed && std::ranges::none_of(disks, has_kept_it)) ledger = {};
  if (!is_whole && opening.doubt == Doubt::kNone) ledger = {};

  begin_volume(ledger.state, volume_of(fresh), ledger.next, now);

  // Bookings that fell due while it was set aside are in force.
  const auto sets_aside = [&](Custody custody) { return any_is(offers, custody); };
  const bool was_set_aside =
      !is_whole && std::ranges::any_of(std::array{Custody::kElsewhere, Custody::kRemoved, Custody::kSuccessor,
                                                  Custody::kPutBack},
                                       sets_aside);
  // One router's file may be a slip.
  const bool have_levels_moved = count_of(offers, Custody::kLevelsMoved) >= 2;
  if (was_set_aside || ledger.state.rate != rate) retime(ledger, rate, ledger.state.rate.frame_from(now) - 1);
  if (have_levels_moved) {
    retime(ledger, rate, std::min(first, ledger.next) - 1);  // What has aired stays in the log as it was.
    end_breakaways(ledger.state);
    if (opening.doubt == Doubt::kNone) opening.doubt = Doubt::kLevelsMoved;
  }
  if (opening.doubt == Doubt::kNone && is_far_ahead(ledger, first)) {
    opening.doubt = Doubt::kAhead;
    wind_back(ledger, first);
  }
  ledger.begin(fresh, std::max(first, ledger.next));
  return opening;
}

Ledger open_era(Offers offers, bool is_fresh, const Generation& fresh, Rate rate, FrameNumber first) {
  Ledger ledger = is_fresh ? Ledger{} : *most_advanced(offers).ledger;
  begin_volume(ledger.state, volume_of(fresh), ledger.next, rate.capture(first));
  if (ledger.state.rate != rate) retime(ledger, rate, ledger.state.rate.frame_from(rate.capture(first)) - 1);
  if (is_far_ahead(ledger, first)) wind_back(ledger, first);
  ledger.begin(fresh, std::max(first, ledger.next));
  return ledger;
}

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
