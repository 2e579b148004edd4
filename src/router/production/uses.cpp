#include "router/production/uses.h"

#include <fmt/core.h>

#include "schedule/fallback.h"
#include "schedule/sound_levels.h"
#include "show/reload.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

/// Whether the show allows that source on that level of one of its outputs.
bool fits(const Show& show, const Output& output, std::size_t level, Id source) {
  const std::size_t levels = output.initial.size() + output.sound.size();
  return level >= levels || source == kNotNamed || source == kFollow ||
         !check_sources(show, show.productions.at(output.production), output, only(level, source, levels));
}

/// Each sound or named shuffle that the level takes, and whether all that it takes of it fits.
std::map<Id, bool> carried_on(const Show& show, const Output& output, const Sources& sources,
                              std::size_t level, const Sources& under) {
  const Heard heard = heard_on(show, output, sources, level, under);
  const std::vector<ChannelPick> picks = level_sound(show, output, sources, level, under).picks;
  const Id own = sound_on(show, output, sources, level);
  std::map<Id, bool> carried;
  if (const Shuffle* shuffle = lookup(show.shuffles, own); shuffle == nullptr || !shuffle->is_of_a_level)
    carried[own] = heard.source == own;
  for (std::size_t channel = 0; channel < picks.size(); ++channel) {
    const Id sound = picks[channel].sound;
    carried.try_emplace(sound, true).first->second &= heard.picks.at(channel).sound == sound;
  }
  carried.erase(Id{});
  return carried;
}

/// One output's change from a show to the next.
class OutputChange {
 public:
  OutputChange(const Show& running, const Show& next, const Output& was)
      : running_(running), next_(next), was_(was), output_(successor_of(was, next)) {
    if (output_ == nullptr) return;
    before_ = shape_of(was).sound;
    after_ = shape_of(*output_).sound;
  }

  bool ends_output() const { return output_ == nullptr; }

  /// Why the next show cannot air all that these bring to its levels. `how` is such as "on air".
  void object_to(const Sources& sources, std::string_view how, std::vector<std::string>& objections,
                 const Sources& under = {}) const {
    const std::size_t before = objections.size();
    object_to_named(sources, how, objections);
    if (objections.size() == before) object_to_followed(with_following(sources), under, how, objections);
  }

  /// Only for the sources that they name. One that a forced file has taken is as good as gone.
  void object_to_named(const Sources& sources, std::string_view how,
                       std::vector<std::string>& objections) const {
    for (std::size_t level = 0; level < sources.size(); ++level) {
      const Id source = sources[level];
      if (!is_named(sources, level) || source == kFollow) continue;
      if (ends_level(level)) {
        objections.push_back(fmt::format("{} is {} on sound level {} of {}, so that level cannot change yet",
                                         running_.name_of(source), how, level - was_.initial.size() + 1,
                                         was_.name));
      } else if (!fits(next_, *output_, level, source) && fits(running_, was_, level, source)) {
        objections.push_back(removal_refusal(running_, next_, was_, source, how));
      }
    }
  }

  /// Of the breakaways among them, which outlast a stop of the show as a booking does.
  Sources on_ending_levels(Sources sources) const {
    for (std::size_t level = 0; level < sources.size(); ++level) {
      if (!ends_level(level)) sources[level] = kNotNamed;
    }
    return sources;
  }

 private:
  /// A command that names only a picture brings the sounds that follow it.
  Sources with_following(Sources sources) const {
    sources.resize(was_.initial.size() + was_.sound.size(), kNotNamed);
    for (std::size_t place = was_.initial.size(); const SoundLevel& level : was_.sound) {
      if (!is_named(sources, place) && level.follow != Follow::kNothing && is_named(sources, level.layer))
        sources[place] = kFollow;
      ++place;
    }
    return sources;
  }

  /// For the sounds that its levels carry by following, or through a shuffle.
  void object_to_followed(const Sources& sources, const Sources& under, std::string_view how,
                          std::vector<std::string>& objections) const {
    for (std::size_t level = 0; level < was_.sound.size(); ++level) {
      if (!is_named(sources, was_.initial.size() + level)) continue;
      const auto afterwards = level < output_->sound.size()
                                  ? carried_on(next_, *output_, sources, level, under)
                                  : std::map<Id, bool>();
      for (const auto& [sound, does_fit] : carried_on(running_, was_, sources, level, under)) {
        const bool* will_fit = lookup(afterwards, sound);
        if (!may_use(next_, next_.productions.at(was_.production), sound) ||
            (does_fit && will_fit != nullptr && !*will_fit))
          objections.push_back(removal_refusal(running_, next_, was_, sound, how));
      }
    }
  }

