#pragma once

#include "schedule/machine.h"
#include "schedule/report.h"
#include "schedule/store.h"

namespace framelock::schedule {

struct CommittedTick {
  FrameNumber tick = 0;
  PerMember<Buffer> batches{};  ///< Each an encoded CommandBatch, or nothing for an empty slot.
};

/// The machine's state, and how far through which generation it has come.
struct Ledger {
  Generation generation{};
  FrameNumber first = 0;  ///< The generation's first tick.
  FrameNumber next = 0;   ///< The first uncommitted tick.
  ScheduleState state;
  Duration age_at_first{};
  /// Its founding issued every ticket anew. Nobody votes until all the founders have saved it.
  bool has_new_tickets = false;
  std::vector<Milestone> ancestors;  ///< Where the last few generations before it ended, oldest first.

  /// Empty unless `bytes` is a well-formed ledger.
  static std::optional<Ledger> read(Bytes bytes);
  /// Likewise, from the encodings of `without_state()` and of the state.
  static std::optional<Ledger> read(Bytes head, Bytes state);
  /// What a disk holds. Empty if it makes no sense, which is damage. A new disk holds the default ledger.
  static std::optional<Ledger> restore(const Stored& stored);

  Ledger without_state() const {
    return {generation, first, next, {}, age_at_first, has_new_tickets, ancestors};
  }
  bool has_run() const { return next > first; }
  /// Until then some founder's disk may still hold an earlier ticket, and could start from that.
  bool do_tickets_count() const { return has_run() || !has_new_tickets; }
  /// As it was before that tick of this generation.
  Point point_at(FrameNumber tick) const {
    return {generation.era, generation.number,
            age_at_first + (state.rate.capture(tick) - state.rate.capture(first))};
  }
  Point point() const { return point_at(next); }
  FrameNumber horizon() const { return horizon_of(state.seats, next, reach_of(state.rate, state.lead)); }
  Milestone milestone() const { return {generation, state.commands}; }
  /// Its ancestors, and then its own milestone.
  std::vector<Milestone> lineage() const;
  /// Whether it is known to be without some of those commands.
  bool lacks(const Milestone& milestone) const;
  bool is_ruled_out_by(const Seating& known) const {
    return known.rules_out(generation.era, state.seats.routers());
  }

  /// The ticks between `next` and this one were empty. If a batch does not decode, it changes nothing and
  /// returns false: a router that passed over it would differ from one that could read it.
  /// `before_adoption` gets a copy of the state if the tick may adopt a new version of the show.
  bool apply(const CommittedTick& committed, std::optional<ScheduleState>* before_adoption = nullptr);
  void begin(const Generation& fresh, FrameNumber first_tick);
};

/// As `Ledger::lacks`, for a ledger with that lineage.
bool lacks(std::span<const Milestone> lineage, const Milestone& milestone);

}  // namespace framelock::schedule
