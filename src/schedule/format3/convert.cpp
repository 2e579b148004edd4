// The one file of this folder that follows today's structs. A field that they gain starts at its default,
// unless it is set here.
#include "schedule/format3/convert.h"

#include "schedule/format3/layout.h"
#include "wire/codec.h"

namespace framelock::schedule::format3 {
namespace {

std::optional<Ledger> restore(const Stored& stored) {
  auto ledger = decode<Ledger>(stored.snapshot);
  if (!ledger || ledger->first < 0 || ledger->next < ledger->first || ledger->next > kLastTick ||
      !is_well_formed(ledger->state))
    return std::nullopt;
  for (const Buffer& bytes : stored.ticks) {
    const auto committed = decode<std::pair<FrameNumber, PerMember<Buffer>>>(bytes);
    if (!committed || committed->first < ledger->next || committed->first >= kLastTick) return std::nullopt;
    for (int owner = 0; owner < kMembers; ++owner) {
      if (committed->second[owner].empty()) continue;
      const auto batch = decode<CommandBatch>(committed->second[owner]);
      if (!batch) return std::nullopt;
      apply_slot(ledger->state, committed->first, owner, *batch);
    }
    ledger->next = committed->first + 1;
  }
  return ledger;
}

framelock::CommandId today(const CommandId& id) { return {.sender = id.sender, .sequence = id.sequence}; }

framelock::Switch today(const Switch& cut) {
  return {.cameras = cut.cameras,
          .id = today(cut.id),
          .operator_name = cut.operator_name,
          .exact = cut.exact,
          .distant = cut.distant,
          .kept = cut.kept,
          .fallback = cut.fallback,
          .lost = cut.lost};
}

framelock::OutputState today(const OutputState& old) {
  framelock::OutputState output{.locked_by = old.locked_by,
                                .warm_from = old.warm_from,
                                .listed = old.listed,
                                .first_frame = old.first_frame,
                                .sound_levels = old.sound_levels};
  for (const auto& [frame, cut] : old.cuts) output.cuts[frame] = today(cut);
  for (const Previewed& preview : old.previews) {
    output.previews.push_back({.level = preview.level,
                               .source = preview.source,
                               .id = today(preview.id),
                               .warm_from = preview.warm_from,
                               .until = preview.until});
  }
  for (const auto& [sender, last] : old.last_takes)
    output.last_takes[hash_of_sender(sender)] = {.sequence = last.sequence, .frame = last.frame};
  return output;
}

framelock::Remembered today(const Remembered& answer) {
  return {.pressed = answer.pressed,
          .tick = answer.tick,
          .result = answer.result,
          .reason = answer.reason,
          .frame = answer.frame,
          .warnings = {.no_signal = answer.warnings.no_signal,
                       .venue_down = answer.warnings.venue_down,
                       .beyond_delay = answer.warnings.beyond_delay}};
}

framelock::ScheduleState today(const ScheduleState& old) {
  framelock::ScheduleState state{
      .changed = old.changed,
      .commands = old.commands,
      .remembers = old.remembers,
      .lead = old.lead,
      .rate = old.rate,
      .leases = {.holders = old.leases.holders, .unlisted_at = old.leases.unlisted_at}};
  for (const auto& [id, output] : old.outputs) state.outputs[id] = today(output);
  for (const auto& [key, answer] : old.answers)
    state.answers[{.id = today(key.id), .fingerprint = key.fingerprint}] = today(answer);
  return state;
}

}  // namespace

std::optional<schedule::Ledger> convert(const Stored& stored) {
  const auto old = restore(stored);
  if (!old) return std::nullopt;
  return schedule::Ledger{.generation = {.number = old->generation[0][0]},
                          .first = old->first,
                          .next = old->next,
                          .state = today(old->state),
                          .origin = kOriginOfOlderFormats};
}

}  // namespace framelock::schedule::format3
