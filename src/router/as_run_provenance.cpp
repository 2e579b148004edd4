#include "router/as_run_provenance.h"

#include "wire/packed.h"

namespace framelock {
namespace {

/// Stands where a production's key would.
Id provenance_key() { return id_of("as-run held back"); }

struct LastCut {
  std::string production;
  ShowTime time;
};

/// Empty unless the log is held back.
using Record = std::optional<std::vector<LastCut>>;

/// A schedule that has moved or ended is followed by one of another origin. So may one be that has just been
/// migrated, or whose first start was cut short.
std::optional<schedule::Origin> lasting_origin(const schedule::Stored& stored) {
  const auto ledger = schedule::Ledger::restore(stored);
  if (!ledger || stored.custody != schedule::Custody::kKept || ledger->next == ledger->first ||
      ledger->origin == schedule::kNoOrigin || ledger->origin == schedule::kOriginOfOlderFormats)
    return std::nullopt;
  return ledger->origin;
}

}  // namespace

AsRunProvenance::AsRunProvenance(Node& node, schedule::Store& store, std::vector<AsRunQuery> last_cuts)
    : node_(node), store_(store), last_cuts_(std::move(last_cuts)) {
  const Record record = unpack<Record>(store.load(provenance_key()).snapshot).value_or(Record());
  if (!record) return;
  is_held_back_ = true;
  last_cuts_.clear();
  for (const LastCut& cut : *record)
    last_cuts_.push_back({.search = {cut.time, cut.time + 1ns, {cut.production}}, .most = 1});
}

void AsRunProvenance::on_show(const Show& show) {
  if (!std::exchange(has_show_, true)) {
    for (const auto& [id, production] : show.productions) {
      if (const auto origin = lasting_origin(store_.load(id))) untried_[id] = *origin;
    }
  }
  std::erase_if(untried_, [&](const auto& each) {
    const Production* production = lookup(show.productions, each.first);
    return production == nullptr || std::ranges::count(production->routers, node_.self().id) == 0;
  });
}

void AsRunProvenance::follow(Id production, const schedule::Ledger& ledger, bool is_joined) {
  const schedule::Origin* origin = lookup(untried_, production);
  if (origin == nullptr) return;
  if (ledger.origin == *origin) {
    if (is_joined) untried_.clear();
    return;
  }
  untried_.erase(production);
  const bool begins_afresh = ledger.state.outputs.empty();
  if (!begins_afresh && !std::exchange(is_held_back_, true)) save();
}

/// What a router copies stays for good, so it must wait until the schedules have met.
bool AsRunProvenance::may_answer(Id asker) const {
  return !is_held_back_ && std::ranges::none_of(untried_, [&](const auto& each) {
    return std::ranges::count(node_.show().productions.at(each.first).routers, asker) > 0;
  });
}

void AsRunProvenance::ask(MonoTime now, const std::set<Id>& routers) {
  if (!is_held_back_) return;
  for (const Id router : routers) {
    for (const AsRunQuery& query : last_cuts_)
      node_.send(now, router, Topic::kAsRun, AsRunMessage{.what = query}, Haste::kRoutine);
  }
}

void AsRunProvenance::hear(const std::vector<AsRun>& rows) {
  const auto is_its_own = [&](const AsRun& row) {
    return std::ranges::any_of(last_cuts_, [&](const AsRunQuery& cut) { return cut.search.matches(row); });
  };
  if (!is_held_back_ || std::ranges::none_of(rows, is_its_own)) return;
  is_held_back_ = false;
  save();
}

void AsRunProvenance::save() {
  Record record;
  if (is_held_back_) {
    record.emplace();
    for (const AsRunQuery& cut : last_cuts_)
      record->push_back({*cut.search.productions.begin(), cut.search.from});
  }
  store_.save(provenance_key(), {.snapshot = pack(record)}, [] {});
}

void AsRunProvenance::add_status(Status& status) const {
  if (!is_held_back_) return;
  status.alarm(
      "as_run_failing", node_.self().name,
      "This store came with another show's schedule, such as a rehearsal's, so its as-run log is held "
      "back. Stop the router, move the store away, and start it again. If its cuts did air in this "
      "show, move only schedule.db and schedule.db-wal, and the other routers will copy them.");
}

}  // namespace framelock
