#include "schedule/machine.h"

#include <algorithm>

#include "schedule/actions.h"
#include "schedule/checksum.h"
#include "schedule/followers.h"
#include "show/show.h"

namespace framelock {
namespace {

/// Tidying reads the whole state, so a burst does not do it for every slot.
constexpr Duration kTidyEvery = 500ms;

bool is_supported(Rate rate) { return Rate::parse(rate.to_string()) == rate; }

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

bool is_time_to_tidy(const ScheduleState& state, FrameNumber tick) {
  const FrameNumber every = state.rate.frames_in(kTidyEvery);
  return tick / every != state.changed / every;
}

void tidy(ScheduleState& state, FrameNumber tick) {
  forget_seen_rows(state, tick);
  forget_before(state, tick - state.rate.frames_in(kRecordLife));
  // A cold start moves `remembers` past answers that are still kept, and whose takes still set the order.
  FrameNumber oldest_press = std::min(tick, state.remembers);
  for (const auto& answer : state.answers) oldest_press = std::min(oldest_press, answer.second.pressed);
  forget_dark_bookings(state, tick);
  const FrameNumber history = first_frame_to_review(state, tick - state.rate.frames_in(kHistory));
  for (auto& [id, output] : state.outputs) {
    output.cuts.erase(output.cuts.begin(), cut_in_force(output.cuts, history));
    std::erase_if(output.previews, [&](const Previewed& preview) { return preview.until <= tick; });
  }
  // Any command that these could overtake was pressed so long ago that it is unknown.
  const FrameNumber oldest_decided = oldest_press - state.rate.frames_in(kMaxPressAhead);
  state.last_commands.forget(
      [&](const LastCommand& last) { return std::max(last.frame, last.tick) < oldest_decided; });
}

bool is_sound(const OutputState& output) {
  if (output.cuts.empty() || output.sound_levels > output.levels()) return false;
  const auto is_level = [&](Level level) { return level < output.levels(); };
  const auto is_layer = [&](Level level) { return level < output.layers(); };
  const auto fits = [&](const Cuts::value_type& cut) {
    return is_frame(cut.first) && cut.second.cameras.size() == output.levels() &&
           (cut.second.lost.empty() || cut.second.lost.size() == output.levels()) &&
           (cut.second.under.empty() || cut.second.under.size() == output.levels()) &&
           std::ranges::all_of(cut.second.kept, is_level) &&
           std::ranges::all_of(cut.second.borrowed, is_layer);
  };
  return std::ranges::all_of(output.cuts, fits) &&
         std::ranges::all_of(output.previews, is_level, &Previewed::level) &&
         std::ranges::all_of(output.old_last_commands, [](const auto& last) {
           return is_frame(last.second.frame) && is_frame(last.second.tick);
         });
}

bool is_recent(const ScheduleState& state, const Remembered& answer, FrameNumber pressed) {
  return pressed <= answer.pressed + state.rate.frames_in(kAnswerLife);
}

/// An answer under the key's id, for a press that its own could be.
const Remembered* find_answer(const ScheduleState& state, const CommandKey& key, FrameNumber pressed,
                              const auto& is_alike) {
  const Remembered* found = nullptr;
  for (auto at = state.answers.lower_bound({key.id}); at != state.answers.end() && at->first.id == key.id;
       ++at) {
    const auto& [other, answer] = *at;
    if (!is_alike(other, answer)) continue;
    // The same date is the same press, even if a new rate has since given that frame another time.
    if (other.dated == key.dated && (key.dated != 0 || is_recent(state, answer, pressed))) return &answer;
    // Two dates are two presses. If either try has none, nothing tells them apart.
    if (found == nullptr && (key.dated == 0 || other.dated == 0) && is_recent(state, answer, pressed))
      found = &answer;
  }
  return found;
}

Answer answer(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged) {
  const Command& command = judged.command;
  const CommandKey key = key_of(command);
  if (const Remembered* first = first_answer(state, key, command)) return first->answer(key);
  if (!is_well_formed(command)) return {key, Result::kRefused, Reason::kMalformed};
  if (state.answers.size() >= kMaxAnswers) forget_oldest_answers(state);
  if (command.pressed < state.remembers) return {key, Result::kUnknown, Reason::kForgotten};
  // A refusal would have to be kept until that frame has passed, however far off it is.
  if (command.pressed > tick + state.rate.frames_in(kMaxPressAhead))
    return {key, Result::kUnknown, Reason::kPressedInFuture};

  if (!std::ranges::all_of(command.order.after,
                           [&](std::uint64_t turn) { return state.turns.contains(turn); }))
    return {key, Result::kUnknown, Reason::kNoAnswer};

  const bool reused = is_in_use(state, key.id, command.pressed);
  if (reused && command.may_be_misread) return {key, Result::kUnknown, Reason::kForgotten};
  if (command.order.turn != 0) state.turns[command.order.turn] = command.pressed;
  ++state.commands;
  Remembered first = reused ? Remembered{command.pressed, tick, Result::kRefused, Reason::kIdReused, tick}
                            : carry_out(state, tick, judged);
  first.words = command.words;
  seal(first);
  state.answers[key] = first;
  fold_answer(state, key, first);
  return first.answer(key);
}

}  // namespace

Sources OutputState::preview() const {
  Sources sources;
  for (const Previewed& previewed : previews) {
    if (previewed.until != kForever) continue;
    sources.resize(levels(), kNotNamed);
    sources[previewed.level] = previewed.source;
  }
  return sources;
}

bool has_booking_in(const ScheduleState& state, FrameNumber from, FrameNumber until) {
  return from < until && std::ranges::any_of(state.outputs, [&](const auto& output) {
           const Cuts& cuts = output.second.cuts;
           return std::any_of(cuts.lower_bound(from), cuts.lower_bound(until),
                              [](const auto& cut) { return cut.second.is_booking(); });
         });
}

std::size_t count_bookings(const ScheduleState& state) {
  std::size_t bookings = 0;
  for (const auto& [id, output] : state.outputs) {
    bookings += std::count_if(output.cuts.lower_bound(state.changed), output.cuts.end(),
                              [](const auto& cut) { return cut.second.is_booking(); });
  }
  return bookings;
}

Changes changes_in(const ScheduleState& state, const Command& command) {
  Changes changes = changes_of(command);
  if (!std::holds_alternative<Take>(command.action) || command.replaces) return changes;
  for (auto& [id, sources] : changes) {
    if (sources.empty() && state.outputs.contains(id)) sources = state.outputs.at(id).preview();
  }
  add_followers(state, command, changes);
  return changes;
}

const Remembered* first_answer(const ScheduleState& state, const CommandKey& key, const Command& command) {
  const auto says_the_same = [&](const CommandKey& /*other*/, const Remembered& answer) {
    return command.words != 0 && answer.words == command.words;
  };
  const auto means_the_same = [&](const CommandKey& other, const Remembered& /*answer*/) {
    return other.fingerprint == key.fingerprint;
  };
  const Remembered* first = find_answer(state, key, command.pressed, says_the_same);
  return first != nullptr ? first : find_answer(state, key, command.pressed, means_the_same);
}

bool is_in_use(const ScheduleState& state, const CommandId& id, FrameNumber pressed) {
  for (auto found = state.answers.lower_bound({id}); found != state.answers.end() && found->first.id == id;
       ++found) {
    if (is_recent(state, found->second, pressed)) return true;
  }
  return false;
}

bool is_well_formed(const ScheduleState& state) {
  return state.lead >= 0ns && state.lead <= kMaxLead && is_supported(state.rate) &&
         is_frame(state.leases.unlisted_at.value_or(0)) && is_well_formed(state.seats) &&
         is_well_formed(state.log) && is_well_formed(state.adoption.dark.value_or(DarkSpell{})) &&
         state.last_commands.is_well_formed() &&
         std::ranges::all_of(state.outputs, [](const auto& output) { return is_sound(output.second); }) &&
         std::ranges::all_of(state.answers,
                             [](const auto& answer) { return is_frame(answer.second.pressed); });
}

std::vector<Answer> apply_slot(ScheduleState& state, FrameNumber tick, int /*owner*/,
                               const CommandBatch& batch) {
  if (batch.empty()) return {};
  if (tick != state.changed) sweep_past(state, tick);
  if (is_time_to_tidy(state, tick)) tidy(state, tick);
  state.changed = tick;
  change_seats(state.seats, tick, schedule::reach_of(state.rate, state.lead), batch.seats);
  if (batch.leaders) learn_leaders(state, tick, *batch.leaders);
  if (batch.adopt || batch.follows_another_log) {
    number_rows(state, tick);
    if (batch.adopt) apply(state, tick, *batch.adopt);
    note_outputs(state, tick, batch.follows_another_log);
  }
  if (batch.review) apply(state, tick, *batch.review);
  for (const catalogue::Entry& entry : batch.catalogue) catalogue::apply(state.catalogue, tick, entry);
  if (batch.lead) state.lead = std::clamp(*batch.lead, 0ns, kMaxLead);
  std::vector<Answer> answers;
  answers.reserve(batch.commands.size());
  // Those that another version has judged leave no trace, and are offered again.
  if (batch.version == state.adoption.version) {
    for (const JudgedCommand& judged : batch.commands) answers.push_back(answer(state, tick, judged));
  }
  if (batch.copies_near_bookings) copy_near_bookings(state, tick);
  change_holders(state.leases, tick, batch.holders);
  return answers;
}

bool needs_tidying(const ScheduleState& state, FrameNumber tick) {
  const auto has_lapsed = [&](const Previewed& preview) {
    return preview.is_beside && preview.until <= tick;
  };
  return is_time_to_tidy(state, tick) && std::ranges::any_of(state.outputs, [&](const auto& output) {
           return std::ranges::any_of(output.second.previews, has_lapsed);
         });
}

void apply_cold_start(ScheduleState& state, FrameNumber first_tick) {
  state.changed = first_tick - 1;
  state.remembers = std::max(state.remembers, first_tick);
  state.past = {};  // Disks that were replayed by different releases may have hashed one past differently.
  // An older release sealed none, and a new rate gives them other frames.
  for (auto& answer : state.answers) seal(answer.second);
  // No earlier press is obeyed from now on, and time may have been put back.
  for (auto& output : state.outputs) {
    for (auto& cut : output.second.cuts) cut.second.pressed = {};
  }
  doubt_holders(state.leases, first_tick);
  restart_adoption(state, first_tick);
  state.catalogue.changed = std::min(state.catalogue.changed, first_tick - 1);
  start_volume(state, first_tick);
}

}  // namespace framelock
