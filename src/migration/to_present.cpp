// This file follows today's structs. A member that they gain starts at its initialiser, unless it is set
// here.
#include "migration/to_present.h"

#include "migration/origins.h"

namespace framelock::migration {
namespace {

CommandId present(const format4::CommandId& id) { return {.sender = id.sender, .sequence = id.sequence}; }

OutputState present(const format4::OutputState& old) {
  OutputState output{
      .locked_by = old.locked_by,
      .warm_from = old.warm_from,
      .first_frame = old.first_frame,
      .sound_levels = old.sound_levels,
  };
  for (const auto& [frame, cut] : old.cuts) output.cuts[frame] = to_present(cut);
  for (const format4::Previewed& preview : old.previews) {
    output.previews.push_back({.level = preview.level,
                               .source = preview.source,
                               .id = present(preview.id),
                               .warm_from = preview.warm_from,
                               .until = preview.until});
  }
  return output;
}

/// Result and Reason have kept their numbers.
Remembered present(const format4::Remembered& answer) {
  return {.pressed = answer.pressed,
          .tick = answer.tick,
          .result = static_cast<Result>(answer.result),
          .reason = static_cast<Reason>(answer.reason),
          .frame = answer.frame,
          .warnings = {.no_signal = answer.warnings.no_signal,
                       .venue_down = answer.warnings.venue_down,
                       .beyond_delay = answer.warnings.beyond_delay}};
}

ScheduleState present(const format4::ScheduleState& old) {
  ScheduleState state{.changed = old.changed,
                      .commands = old.commands,
                      .remembers = old.remembers,
                      .lead = old.lead,
                      .rate = old.rate,
                      .leases = {.holders = old.leases.holders, .unlisted_at = old.leases.unlisted_at},
                      .turns = old.turns};
  for (const auto& [id, output] : old.outputs) {
    state.outputs[id] = present(output);
    for (const auto& [from, last] : output.last_takes)
      state.last_commands.put(from, id, {.sequence = last.sequence, .frame = last.frame});
  }
  for (const auto& [key, answer] : old.answers) {
    state.answers[{.id = present(key.id), .fingerprint = key.fingerprint, .dated = key.dated}] =
        present(answer);
  }
  return state;
}

/// A later roster has no lower number for any router. Those are times in seconds, so the result stays below
/// today's, which are in microseconds. Old stores have no tickets, so their first start needs all three.
schedule::Generation present(const format4::Roster& old) {
  if (old == format4::Roster{}) return {};
  constexpr std::uint64_t kMostFreezes = 100'000;
  schedule::Generation generation;
  for (const format4::Incarnation& each : old) {
    generation.number += each.number * kMostFreezes + std::min(each.freezes, kMostFreezes / 3);
    generation.draw = generation.draw * 31 + each.tag;
  }
  return generation;
}

}  // namespace

Switch to_present(const format4::Switch& cut) {
  return {.cameras = cut.cameras,
          .id = present(cut.id),
          .operator_name = cut.operator_name,
          .exact = cut.exact,
          .distant = cut.distant,
          .kept = cut.kept,
          .fallback = cut.fallback,
          .lost = cut.lost};
}

schedule::Ledger to_present(const format4::Ledger& ledger) {
  return {.generation = with_origin(present(ledger.generation), ledger.origin),
          .first = ledger.first,
          .next = ledger.next,
          .state = present(ledger.state)};
}

schedule::Stored to_present(const format4::Stored& stored) {
  return {.papers = {.number = present(stored.roster).number},
          .snapshot = stored.snapshot,
          .ticks = stored.ticks};
}

}  // namespace framelock::migration
