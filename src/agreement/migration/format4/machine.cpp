// How a slot was applied in store format 4. Never edit it: layout.h says why.
#include <utility>

#include "migration/format4/rules.h"
#include "show/show.h"
#include "wire/packed.h"

namespace framelock::format4 {
namespace {

constexpr Duration kAnswerLife = 30s;
constexpr std::size_t kMaxAnswers = 6000;
constexpr Duration kHistory = 5s;
constexpr Duration kMaxLead = 1s;
constexpr Duration kLeaseLength = 80ms;
constexpr std::size_t kMaxSenderBytes = 200;
constexpr std::size_t kMaxSalvoOutputs = 64;
constexpr std::size_t kMaxSoundLevels = 16;
constexpr std::size_t kMaxLevels = kMaxLayers + kMaxSoundLevels;
constexpr std::uint64_t kNoHolder = 0;
constexpr Duration kTidyEvery = 500ms;

constexpr bool is_frame(FrameNumber number) { return number >= 0 && number <= kForever; }
FrameNumber lease_frames(Rate rate) { return rate.frames_in(kLeaseLength); }

bool is_name(const std::string& name) { return !name.empty() && name.size() <= kMaxSenderBytes; }

std::uint32_t fingerprint_of(const std::string& operator_name, Action action) {
  if (auto* take = std::get_if<Take>(&action); take != nullptr && !take->exact)
    take->not_before = take->not_after = 0;
  const Buffer bytes = pack(std::pair(operator_name, std::move(action)));
  return XXH32(bytes.data(), bytes.size(), 0);
}

CommandKey key_of(const Command& command) {
  return {command.id,
          command.fingerprint ? *command.fingerprint : fingerprint_of(command.operator_name, command.action),
          command.dated};
}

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

bool takes_preview(const Command& command) {
  const auto* take = std::get_if<Take>(&command.action);
  return take != nullptr &&
         std::ranges::any_of(take->changes, [](const auto& change) { return change.second.empty(); });
}

void change_holders(Leases& leases, FrameNumber tick, const Holders& changes) {
  for (const auto& [receiver, incarnation] : changes) {
    const auto old = leases.holders.extract(receiver);
    if (old && old.mapped() != incarnation) leases.unlisted_at = tick;
    if (incarnation != kNoHolder) leases.holders[receiver] = incarnation;
  }
}

bool is_held_by_all(const Leases& leases, FrameNumber tick, const Held& held) {
  return std::ranges::all_of(leases.holders, [&](const auto& holder) {
    const auto answer = held.by.find(holder.first);
    return held.tick == tick && answer != held.by.end() && answer->second == holder.second;
  });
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

bool is_supported(Rate rate) { return Rate::parse(rate.to_string()) == rate; }

void forget_before(ScheduleState& state, FrameNumber pressed) {
  state.remembers = std::max(state.remembers, pressed);
  std::erase_if(state.answers, [&](const auto& answer) { return answer.second.pressed < pressed; });
  std::erase_if(state.turns, [&](const auto& turn) { return turn.second < pressed; });
  std::erase_if(state.cancels, [&](const auto& cancel) { return cancel.second.frame < pressed; });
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
  forget_before(state, tick - state.rate.frames_in(kAnswerLife));
  // A cold start moves `remembers` past answers that are still kept, and whose takes still set the order.
  FrameNumber oldest_press = std::min(tick, state.remembers);
  for (const auto& answer : state.answers) oldest_press = std::min(oldest_press, answer.second.pressed);
  for (auto& [id, output] : state.outputs) {
    output.cuts.erase(output.cuts.begin(), cut_in_force(output.cuts, tick - state.rate.frames_in(kHistory)));
    std::erase_if(output.previews, [&](const Previewed& preview) { return preview.until <= tick; });
    // Any take that these could overtake was pressed so long ago that it is unknown.
    std::erase_if(output.last_takes, [&](const auto& last) {
      return last.second.frame + state.rate.frames_in(kMaxPressAhead) < oldest_press;
    });
  }
}

std::size_t sound_levels_in(const Sources& initial) {
  return static_cast<std::size_t>(std::ranges::count(initial, kFollow));
}
void add_sound_levels(OutputState& output, std::size_t wanted) {
  for (; output.sound_levels < std::min(wanted, kMaxSoundLevels); ++output.sound_levels) {
    for (auto& [frame, cut] : output.cuts) {
      cut.kept.push_back(static_cast<Level>(cut.cameras.size()));
      cut.cameras.push_back(kFollow);
      if (!cut.lost.empty()) cut.lost.push_back(kNotNamed);
    }
  }
}
bool lists(const Changes& declared, Id id, const OutputState& output) {
  const auto* initial = lookup(declared, id);
  return initial != nullptr && initial->size() - sound_levels_in(*initial) == output.layers();
}
bool drops(int member, const Changes& declared, Id id, const OutputState& output) {
  return !lists(declared, id, output) &&
         (output.listed.at(member) || output.dropped.at(member) || declared.contains(id));
}

void end_outputs(ScheduleState& state) {
  std::erase_if(state.outputs, [&](const auto& entry) {
    const OutputState& output = entry.second;
    if (std::ranges::count(output.listed, true) > 0 && std::ranges::count(output.dropped, true) < 2)
      return false;
    for (std::size_t member = 0; member < output.listed.size(); ++member) {
      if (output.listed.at(member)) state.outlived.emplace(member, entry.first);
    }
    return true;
  });
}

void declare(ScheduleState& state, FrameNumber tick, int member, const Declaration& declaration) {
  if (is_supported(declaration.rate)) state.rate = declaration.rate;
  std::erase_if(state.outlived, [&](const auto& entry) {
    return entry.first == member && !declaration.outputs.contains(entry.second);
  });
  for (auto& [id, output] : state.outputs) {
    output.dropped.at(member) = drops(member, declaration.outputs, id, output);
    output.listed.at(member) = lists(declaration.outputs, id, output);
    if (output.listed.at(member)) state.outlived.erase({member, id});
  }
  end_outputs(state);
  for (const auto& [id, initial] : declaration.outputs) {
    if (state.outlived.contains({member, id})) continue;
    const auto [entry, is_new] = state.outputs.try_emplace(id);
    OutputState& output = entry->second;
    if (is_new) std::ranges::remove_copy(initial, std::back_inserter(output.cuts[0].cameras), kFollow);
    if (lists(declaration.outputs, id, output)) add_sound_levels(output, sound_levels_in(initial));
    if (!is_new) continue;
    output.warm_from = declaration.cold;
    output.first_frame = first_unleased_frame(state.leases, state.rate, tick);
    output.listed.at(member) = true;
  }
}

bool is_sound(const OutputState& output) {
  if (output.cuts.empty() || output.sound_levels > output.levels()) return false;
  const auto is_level = [&](Level level) { return level < output.levels(); };
  const auto fits = [&](const Cuts::value_type& cut) {
    return is_frame(cut.first) && cut.second.cameras.size() == output.levels() &&
           (cut.second.lost.empty() || cut.second.lost.size() == output.levels()) &&
           std::ranges::all_of(cut.second.kept, is_level);
  };
  return std::ranges::all_of(output.cuts, fits) &&
         std::ranges::all_of(output.previews, is_level, &Previewed::level) &&
         std::ranges::all_of(output.last_takes, [](const auto& last) { return is_frame(last.second.frame); });
}

void answer(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged) {
  const Command& command = judged.command;
  const CommandKey key = key_of(command);
  if (first_answer(state, key, command.pressed) != nullptr) return;
  if (!is_well_formed(command)) return;
  if (state.answers.size() >= kMaxAnswers) forget_oldest_answers(state);
  if (command.pressed < state.remembers) return;
  // A refusal would have to be kept until that frame has passed, however far off it is.
  if (command.pressed > tick + state.rate.frames_in(kMaxPressAhead)) return;

  if (!std::ranges::all_of(command.order.after,
                           [&](std::uint64_t turn) { return state.turns.contains(turn); }))
    return;

  const auto namesake = [&]() -> const Remembered* {
    const auto found = state.answers.lower_bound({key.id});
    return found != state.answers.end() && found->first.id == key.id ? &found->second : nullptr;
  };
  const FrameNumber too_old = command.pressed - state.rate.frames_in(kAnswerLife);
  if (namesake() != nullptr && namesake()->pressed < too_old) forget_before(state, too_old);
  const bool reused = namesake() != nullptr;
  if (command.order.turn != 0) state.turns[command.order.turn] = command.pressed;
  ++state.commands;
  const Remembered first = reused
                               ? Remembered{command.pressed, tick, Result::kRefused, Reason::kIdReused, tick}
                               : carry_out(state, tick, judged);
  state.answers[key] = first;
}

}  // namespace

std::uint64_t hash_of_sender(std::string_view sender) { return XXH64(sender.data(), sender.size(), 0); }

const Changes& changes_of(const Command& command) {
  static const Changes none;
  if (const auto* take = std::get_if<Take>(&command.action)) return take->changes;
  if (const auto* preview = std::get_if<Preview>(&command.action)) return preview->changes;
  return none;
}

FrameNumber first_unleased_frame(const Leases& leases, Rate rate, FrameNumber tick, const Held& held) {
  // The newest lease that can be out is the previous tick's.
  if (!is_held_by_all(leases, tick, held)) return tick + lease_frames(rate);
  return leases.unlisted_at ? std::max(tick, *leases.unlisted_at + lease_frames(rate)) : tick;
}

Sources OutputState::preview() const {
  Sources sources;
  for (const Previewed& previewed : previews) {
    if (previewed.until != kForever) continue;
    sources.resize(levels(), kNotNamed);
    sources[previewed.level] = previewed.source;
  }
  return sources;
}

Changes changes_in(const ScheduleState& state, const Command& command) {
  Changes changes = changes_of(command);
  if (!takes_preview(command)) return changes;
  for (auto& [id, sources] : changes) {
    const OutputState* output = lookup(state.outputs, id);
    if (sources.empty() && output != nullptr) sources = output->preview();
  }
  return changes;
}

bool is_well_formed(const ScheduleState& state) {
  return state.lead >= 0ns && state.lead <= kMaxLead && is_supported(state.rate) &&
         is_frame(state.leases.unlisted_at.value_or(0)) &&
         std::ranges::all_of(state.outputs, [](const auto& output) { return is_sound(output.second); }) &&
         std::ranges::all_of(state.answers,
                             [](const auto& answer) { return is_frame(answer.second.pressed); });
}

void apply_slot(ScheduleState& state, FrameNumber tick, int owner, const CommandBatch& batch) {
  if (batch.empty()) return;
  const FrameNumber tidy_every = state.rate.frames_in(kTidyEvery);
  if (tick / tidy_every != state.changed / tidy_every) tidy(state, tick);
  state.changed = tick;
  if (batch.declaration) declare(state, tick, owner, *batch.declaration);
  if (batch.lead) state.lead = std::clamp(*batch.lead, 0ns, kMaxLead);
  for (const JudgedCommand& judged : batch.commands) answer(state, tick, judged);
  change_holders(state.leases, tick, batch.holders);
}

}  // namespace framelock::format4
