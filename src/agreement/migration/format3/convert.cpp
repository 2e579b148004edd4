#include "migration/format3/convert.h"

#include "migration/format3/layout.h"
#include "migration/format4/rules.h"
#include "migration/replay.h"

namespace framelock::format3 {
namespace {

format4::CommandId newer(const CommandId& id) { return {.sender = id.sender, .sequence = id.sequence}; }

format4::Switch newer(const Switch& cut) {
  return {.cameras = cut.cameras,
          .id = newer(cut.id),
          .operator_name = cut.operator_name,
          .exact = cut.exact,
          .distant = cut.distant,
          .kept = cut.kept,
          .fallback = cut.fallback,
          .lost = cut.lost};
}

format4::OutputState newer(const OutputState& old) {
  format4::OutputState output{.locked_by = old.locked_by,
                              .warm_from = old.warm_from,
                              .listed = old.listed,
                              .first_frame = old.first_frame,
                              .sound_levels = old.sound_levels};
  for (const auto& [frame, cut] : old.cuts) output.cuts[frame] = newer(cut);
  for (const Previewed& preview : old.previews) {
    output.previews.push_back({.level = preview.level,
                               .source = preview.source,
                               .id = newer(preview.id),
                               .warm_from = preview.warm_from,
                               .until = preview.until});
  }
  for (const auto& [sender, last] : old.last_takes)
    output.last_takes[format4::hash_of_sender(sender)] = {.sequence = last.sequence, .frame = last.frame};
  return output;
}

format4::Remembered newer(const Remembered& answer) {
  return {.pressed = answer.pressed,
          .tick = answer.tick,
          .result = answer.result,
          .reason = answer.reason,
          .frame = answer.frame,
          .warnings = {.no_signal = answer.warnings.no_signal,
                       .venue_down = answer.warnings.venue_down,
                       .beyond_delay = answer.warnings.beyond_delay}};
}

format4::ScheduleState newer(const ScheduleState& old) {
  format4::ScheduleState state{
      .changed = old.changed,
      .commands = old.commands,
      .remembers = old.remembers,
      .lead = old.lead,
      .rate = old.rate,
      .leases = {.holders = old.leases.holders, .unlisted_at = old.leases.unlisted_at}};
  for (const auto& [id, output] : old.outputs) state.outputs[id] = newer(output);
  for (const auto& [key, answer] : old.answers)
    state.answers[{.id = newer(key.id), .fingerprint = key.fingerprint}] = newer(answer);
  return state;
}

}  // namespace

std::optional<format4::Ledger> convert(const format4::Stored& stored) {
  const auto old = migration::replay<Ledger, CommandBatch>(stored);
  if (!old) return std::nullopt;
  return format4::Ledger{.generation = old->generation,
                         .first = old->first,
                         .next = old->next,
                         .state = newer(old->state),
                         .origin = format4::kOriginOfOlderFormats};
}

}  // namespace framelock::format3
