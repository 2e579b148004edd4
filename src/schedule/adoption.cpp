#include "schedule/adoption.h"

#include "schedule/actions.h"
#include "schedule/followers.h"
#include "show/show.h"

namespace framelock {
namespace {

/// A router that starts has the newest version well within this.
constexpr Duration kDarkSpellLife = 20s;

/// A take can do without a follower that only went along.
void note_loss(const Cuts::value_type& lost, TakeNames& broken) {
  const auto& [frame, cut] = lost;
  if (cut.fallback || cut.id.sender == kShowFileOperator) return;
  if (cut.with_leader != WithLeader::kWholly) broken.insert(cut.name_at(frame));
  if (cut.parting && !cut.parting->was_copy) broken.insert(cut.reviewed_name_at(frame));
}

/// Takes sources off one output's levels. What has aired, or may have, stays as it was.
class Sweep {
 public:
  /// Gives what must replace a source on a level, or kNotNamed if it may stay.
  using Replacement = std::function<Id(Level level, Id source)>;

  Sweep(OutputState& output, Replacement replacement)
      : output_(output), replacement_(std::move(replacement)) {}

  /// Ends the previews, and the cuts from `open` on, that name such a source. A cut goes whole, since a key
  /// without its fill is not what anyone asked for.
  void cancel(FrameNumber open, TakeNames& broken) {
    std::erase_if(output_.previews, [&](const Previewed& preview) {
      return replacement_(preview.level, preview.source) != kNotNamed;
    });
    Cuts& cuts = output_.cuts;
    for (auto cut = cuts.lower_bound(std::max(open, cuts.begin()->first + 1)); cut != cuts.end();) {
      const FrameNumber frame = cut->first;
      Sources named = cut->second.on_its_levels(cut->second.cameras);
      for (const Level layer : cut->second.borrowed) named.at(layer) = kNotNamed;
      if (!names_any(replacements_in(named))) {
        ++cut;
        continue;
      }
      note_loss(*cut, broken);
      cut = cuts.erase(cut);
      carry_forward(output_, frame);
    }
  }

  void cut_away(const Adoption& adoption, FrameNumber frame) {
    while (output_.cuts.contains(frame)) ++frame;
    if (adoption.is_final) output_.relied_on = std::max(output_.relied_on, frame - 1);
    const Sources replacements = replacements_in(cut_in_force(output_.cuts, frame)->second.cameras);
    if (!names_any(replacements)) return;
    const std::string name(kShowFileOperator);
    Switch& cut = output_.cuts[frame] = {
        .cameras = replacements, .id = {name, adoption.version}, .operator_name = name};
    for (std::size_t level = 0; level < replacements.size(); ++level) {
      if (!is_named(replacements, level)) cut.kept.push_back(static_cast<Level>(level));
    }
    carry_forward(output_, frame);
    output_.swept = std::max(output_.swept, frame);
  }

 private:
  /// For each level: its replacement, or kNotNamed.
  Sources replacements_in(const Sources& sources) const {
    Sources replacements(sources.size(), kNotNamed);
    for (std::size_t level = 0; level < sources.size(); ++level) {
      if (is_named(sources, level))
        replacements[level] = replacement_(static_cast<Level>(level), sources[level]);
    }
    return replacements;
  }

  static bool names_any(const Sources& sources) {
    return std::ranges::count(sources, kNotNamed) != std::ssize(sources);
  }

