#include "router/member_wiring.h"

#include <fmt/core.h>

#include "migration/origins.h"
#include "node/versions.h"

namespace framelock {
namespace {

Era kept_era(const Records& records, Id id) {
  return decode<Era>(records.get(era_record(id)).value_or(Buffer())).value_or(Era{});
}

}  // namespace

schedule::LedgerCarrier carrier_of(Node& node) {
  PartExchange& parts = node.versions().parts();
  return {parts.shelf(), [&parts](MonoTime now, Id source, const PartName& part) {
            return parts.fetch(now, source, {part});
          }};
}

schedule::MemberSetup setup_of_member(Node& node, const schedule::Store& store,
                                      schedule::LedgerCarrier& carrier, Id id, Rate rate,
                                      std::function<CommandBatch(FrameNumber tick)> batch_for) {
  return {.production = id,
          .node = node.self().id,
          .rate = rate,
          .random = [&host = node.host()] { return host.random(); },
          .batch_for = std::move(batch_for),
          .choose_migrated = migration::choose_ledger,
          .may_be_mixed = migration::may_be_mixed,
          .is_disk_as_left = store.is_as_left(id),
          .carrier = &carrier};
}

schedule::Stored load_schedule(schedule::Store& store, const Production& production) {
  schedule::Stored stored = store.load(production.id);
  if (production.added == 1) return stored;  // What an older release stored has no era.
  // The eras of its earlier additions are over, so it must neither found nor join one.
  stored.papers.era = std::max(stored.papers.era, first_era(production.added) - 1);
  const auto ledger = schedule::Ledger::restore(stored);
  if (!ledger || ledger->generation.era >= first_era(production.added)) return stored;
  return {.papers = {.number = stored.papers.number, .era = stored.papers.era, .drawn = stored.papers.drawn},
          .is_copy = stored.is_copy};
}

std::string era_record(Id id) { return fmt::format("era/{:08x}", static_cast<std::uint32_t>(id)); }

void recall_era(const Records& records, Id id, schedule::Member& member) {
  if (const Era era = kept_era(records, id); era.number != 0) member.found(era);
}

void learn_era(Records& records, Id id, schedule::Member& member, const Era& era) {
  if (era.number < member.papers().era || era.number <= kept_era(records, id).number) return;
  records.put(era_record(id), encode(era), {});
  member.found(era);
}

}  // namespace framelock
