#include <algorithm>

#include "migration/format5/rules.h"
#include "schedule/checksum.h"
#include "show/show.h"
#include "wire/codec.h"

namespace framelock::format5 {
namespace {

constexpr Duration kTidyEvery = 500ms;
constexpr Duration kAnswerLife = 30s;

void forget_before(ScheduleState& state, FrameNumber pressed) {
  state.remembers = std::max(state.remembers, pressed);
  std::erase_if(state.answers, [&](const auto& answer) { return answer.second.pressed < pressed; });
  std::erase_if(state.turns, [&](const auto& turn) { return turn.second < pressed; });
}

void forget_oldest_answers(ScheduleState& state) {
  std::vector<FrameNumber> presses;
  presses.reserve(state.answers.size());
  for (const auto& answer : state.answers) presses.push_back(answer.second.pressed);
  const auto last_to_go = presses.begin() + std::ssize(presses) / 8;
  std::ranges::nth_element(presses, last_to_go);
  forget_before(state, *last_to_go + 1);
}

void tidy(ScheduleState& state, FrameNumber tick) {
  forget_seen_rows(state, tick);
  forget_before(state, tick - state.rate.frames_in(kAnswerLife));
  // A cold start moves `remembers` past answers that are still kept, and whose takes still set the order.
  FrameNumber oldest_press = std::min(tick, state.remembers);
  for (const auto& answer : state.answers) oldest_press = std::min(oldest_press, answer.second.pressed);
  for (auto& [id, output] : state.outputs) {
    output.cuts.erase(output.cuts.begin(), cut_in_force(output.cuts, tick - state.rate.frames_in(kHistory)));
    std::erase_if(output.previews, [&](const Previewed& preview) { return preview.until <= tick; });
    // Any command that these could overtake was pressed so long ago that it is unknown.
    std::erase_if(output.old_last_commands, [&](const auto& last) {
      return std::max(last.second.frame, last.second.tick) + state.rate.frames_in(kMaxPressAhead) <
             oldest_press;
    });
  }
}

bool is_name(const std::string& name) { return !name.empty() && name.size() <= kMaxSenderBytes; }

bool is_well_formed(const Command& command) {
  const Changes& changes = changes_of(command);
  if (!is_name(command.id.sender) || !is_name(command.operator_name) || !is_frame(command.pressed) ||
      changes.size() > kMaxSalvoOutputs ||
      std::ranges::any_of(changes, [](const auto& change) { return change.second.size() > kMaxLevels; })) {
    return false;
  }
  if (const auto* take = std::get_if<Take>(&command.action)) {
    return !changes.empty() && is_frame(take->not_before) && is_frame(take->not_after) &&
           (!take->exact || take->not_before == take->not_after);
  }
  if (const auto* cancel = std::get_if<Cancel>(&command.action)) return is_name(cancel->booking.sender);
  return true;
}

const Remembered* first_answer(const ScheduleState& state, const CommandKey& key, FrameNumber pressed) {
  auto found = state.answers.find(key);
  // Two dates are two presses. If either try has none, nothing tells them apart.
  if (found == state.answers.end()) {
    found = state.answers.lower_bound({key.id, key.fingerprint});
    if (found == state.answers.end() || found->first.id != key.id ||
        found->first.fingerprint != key.fingerprint || (key.dated != 0 && found->first.dated != 0))
      return nullptr;
  }
  // Nothing tidies the state of a quiet show.
  return found->second.pressed + state.rate.frames_in(kAnswerLife) < pressed ? nullptr : &found->second;
}

const Remembered* answer_under(const ScheduleState& state, const CommandId& id) {
  const auto found = state.answers.lower_bound({id});
  return found != state.answers.end() && found->first.id == id ? &found->second : nullptr;
}

void decide(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged) {
  const Command& command = judged.command;
  const CommandKey key = key_of(command);
  if (format5::first_answer(state, key, command.pressed) != nullptr || !format5::is_well_formed(command))
    return;
  if (state.answers.size() >= kMaxAnswers) forget_oldest_answers(state);
  if (command.pressed < state.remembers || command.pressed > tick + state.rate.frames_in(kMaxPressAhead) ||
      !std::ranges::all_of(command.order.after,
                           [&](std::uint64_t turn) { return state.turns.contains(turn); }))
    return;

  const auto namesake = [&] { return format5::answer_under(state, key.id); };
  const FrameNumber too_old = command.pressed - state.rate.frames_in(kAnswerLife);
  if (namesake() != nullptr && namesake()->pressed < too_old) forget_before(state, too_old);
  const bool reused = namesake() != nullptr;
  if (reused && command.may_be_misread) return;
  if (command.order.turn != 0) state.turns[command.order.turn] = command.pressed;
  ++state.commands;
  const Remembered first = reused
                               ? Remembered{command.pressed, tick, Result::kRefused, Reason::kIdReused, tick}
                               : format5::carry_out(state, tick, judged);
  state.answers[key] = first;
  fold_answer(state, key, first);
}

}  // namespace

void apply_slot(ScheduleState& state, FrameNumber tick, const CommandBatch& batch) {
  if (batch.empty()) return;
  if (tick != state.changed) sweep_past(state, tick);
  const FrameNumber tidy_every = state.rate.frames_in(kTidyEvery);
  if (tick / tidy_every != state.changed / tidy_every) tidy(state, tick);
  state.changed = tick;
  change_seats(state.seats, tick, schedule::reach_of(state.rate, state.lead), batch.seats);
  if (batch.adopt || batch.follows_another_log) {
    number_rows(state, tick);
    if (batch.adopt) apply(state, tick, *batch.adopt);
    note_outputs(state, tick, batch.follows_another_log);
  }
  if (batch.review) apply(state, tick, *batch.review);
  for (const catalogue::Entry& entry : batch.catalogue) catalogue::apply(state.catalogue, tick, entry);
  if (batch.lead) state.lead = std::clamp(*batch.lead, 0ns, kMaxLead);
  if (batch.version == state.adoption.version) {
    for (const JudgedCommand& judged : batch.commands) decide(state, tick, judged);
  }
  change_holders(state.leases, tick, batch.holders);
}

std::optional<schedule::Ledger> replay(const schedule::Stored& stored) {
  auto ledger = schedule::Ledger::read(stored.snapshot);
  if (!ledger) return std::nullopt;
  for (const Buffer& bytes : stored.ticks) {
    const auto committed = decode<schedule::CommittedTick>(bytes);
    if (!committed || committed->tick < ledger->next || committed->tick >= schedule::kLastTick)
      return std::nullopt;
    for (const Buffer& slot : committed->batches) {
      if (slot.empty()) continue;
      const auto batch = decode<CommandBatch>(slot);
      if (!batch) return std::nullopt;
      apply_slot(ledger->state, committed->tick, *batch);
    }
    ledger->next = committed->tick + 1;
  }
  return ledger;
}

}  // namespace framelock::format5