  OutputState& output_;
  Replacement replacement_;
};

/// Removes what is left of those takes, since a salvo happens whole or not at all.
void call_off_rest(ScheduleState& state, const TakeNames& broken) {
  for (auto& [id, output] : state.outputs) {
    for (const TakeName& take : broken) {
      const auto cut = output.cuts.find(take.frame);
      if (cut == output.cuts.end() || cut == output.cuts.begin() ||
          (cut->second.name_at(take.frame) != take && cut->second.reviewed_name_at(take.frame) != take))
        continue;
      output.cuts.erase(cut);
      carry_forward(output, take.frame);
    }
  }
}

std::vector<Sweep> sweeps_of(ScheduleState& state, const std::set<Misfit>& misfits) {
  std::map<Id, std::map<std::pair<Level, Id>, Id>> by_output;
  for (const Misfit& misfit : misfits)
    by_output[misfit.output][{misfit.level, misfit.source}] = misfit.replacement;
  std::vector<Sweep> sweeps;
  for (const auto& [id, replacements] : by_output) {
    OutputState* output = lookup(state.outputs, id);
    if (output == nullptr) continue;
    sweeps.emplace_back(*output, [replacements = replacements](Level level, Id source) {
      const Id* replacement = lookup(replacements, std::pair(level, source));
      return replacement != nullptr ? *replacement : kNotNamed;
    });
  }
  return sweeps;
}

/// The bookings of a dark spell are in force, though they never aired. This cuts each output, at `frame`, to
/// what it would have if the file had ended them in time. `broken` are those that have lost an output.
void undo_dark_bookings(ScheduleState& state, FrameNumber frame, const std::set<Misfit>& misfits,
                        TakeNames broken = {}) {
  if (!state.adoption.dark || (misfits.empty() && broken.empty())) return;
  ScheduleState in_time{.outputs = state.outputs};
  for (Sweep& sweep : sweeps_of(in_time, misfits))
    sweep.cancel(state.rate.frame_from(state.adoption.dark->from), broken);
  std::erase_if(broken, [&](const TakeName& take) {
    return state.rate.capture(take.frame) >= state.adoption.dark->until;
  });
  if (broken.empty()) return;
  call_off_rest(in_time, broken);
  for (auto& [id, output] : state.outputs) {
    const Sources& wanted = cut_in_force(in_time.outputs.at(id).cuts, frame)->second.cameras;
    Sweep(output, [&](Level level, Id source) {
      return wanted.at(level) != source ? wanted.at(level) : kNotNamed;
    }).cut_away(state.adoption, frame);
  }
}

/// What an output is left on is known only once every salvo has been called off. The replacements arrive from
/// `cold` on.
void run(std::vector<Sweep>& sweeps, ScheduleState& state, FrameNumber tick, FrameNumber cold,
         TakeNames broken = {}) {
  const FrameNumber open = first_unleased_frame(state.leases, state.rate, tick);
  for (Sweep& sweep : sweeps) sweep.cancel(open, broken);
  call_off_rest(state, broken);
  if (!broken.empty()) keep_all_in_step(state, tick);
  for (Sweep& sweep : sweeps) sweep.cut_away(state.adoption, std::max(open, cold));
}

/// A level that is added follows, in every cut so far.
void set_sound_levels(OutputState& output, std::size_t sound_levels) {
  const std::size_t levels = output.layers() + sound_levels;
  for (auto& [frame, cut] : output.cuts) {
    for (std::size_t level = cut.cameras.size(); level < levels; ++level)
      cut.kept.push_back(static_cast<Level>(level));
    std::erase_if(cut.kept, [&](Level level) { return level >= levels; });
    cut.cameras.resize(levels, kFollow);
    if (!cut.lost.empty()) cut.lost.resize(levels, kNotNamed);
    if (!cut.under.empty()) cut.under.resize(levels, kNotNamed);
  }
  std::erase_if(output.previews, [&](const Previewed& preview) { return preview.level >= levels; });
  output.sound_levels = static_cast<Level>(sound_levels);
}

/// Adds a sweep of the breakaways on the sound levels that are no longer the same.
void mark_levels(OutputState& output, const OutputShape& shape, std::uint64_t version,
                 std::vector<Sweep>& sweeps) {
  // A release that kept no marks has run the very file that is now adopted.
  const std::vector<LevelMark> before =
      output.marks.size() == output.sound_levels ? output.marks : shape.sound;
  output.marks = shape.sound;
  if (!loses_a_level(before, shape.sound)) return;
  output.levels_since = version;
  sweeps.emplace_back(output, [before, &shape, layers = output.layers()](Level level, Id source) {
    return level < layers || source == kFollow || is_same_level(before, shape.sound, level - layers)
               ? kNotNamed
               : kFollow;
  });
}

void change_file(ScheduleState& state, FrameNumber tick, FrameNumber frame, std::uint64_t file) {
  auto& files = state.adoption.files;
  if (files.empty()) files[0] = file;
  if (files.rbegin()->second == file) return;
  files.erase(files.lower_bound(frame), files.end());
  if (files.empty() || files.rbegin()->second != file) files[frame] = file;
  const FrameNumber oldest = tick - state.rate.frames_in(kHistory);
  while (files.size() > 1 && std::next(files.begin())->first <= oldest) files.erase(files.begin());
}

bool is_well_formed(const Adopt& adopt) {
  return Rate::parse(adopt.rate.to_string()) == adopt.rate && is_frame(adopt.cold) &&
         std::ranges::all_of(adopt.outputs, [](const auto& output) {
           return output.second.initial.size() <= kMaxLayers && output.second.sound.size() <= kMaxSoundLevels;
         });
}

void adopt_whole(ScheduleState& state, FrameNumber tick, const Adopt& adopt) {
  Adoption& adoption = state.adoption;
  adoption.coming.reset();
  state.rate = adopt.rate;
  adoption.version = adopt.version;
  adoption.reviewed.reset();
  adoption.is_final = adopt.is_final;
  adoption.objections = adopt.objections;
  const FrameNumber open = first_unleased_frame(state.leases, state.rate, tick);
  change_file(state, tick, std::max(open, adopt.cold), adopt.file);
  adoption.turnover = adopt.turnover;
  // What it takes away has been on air since, so it is no longer a booking.
  if (adoption.dark && adopt.applied_at >= adoption.dark->until) adoption.dark.reset();

  const auto removals_of = [&](Id id) { return adopt.removals.contains(id) ? adopt.removals.at(id) : 0; };
  const auto ends = [&](const auto& output) {
    const OutputShape* shape = lookup(adopt.outputs, output.first);
    return shape == nullptr || (!shape->initial.empty() && shape->initial.size() != output.second.layers()) ||
           removals_of(output.first) > output.second.removals;
  };
  TakeNames broken;
  TakeNames broken_in_the_dark;
  for (const auto& output : state.outputs) {
    if (!ends(output)) continue;
    const Cuts& cuts = output.second.cuts;
    for (auto cut = cuts.lower_bound(first_frame_to_review(state, open - 1) + 1); cut != cuts.end(); ++cut)
      note_loss(*cut, cut->first >= open ? broken : broken_in_the_dark);
  }
  if (std::erase_if(state.outputs, ends) > 0)
    state.last_commands.forget_outputs([&](Id output) { return !state.outputs.contains(output); });
  undo_dark_bookings(state, std::max(open, adopt.cold), adopt.replaced, std::move(broken_in_the_dark));
  std::vector<Sweep> sweeps = sweeps_of(state, adopt.replaced);
  for (const auto& [id, shape] : adopt.outputs) {
    if (shape.initial.empty()) continue;
    const auto [entry, is_new] = state.outputs.try_emplace(id);
    OutputState& output = entry->second;
    if (is_new) {
      output.cuts[0].cameras = shape.initial;
      output.warm_from = adopt.cold;
      output.first_frame = open;
    }
    mark_levels(output, shape, adopt.version, sweeps);
  }
  for (auto& [id, output] : state.outputs) output.removals = removals_of(id);
  if (adopt.leaders) adopt_leaders(state, tick, std::max(open, adopt.cold), *adopt.leaders);
  run(sweeps, state, tick, adopt.cold, std::move(broken));
  for (const auto& [id, shape] : adopt.outputs) {
    if (!shape.initial.empty()) set_sound_levels(state.outputs.at(id), shape.sound.size());
  }
  note_adoption(state, adopt);
}

}  // namespace

std::uint64_t Adoption::file_at(FrameNumber frame) const {
  const auto after = files.upper_bound(frame);
  return files.empty() ? 0 : (after == files.begin() ? after : std::prev(after))->second;
}

bool has_shape(const ScheduleState& state, Id output, const OutputShape& shape) {
  const OutputState* held = lookup(state.outputs, output);
  return held != nullptr && held->layers() == shape.initial.size() &&
         held->sound_levels == shape.sound.size() && held->marks == shape.sound;
}

void apply(ScheduleState& state, FrameNumber tick, const Adopt& adopt) {
  Adoption& adoption = state.adoption;
  if (!adoption.is_before(adopt.version) || !is_well_formed(adopt)) return;
  if (!adopt.instalment) return adopt_whole(state, tick, adopt);
  if (adopt.instalment->follows != adoption.version ||
      (adoption.coming && adoption.coming->version > adopt.version))
    return;
  Adopt so_far = adopt;
  if (adoption.coming && adoption.coming->version == adopt.version) {
    so_far.outputs.merge(adoption.coming->outputs);
    so_far.sounds.merge(adoption.coming->sounds);
    so_far.replaced.merge(adoption.coming->replaced);
  }
  if (so_far.outputs.size() >= adopt.instalment->outputs) return adopt_whole(state, tick, so_far);
  adoption.coming = std::move(so_far);
}

void apply(ScheduleState& state, FrameNumber tick, const Review& review) {
  Adoption& adoption = state.adoption;
  if (review.version != adoption.version || adoption.reviewed || !is_frame(review.cold)) return;
  if (!review.has_more) adoption.reviewed = tick;
  if (!review.objections.empty()) adoption.objections = review.objections;

  undo_dark_bookings(state, std::max(first_unleased_frame(state.leases, state.rate, tick), review.cold),
                     review.misfits);
  std::vector<Sweep> sweeps = sweeps_of(state, review.misfits);
  run(sweeps, state, tick, review.cold);
  keep_all_in_step(state, tick);
  if (review.has_more) return;
  for (auto& [id, output] : state.outputs) {
    for (auto& [frame, cut] : output.cuts) cut.parting.reset();
  }
}

bool names_sound(const Sources& sources, std::size_t layers) {
  return sources.size() > layers && std::ranges::any_of(std::span(sources).subspan(layers),
                                                        [](Id source) { return source != kNotNamed; });
}

bool is_leaving(const ScheduleState& state, const JudgedCommand& judged) {
  return judged.is_leaving || std::ranges::any_of(changes_of(judged.command), [&](const auto& change) {
           const OutputState* output = lookup(state.outputs, change.first);
           return output != nullptr && judged.command.version < output->levels_since &&
                  names_sound(change.second, output->layers());
         });
}

bool is_well_formed(const DarkSpell& dark) {
  return ShowTime() <= dark.from && dark.from <= dark.until && dark.until <= kEndOfTime;
}

void note_dark_bookings(ScheduleState& state, FrameNumber stopped, ShowTime now) {
  if (!has_booking_in(state, stopped, state.rate.frame_from(now))) return;
  state.adoption.dark = {state.rate.capture(stopped), now};
}

void forget_dark_bookings(ScheduleState& state, FrameNumber tick) {
  std::optional<DarkSpell>& dark = state.adoption.dark;
  if (dark && std::chrono::abs(state.rate.capture(tick) - dark->until) > kDarkSpellLife) dark.reset();
}

FrameNumber first_frame_to_review(const ScheduleState& state, FrameNumber usual) {
  const std::optional<DarkSpell>& dark = state.adoption.dark;
  return dark ? std::min(usual, state.rate.frame_from(dark->from) - 1) : usual;
}

void restart_adoption(ScheduleState& state, FrameNumber first_tick) {
  Adoption& adoption = state.adoption;
  if (!adoption.files.empty()) adoption.files = {{0, adoption.files.rbegin()->second}};
  if (adoption.reviewed) adoption.reviewed = first_tick - 1;
  for (auto& [id, output] : state.outputs) {
    output.swept = std::min(output.swept, first_tick - 1);
    output.relied_on = std::min(output.relied_on, first_tick - 1);
  }
}

}  // namespace framelock
