#include "router/custodian.h"

#include <spdlog/spdlog.h>

#include "io/store_keys.h"
#include "router/level_moves.h"
#include "router/production/cold_frames.h"
#include "schedule/cold_start.h"
#include "wire/codec.h"
#include "wire/packed.h"

namespace framelock {
namespace {

using schedule::Custody;

std::vector<Id> unclaimed_in(schedule::Store& store) {
  return unpack<std::vector<Id>>(store.load(unclaimed_schedules_key()).snapshot).value_or(std::vector<Id>());
}

/// A migration can give its production's key only to a schedule that the show file names. One that it passed
/// over counts as removed, so that a mistake in that file loses no booking.
void find_in_older_format(schedule::Store& store, const Production& production, Rate rate) {
  const Id id = id_of(production.name);
  if (!store.load(id).snapshot.empty()) return;
  for (const Id key : unclaimed_in(store)) {
    const schedule::Stored old = store.load(key);
    auto ledger = schedule::Ledger::restore(old);
    if (!ledger) continue;
    // Format 1 has its rate only in its key.
    if (key == old_store_key(production.name, rate)) ledger->state.rate = rate;
    if (key != old_store_key(production.name, ledger->state.rate)) continue;
    return store.save(id, {.roster = old.roster, .snapshot = encode(*ledger), .custody = Custody::kRemoved},
                      [] {});
  }
}

/// What the productions that a show file removes take with them.
struct Dropped {
  void add(schedule::Store& store, Id id, ShowTime now) {
    const schedule::Stored stored = store.load(id);
    is_order_owed |= stored.custody == Custody::kSuccessor || stored.custody == Custody::kPutBack;
    const auto ledger = schedule::Ledger::restore(stored);
    if (!ledger || (stored.custody != Custody::kKept && stored.custody != Custody::kLevelsMoved)) return;
    // The rate of an unclaimed schedule may be a guess, and so may the times of its frames.
    if (std::ranges::count(unclaimed_in(store), id) > 0) now = ledger->state.rate.capture(ledger->next);
    has_bookings_or_locks |= schedule::has_bookings_or_locks(ledger->state, now);
    for (const auto& [output_id, output] : ledger->state.outputs) {
      const Switch& last = output.cuts.rbegin()->second;
      if (!last.id.sender.empty()) cut_to.insert(last.cameras.begin(), last.cameras.end());
    }
  }

  bool has_cut_that_could_air_in(const Show& show, const Production& production) const {
    return std::ranges::any_of(cut_to, [&](Id id) {
      return usable_source(show, production, id) != nullptr || show.stills.contains(id);
    });
  }

  bool has_bookings_or_locks = false;
  std::set<Id> cut_to;         ///< The sources that their last cuts left on air.
  bool is_order_owed = false;  ///< One was still waiting for it, over what an earlier file dropped.
};

/// Any snapshot makes this router tell the production's own that theirs is no first start.
void leave_word(schedule::Store& store, Id id) {
  if (store.load(id).snapshot.empty())
    store.save(id, {.snapshot = encode(schedule::Ledger{}), .custody = Custody::kElsewhere}, [] {});
}

}  // namespace

Custodian::Custodian(schedule::Store& store, Id self)
    : store_(store),
      self_(self),
      productions_(
          unpack<std::set<Id>>(store.load(last_productions_key()).snapshot).value_or(std::set<Id>())) {}

/// Saves reach the disk in order, so after a power cut midway the next start finishes the work.
void Custodian::on_show(const Show& show, ShowTime now) {
  std::vector<Id> removed;
  Dropped dropped;
  for (const Id id : productions_) {
    if (show.productions.contains(id)) continue;
    removed.push_back(id);
    dropped.add(store_, id, now);
  }
  if (dropped.has_bookings_or_locks)
    spdlog::warn("a production has left the show with bookings or locks, which end with it");

  std::set<Id> productions;
  for (const auto& [id, production] : show.productions) {
    productions.insert(id);
    const bool is_new = !productions_.contains(id);
    if (is_new) find_in_older_format(store_, production, show.rate);
    // A reload is refused if it would hand an output's address to another, so it undoes no cut.
    const bool drops_work =
        dropped.has_bookings_or_locks || (is_start_ && dropped.has_cut_that_could_air_in(show, production));
    const bool is_successor = is_new && (drops_work || dropped.is_order_owed);
    if (std::ranges::count(production.routers, self_) == 0) {
      if (is_successor) leave_word(store_, id);
      store_.set_custody(id, Custody::kElsewhere);
    } else if (is_successor) {
      const bool is_back = !drops_work && !store_.load(id).snapshot.empty();
      store_.set_custody(id, is_back ? Custody::kPutBack : Custody::kSuccessor);
    }
  }
  for (const Id id : removed) store_.set_custody(id, Custody::kRemoved);
  note_level_moves(store_, show, now, std::exchange(is_start_, false));
  if (std::exchange(productions_, productions) != productions)
    store_.save(last_productions_key(), {.snapshot = pack(productions)}, [] {});
}

}  // namespace framelock
