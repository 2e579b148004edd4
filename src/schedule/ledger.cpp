#include "schedule/ledger.h"

#include "time/invariant.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

constexpr std::size_t kMostAncestors = 8;

void gather_old_last_commands(ScheduleState& state) {
  for (auto& [id, output] : state.outputs) {
    for (const auto& [origin, last] : std::exchange(output.old_last_commands, {}))
      state.last_commands.put(origin, id, last);
  }
}

bool is_sound(const Ledger& ledger) {
  return ledger.first >= 0 && ledger.next >= ledger.first && ledger.next <= kLastTick &&
         ledger.age_at_first >= 0ns && ledger.age_at_first <= Duration::max() / 4 &&
         is_well_formed(ledger.state);
}

}  // namespace

std::optional<Ledger> Ledger::read(Bytes bytes) {
  auto ledger = decode<Ledger>(bytes);
  if (ledger && !is_sound(*ledger)) ledger.reset();
  return ledger;
}

std::optional<Ledger> Ledger::read(Bytes head, Bytes state) {
  auto ledger = decode<Ledger>(head);
  auto decoded = decode<ScheduleState>(state);
  if (!ledger || !decoded) return std::nullopt;
  ledger->state = *std::move(decoded);
  if (!is_sound(*ledger)) ledger.reset();
  return ledger;
}

std::optional<Ledger> Ledger::restore(const Stored& stored) {
  if (stored.snapshot.empty() && stored.ticks.empty()) return Ledger{};
  auto ledger = read(stored.snapshot);
  if (!ledger) return std::nullopt;
  gather_old_last_commands(ledger->state);
  for (const Buffer& bytes : stored.ticks) {
    const auto committed = decode<CommittedTick>(bytes);
    if (!committed || committed->tick < ledger->next || committed->tick >= kLastTick ||
        !ledger->apply(*committed))
      return std::nullopt;
  }
  return ledger;
}

bool Ledger::apply(const CommittedTick& committed, std::optional<ScheduleState>* before_adoption) {
  invariant(committed.tick >= next, "ticks are applied once each, in order");
  PerMember<CommandBatch> batches;
  for (int owner = 0; owner < kMembers; ++owner) {
    if (committed.batches[owner].empty()) continue;
    auto batch = decode<CommandBatch>(committed.batches[owner]);
    if (!batch) return false;
    batches[owner] = *std::move(batch);
  }
  const auto adopts = [&](const CommandBatch& batch) {
    return batch.adopt && state.adoption.is_before(batch.adopt->version);
  };
  if (before_adoption != nullptr && std::ranges::any_of(batches, adopts)) *before_adoption = state;
  for (int owner = 0; owner < kMembers; ++owner) apply_slot(state, committed.tick, owner, batches[owner]);
  next = committed.tick + 1;
  return true;
}

std::vector<Milestone> Ledger::lineage() const {
  std::vector<Milestone> all = ancestors;
  all.push_back(milestone());
  return all;
}

bool Ledger::lacks(const Milestone& milestone) const { return schedule::lacks(lineage(), milestone); }

bool lacks(std::span<const Milestone> lineage, const Milestone& milestone) {
  if (milestone.commands == 0 || lineage.empty()) return false;
  const auto found = std::ranges::find(lineage, milestone.generation, &Milestone::generation);
  if (found != lineage.end()) return found->commands < milestone.commands;
  return milestone.generation > lineage.front().generation;
}

void Ledger::begin(const Generation& fresh, FrameNumber first_tick) {
  if (generation != Generation{}) ancestors.push_back({generation, state.commands});
  if (ancestors.size() > kMostAncestors) ancestors.erase(ancestors.begin());
  age_at_first = point().age;
  generation = fresh;
  first = first_tick;
  next = first_tick;
  apply_cold_start(state, first_tick);
}

}  // namespace framelock::schedule
