#include "schedule/ledger.h"

#include "time/invariant.h"
#include "wire/codec.h"

namespace framelock::schedule {

std::optional<Ledger> Ledger::read(Bytes bytes) {
  auto ledger = decode<Ledger>(bytes);
  if (ledger && (ledger->first < 0 || ledger->next < ledger->first || ledger->next > kLastTick ||
                 !is_well_formed(ledger->state)))
    ledger.reset();
  return ledger;
}

std::optional<Ledger> Ledger::restore(const Stored& stored) {
  if (stored.snapshot.empty() && stored.ticks.empty()) return Ledger{};
  auto ledger = read(stored.snapshot);
  if (!ledger) return std::nullopt;
  for (const Buffer& bytes : stored.ticks) {
    const auto committed = decode<CommittedTick>(bytes);
    if (!committed || committed->tick < ledger->next || committed->tick >= kLastTick ||
        !ledger->apply(*committed))
      return std::nullopt;
  }
  return ledger;
}

bool Ledger::apply(const CommittedTick& committed) {
  invariant(committed.tick >= next, "ticks are applied once each, in order");
  PerMember<CommandBatch> batches;
  for (int owner = 0; owner < kMembers; ++owner) {
    if (committed.batches[owner].empty()) continue;
    auto batch = decode<CommandBatch>(committed.batches[owner]);
    if (!batch) return false;
    batches[owner] = *std::move(batch);
  }
  for (int owner = 0; owner < kMembers; ++owner) apply_slot(state, committed.tick, owner, batches[owner]);
  next = committed.tick + 1;
  return true;
}

void Ledger::begin(const Generation& fresh, FrameNumber first_tick) {
  if (origin == kNoOrigin || origin == kOriginOfOlderFormats) {
    const Buffer tagged = encode(fresh);  // Its tags are random, and all three routers have it.
    origin = std::max<Origin>(XXH32(tagged.data(), tagged.size(), 0), kOriginOfOlderFormats + 1);
  }
  generation = fresh;
  first = first_tick;
  next = first_tick;
  apply_cold_start(state, first_tick);
}

}  // namespace framelock::schedule