  bool ends_level(std::size_t level) const {
    return level >= was_.initial.size() && !is_same_level(before_, after_, level - was_.initial.size());
  }

  const Show& running_;
  const Show& next_;
  const Output& was_;
  const Output* output_;
  std::vector<LevelMark> before_;
  std::vector<LevelMark> after_;
};

std::string booking_of(FrameNumber frame, const Switch& cut) {
  return fmt::format("booked by {} for frame {}", cut.operator_name, frame);
}

std::vector<std::string> work_on(const std::string& output, const OutputState& held, FrameNumber from) {
  std::vector<std::string> work;
  if (!held.locked_by.empty()) work.push_back(fmt::format("{} is locked by {}", output, held.locked_by));
  for (auto cut = held.cuts.lower_bound(from); cut != held.cuts.end(); ++cut) {
    if (cut->second.is_booking())
      work.push_back(fmt::format("{} is {}", output, booking_of(cut->first, cut->second)));
  }
  return work;
}

/// Empty unless an acknowledged take that is no booking has yet to air there. A follower's is its leader's.
std::optional<std::string> waiting_take_on(const std::string& output, const OutputState& held,
                                           FrameNumber from) {
  for (auto at = held.cuts.lower_bound(from); at != held.cuts.end(); ++at) {
    const auto& [frame, cut] = *at;
    if (!cut.is_booking() && !cut.fallback && cut.operator_name != kShowFileOperator &&
        cut.with_leader != WithLeader::kWholly)
      return fmt::format("{} has a take by {} that waits for frame {}", output, cut.operator_name, frame);
  }
  return std::nullopt;
}

void object_to_change(const OutputChange& change, const OutputState& held, FrameNumber from, bool is_off_air,
                      std::vector<std::string>& objections) {
  for (auto at = cut_in_force(held.cuts, from - 1); at != held.cuts.end(); ++at) {
    const auto& [frame, cut] = *at;
    if (frame >= from && cut.is_booking()) {
      change.object_to(cut.on_its_levels(cut.cameras), booking_of(frame, cut), objections);
    } else if (is_off_air) {
      change.object_to_named(change.on_ending_levels(cut.cameras), "on air", objections);
    } else {
      change.object_to(cut.cameras, "on air", objections, cut.under);
    }
  }
  if (!is_off_air) change.object_to(held.preview(), "on preview", objections);
}

std::vector<std::string> find_uses(const Show& running, const Show& next, const ScheduleState& state,
                                   FrameNumber from, bool is_off_air) {
  std::vector<std::string> all;
  for (const auto& [id, held] : state.outputs) {
    const Output* output = lookup(running.outputs, id);
    if (output == nullptr) continue;
    const OutputChange change(running, next, *output);
    if (!change.ends_output()) {
      object_to_change(change, held, from, is_off_air, all);
      continue;
    }
    std::vector<std::string> work = work_on(output->name, held, from);
    if (const auto take = waiting_take_on(output->name, held, from); take && !is_off_air)
      work.push_back(*take);
    for (const std::string& each : work) all.push_back(each + ", so it cannot be removed yet");
  }
  std::set<std::string> seen;
  std::erase_if(all, [&](const std::string& objection) { return !seen.insert(objection).second; });
  catalogue::shorten(all);
  return all;
}

void add_soundless_cameras(const Show& show, const Output& output, const Sources& on_air, Status& status) {
  for (std::size_t level = 0; level < output.sound.size(); ++level) {
    const SoundLevel& config = output.sound[level];
    const Camera* camera =
        config.layer < on_air.size() ? lookup(show.cameras, on_air[config.layer]) : nullptr;
    if (camera == nullptr || sound_on(show, output, on_air, level) != Id{}) continue;
    status.alarm("sound_missing", show.name_of(config.flow),
                 "Silence is on air: it follows " + camera->name + ", which has no sound for it.");
  }
}

bool fits(const Show& show, const Output& output, const Sources& sources, bool is_fallback = false) {
  const std::size_t layers = output.initial.size();
  const bool may_hold =
      is_fallback && std::ranges::any_of(cameras_in(output, sources), [](Id id) { return id != kNotNamed; });
  for (std::size_t level = 0; level < sources.size(); ++level) {
    if (may_hold && level >= layers && can_be_held(show, output, level - layers, sources[level])) continue;
    if (!fits(show, output, level, sources[level])) return false;
  }
  return true;
}

