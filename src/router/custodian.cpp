#include "router/custodian.h"

#include <spdlog/spdlog.h>

#include "io/store_keys.h"
#include "router/level_moves.h"
#include "schedule/cold_start.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using schedule::Custody;

/// Stands where a production's id would. Its snapshot is a list of them.
Id list_key() { return id_of("productions of the last show file"); }

/// A migration can give its production's key only to a schedule that the show file names. One that it passed
/// over counts as removed, so that a mistake in that file loses no booking.
void find_in_older_format(schedule::Store& store, const Production& production, Rate rate) {
  const Id id = id_of(production.name);
  schedule::Stored old = store.load(old_store_key(production.name, rate));
  if (old.snapshot.empty() || store.load(id) != schedule::Stored{}) return;
  old.custody = Custody::kRemoved;
  store.save(id, old.whole(), [] {});
}

}  // namespace

Custodian::Custodian(schedule::Store& store, Id self)
    : store_(store),
      self_(self),
      productions_(decode<std::set<Id>>(store.load(list_key()).snapshot).value_or(std::set<Id>())) {}

/// Saves reach the disk in order, so after a power cut midway the next start finishes the work.
void Custodian::on_show(const Show& show, ShowTime now) {
  std::vector<Id> removed;
  bool drops_work = false;
  for (const Id id : productions_) {
    if (show.productions.contains(id)) continue;
    removed.push_back(id);
    const schedule::Stored stored = store_.load(id);
    const auto ledger = schedule::Ledger::restore(stored);
    drops_work |=
        stored.custody == Custody::kKept && ledger && schedule::has_bookings_or_locks(ledger->state, now);
  }
  if (drops_work) spdlog::warn("a production has left the show with bookings or locks, which end with it");

  std::set<Id> productions;
  for (const auto& [id, production] : show.productions) {
    productions.insert(id);
    if (!productions_.contains(id)) find_in_older_format(store_, production, show.rate);
    if (std::ranges::count(production.routers, self_) == 0) {
      store_.set_custody(id, Custody::kElsewhere);
    } else if (drops_work && !productions_.contains(id)) {
      store_.set_custody(id, Custody::kSuccessor);
    }
  }
  for (const Id id : removed) store_.set_custody(id, Custody::kRemoved);
  note_level_moves(store_, show, std::exchange(is_start_, false));
  if (std::exchange(productions_, productions) != productions)
    store_.save(list_key(), {.snapshot = encode(productions)}, [] {});
}

}  // namespace framelock