/// Those of a cut's sources that must fit as in a take. A held sound need only be heard.
Sources sources_to_fit(const Show& show, const Output& output, const Switch& cut) {
  Sources sources = cut.cameras;
  for (std::size_t sound = 0; sound < output.sound.size(); ++sound) {
    const std::size_t level = output.initial.size() + sound;
    if (is_held(cut, level) && can_be_held(show, output, sound, sources[level]) &&
        heard_on(show, output, cut.cameras, sound).source == sources[level])
      sources[level] = kNotNamed;
  }
  return sources;
}

}  // namespace

std::set<Misfit> find_misfits(const Show& show, const ScheduleState& state, FrameNumber from) {
  std::set<Misfit> misfits;
  for (const auto& [id, held] : state.outputs) {
    const Output* output = lookup(show.outputs, id);
    if (output == nullptr) continue;
    std::set<std::pair<Level, Id>> in_use;
    for (auto cut = cut_in_force(held.cuts, first_frame_to_review(state, from)); cut != held.cuts.end();
         ++cut) {
      for (Level level = 0; const Id source : sources_to_fit(show, *output, cut->second))
        in_use.emplace(level++, source);
    }
    for (const Previewed& preview : held.previews) in_use.emplace(preview.level, preview.source);
    for (const auto& [level, source] : in_use) {
      if (!fits(show, *output, level, source))
        misfits.insert({id, level, source, initial_sources(*output).at(level)});
    }
  }
  return misfits;
}

std::set<Misfit> find_replaced(const Show& show, const Output& output, const ScheduleState& state,
                               FrameNumber from, std::uint64_t turnover) {
  std::set<Misfit> replaced;
  const OutputState* held = lookup(state.outputs, output.id);
  if (held == nullptr || turnover >= show.turnover.count) return replaced;
  const Sources initial = initial_sources(output);
  const auto check = [&](Level level, Id source) {
    if (level < initial.size() && show.turnover.is_new_since(source, turnover))
      replaced.insert({output.id, level, source, initial[level]});
  };
  for (auto cut = cut_in_force(held->cuts, first_frame_to_review(state, from)); cut != held->cuts.end();
       ++cut) {
    for (Level level = 0; const Id source : cut->second.cameras) check(level++, source);
  }
  for (const Previewed& preview : held->previews) check(preview.level, preview.source);
  return replaced;
}

bool fits(const Show& show, const Command& command) {
  return std::ranges::all_of(changes_of(command), [&](const auto& change) {
    const Output* output = lookup(show.outputs, change.first);
    return output == nullptr || fits(show, *output, change.second, command.replaces.has_value());
  });
}

std::vector<std::string> find_objections(const Show& running, const ScheduleState& state, FrameNumber from) {
  return find_uses(running, *running.proposed, state, from, running.is_proposed_off_air);
}

bool would_object(const Show& running, const ScheduleState& state, const Command& command) {
  const auto change_of = [&](Id id) {
    const Output* output = lookup(running.outputs, id);
    return output != nullptr ? std::optional(OutputChange(running, *running.proposed, *output))
                             : std::nullopt;
  };
  if (const auto* lock = std::get_if<Lock>(&command.action)) {
    const auto change = change_of(lock->output);
    return lock->locked && change && change->ends_output();
  }
  return std::ranges::any_of(changes_in(state, command), [&](const auto& named) {
    const auto change = change_of(named.first);
    if (!change) return false;
    if (change->ends_output()) {
      return command.is_booking() ||
             (std::holds_alternative<Take>(command.action) && !command.adds_follower(named.first));
    }
    std::vector<std::string> objections;
    change->object_to(named.second, "", objections);
    return !objections.empty();
  });
}

std::vector<std::string> find_losses(const Show& former, const Show& show, const ScheduleState& state,
                                     FrameNumber from) {
  return find_uses(former, show, state, from, true);
}

std::vector<std::string> find_work(const Show& show, const ScheduleState& state) {
  std::vector<std::string> all;
  for (const auto& [id, held] : state.outputs)
    std::ranges::move(work_on(show.name_of(id), held, state.changed), std::back_inserter(all));
  return all;
}

void add_source_alarms(const Show& show, const ScheduleState& state, FrameNumber leaving, Status& status) {
  for (const auto& [id, held] : state.outputs) {
    const Output* output = lookup(show.outputs, id);
    if (output == nullptr) continue;
    const Switch& on_air = cut_in_force(held.cuts, leaving)->second;
    add_soundless_cameras(show, *output, on_air.cameras, status);
    if (!fits(show, *output, sources_to_fit(show, *output, on_air)))
      status.alarm("camera_removed", output->name,
                   "It is on a camera that this router's show file does not give it. Cut it to another.");
  }
}

}  // namespace framelock
