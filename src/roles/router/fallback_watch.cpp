#include "router/fallback_watch.h"

#include <algorithm>

#include "router/needs.h"
#include "schedule/fallback.h"
#include "schedule/seats.h"
#include "schedule/sound_levels.h"
#include "show/placing/carriers.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

/// Long enough for a cold cut, in case the fallback's venue is holding it back.
constexpr Duration kProposalLife = 1s;
constexpr Duration kCompareStillsEvery = 2s;
/// Well short of kReplicaSilence, so that a break in this router's own links cannot pass for a peer's death.
constexpr Duration kBreakInAnswers = kReplicaSilence / 2;

const std::vector<Id>& fallbacks_for(const Show& show, const Output& output, const Switch& cut, Level level) {
  const Id lost = stands_in_for(cut, level);
  const Camera* chosen = lookup(show.cameras, lost != kNotNamed ? lost : cut.cameras[level]);
  return output.fallback.sources_for(chosen != nullptr ? chosen->venue : Id{});
}

/// The schedule ties the sounds that a cut holds to the first layer that it changes. So a later layer whose
/// sound would be held waits for a cut of its own.
void put_off_later_holds(const Output& output, Sources& sources) {
  const std::size_t layers = output.initial.size();
  for (std::size_t level = layers; level < std::min(sources.size(), layers + output.sound.size()); ++level) {
    if (sources[level] == kNotNamed || sources[level] == kFollow) continue;
    const std::size_t layer = output.sound[level - layers].layer;
    const auto before = std::span(sources).first(layer);
    if (sources[layer] == kNotNamed || std::ranges::count(before, kNotNamed) < std::ssize(before))
      sources[layer] = sources[level] = kNotNamed;
  }
}

LevelSound sound_in(const FallbackWatch::Scene& scene, const Output& output, const Switch& cut,
                    std::size_t sound) {
  return level_sound(scene.show, output, cut.cameras, sound, cut.under);
}

/// A level may follow its picture to a sound of which it can air nothing.
bool airs(const FallbackWatch::Scene& scene, const Output& output, const Switch& cut, std::size_t sound,
          Id own) {
  const Heard heard = heard_on(scene.show, output, cut.cameras, sound, cut.under);
  return own != Id{} && (heard.source == own || sounds_in(heard.picks).contains(own));
}

/// Whether a fallback may act when that level has nothing.
bool is_guarded(const Output& output, const Switch& cut, std::size_t level) {
  const std::size_t layers = output.initial.size();
  if (level < layers || is_held(cut, level)) return !output.fallback.sources.empty();
  return level - layers < output.sound.size() && !output.sound[level - layers].fallback.empty();
}

/// A level that follows changes its sound without a cut of its own, and each new sound starts the wait again.
bool has_had_its_time(const FallbackWatch::Scene& scene, const Output& output, std::size_t sound) {
  const Cuts& cuts = scene.state.outputs.at(output.id).cuts;
  const auto heard = [&](const auto& cut) { return sound_in(scene, output, cut.second, sound); };
  const auto last = cut_in_force(cuts, scene.committed);
  const FrameNumber waited_from = scene.leaving - scene.show.rate.frames_in(output.fallback.after);
  return std::all_of(cut_in_force(cuts, std::min(waited_from, scene.committed)), last,
                     [&](const auto& cut) { return heard(cut) == heard(*last); });
}

const Switch* cut_of(const SendOutcome& outcome, const OutputState& output) {
  return outcome.how == SendResult::kUncommitted ? nullptr : lookup(output.cuts, outcome.cut);
}

}  // namespace

bool watches(const Production& production, const Output& output, Id voter) {
  return !production.carriers.empty() || makes(output, voter);
}

void FallbackWatch::Signal::note(FrameNumber frame, const Switch* cut, std::size_t level, bool is_missing) {
  if (cut == nullptr) {
    repeats = 0;
    return;
  }
  // Pictures may leave well ahead of the repeats before them.
  if (frame <= last_had && cut->cameras[level] != source) return;
  if (cut->cameras[level] != source) *this = {.source = cut->cameras[level], .last_had = last_had};
  if (!is_missing) {
    *this = {source, 0, true, std::max(last_had, frame)};
  } else if (frame > std::max(last_had, last_lacked)) {
    last_lacked = frame;
    ++repeats;
  }
}

void FallbackWatch::note(const SendOutcome& outcome, const ScheduleState& state) {
  const OutputState* output = lookup(state.outputs, outcome.output);
  if (output == nullptr || outcome.how == SendResult::kLate) return;
  std::vector<Signal>& levels = outputs_[outcome.output].levels;
  levels.resize(output->levels());
  for (std::size_t level = 0; level < output->layers(); ++level)
    levels[level].note(outcome.frame, cut_of(outcome, *output), level,
                       (outcome.missing_levels >> level & 1) != 0);
}

void FallbackWatch::note_sound(const OutputFlow& flow, const SendOutcome& outcome,
                               const ScheduleState& state) {
  const OutputState* output = lookup(state.outputs, flow.output);
  if (output == nullptr || outcome.how == SendResult::kLate || flow.level >= output->sound_levels) return;
  std::vector<Signal>& levels = outputs_[flow.output].levels;
  levels.resize(output->levels());
  const std::size_t level = output->layers() + flow.level;
  levels[level].note(outcome.frame, cut_of(outcome, *output), level, outcome.missing_levels != 0);
  if (outcome.how != SendResult::kRepeat)
    levels[level].last_had_any = std::max(levels[level].last_had_any, outcome.frame);
}

void FallbackWatch::hear(FrameNumber horizon, const SightingsMessage& message) {
  for (int member = 0; member < std::ssize(members_); ++member) {
    const Sightings& heard = message.members.at(member);
    Sightings& held = member == member_ ? echo_ : members_.at(member);
    if (heard.at >= 0 && heard.at <= horizon && (heard.at > held.at || held.at > horizon)) held = heard;
  }
}

bool FallbackWatch::is_fresh(const Scene& scene, int member) const {
  return std::abs(scene.leaving - members_.at(member).at) <= scene.show.rate.frames_in(kReplicaSilence);
}

void FallbackWatch::note_answers(const Scene& scene, Id output, Watched& watched) const {
  const FrameNumber latest = echo_.at;
  auto& run = watched.answered;
  if (!echo_.asks.contains(output) ||
      std::abs(scene.leaving - latest) > scene.show.rate.frames_in(kReplicaSilence)) {
    run.reset();
  } else if (run && std::abs(latest - run->latest) <= scene.show.rate.frames_in(kBreakInAnswers)) {
    run->latest = latest;
  } else {
    run = {latest, latest};
  }
}

std::optional<SightingsMessage> FallbackWatch::tell(const Scene& scene, std::uint32_t stills) {
  std::erase_if(outputs_, [&](const auto& output) { return !scene.state.outputs.contains(output.first); });
  note_standstill(scene);
  Sightings& own = members_.at(member_) = {.at = scene.leaving, .stills = stills};
  for (auto& [id, watched] : outputs_) {
    const Output* output = lookup(scene.show.outputs, id);
    const Switch& cut = cut_in_force(scene.state.outputs.at(id).cuts, scene.committed)->second;
    std::erase_if(watched.hollow, [&](const auto& tried) {
      return output == nullptr || !scene.is_usable(*output, tried.first) || scene.is_arriving(tried.first) ||
             std::abs(scene.leaving - tried.second) > scene.show.rate.frames_in(kStartUpGrace);
    });
    bool lacks = false;
    for (std::size_t level = 0; output != nullptr && level < watched.levels.size(); ++level)
      lacks |= watched.levels[level].repeats > 0 && is_guarded(*output, cut, level);
    if (lacks && watches(scene.production, *output, scene.production.routers.at(member_))) {
      own.asks.insert(id);
      note_answers(scene, id, watched);
    } else {
      watched.answered.reset();
    }
  }
  for (int member = 0; member < std::ssize(members_); ++member) {
    if (!is_fresh(scene, member)) continue;
    for (const Id id : members_.at(member).asks) {
      const auto [answer, is_new] = own.last_had.try_emplace(id);
      if (const Watched* watched = lookup(outputs_, id); watched != nullptr && is_new)
        std::ranges::transform(watched->levels, std::back_inserter(answer->second), &Signal::last_had);
    }
  }
  if (own.last_had.empty() && (stills == 0 || scene.leaving < next_routine_)) return std::nullopt;
  next_routine_ = scene.leaving + scene.show.rate.frames_in(kCompareStillsEvery);
  return SightingsMessage{scene.production.id, members_};
}

void FallbackWatch::note_standstill(const Scene& scene) {
  if (scene.committed < scene.leaving - 1) return;
  const Rate rate = scene.show.rate;
  const FrameNumber ran = std::exchange(last_running_, scene.leaving);
  if (ran == 0 || scene.leaving - ran < rate.frames_in(kBreakInAnswers)) return;
  const FrameNumber delay = rate.frames_in(scene.production.delay_at(rate, scene.leaving));
  standstill_ = {ran + delay, scene.leaving + delay};
}

/// The repeats that this router's own standstill explains. Venues stop sending to a router that is silent,
/// and are given as long to start again as it stood still.
FrameNumber FallbackWatch::own_fault(const Scene& scene, const Signal& signal) const {
  const auto [first, last] = standstill_;
  if (signal.last_had > last) return 0;
  const FrameNumber until = last + std::min(last - first, scene.show.rate.frames_in(kStartUpGrace));
  return std::max<FrameNumber>(
      std::min(scene.leaving, until) - std::max(scene.leaving - signal.repeats, first), 0);
}

bool FallbackWatch::is_left_dead(const Scene& scene, const Output& output, const Watched& watched,
                                 Level level) {
  const auto& [since, cut] = *cut_in_force(scene.state.outputs.at(output.id).cuts, scene.committed);
  return is_overruled(cut, level) && !watched.levels[level].has_shown && since >= scene.first;
}

/// The best usable source, and a shed one only for want of another. From a fallback it `goes_on` down the
/// list and then from the top, but not soon to a hollow one, or two dead cameras would take turns. One that
/// has been on air ends such a round.
Id FallbackWatch::choose(const Scene& scene, const Output& output, Level level,
                         const std::vector<Id>& sources, Id dead, bool goes_on) {
  Watched& watched = outputs_.at(output.id);
  auto& hollow = watched.hollow;
  const auto place = static_cast<std::size_t>(std::ranges::find(sources, dead) - sources.begin());
  const std::size_t start = goes_on && place < sources.size() ? place : 0;
  if (watched.levels[level].has_shown) {
    for (const Id source : sources) hollow.erase(source);
  } else if (place < sources.size() && scene.is_usable(output, dead)) {
    hollow[dead] = scene.leaving;
  }
  Id shed = kNotNamed;
  for (std::size_t at = start; at < start + sources.size(); ++at) {
    const Id source = sources[at % sources.size()];
    if (source == dead || (at >= sources.size() && hollow.contains(source)) ||
        !scene.is_usable(output, source))
      continue;
    if (!scene.is_shed(source)) return source;
    if (shed == kNotNamed) shed = source;
  }
  return shed;
}

bool FallbackWatch::is_dead(const Scene& scene, const Output& output, const Watched& watched,
                            Level level) const {
  const Rate rate = scene.show.rate;
  const Signal& signal = watched.levels[level];
  const Switch& cut = cut_in_force(scene.state.outputs.at(output.id).cuts, scene.committed)->second;
  if (signal.source != cut.cameras[level] || is_left_dead(scene, output, watched, level)) return false;
  const FrameNumber after = rate.frames_in(output.fallback.after);
  if (signal.repeats - own_fault(scene, signal) <
      std::max(after, signal.last_had < scene.first ? rate.frames_in(kStartUpGrace) : 1))
    return false;
  const std::optional<Lack> lack = lack_of(scene, output, watched, level);
  return lack && lack->frames > after;
}

/// Empty until the others' answers show it.
std::optional<FallbackWatch::Lack> FallbackWatch::lack_of(const Scene& scene, const Output& output,
                                                          const Watched& watched, Level level) const {
  const Rate rate = scene.show.rate;
  if (!watched.answered) return std::nullopt;
  // The replicas must all have lacked the same frames, and a peer's news may be old.
  FrameNumber last_had = watched.levels[level].last_had;
  FrameNumber known_until = scene.leaving;
  for (const auto& [carrier, at] : scene.carriers_heard) {
    if (may_make(output, carrier)) known_until = std::min(known_until, at);
  }
  for (const int peer : schedule::peers_of(member_)) {
    const Sightings& theirs = members_.at(peer);
    const auto* answer = lookup(theirs.last_had, output.id);
    if (answer != nullptr && level < answer->size()) last_had = std::max(last_had, (*answer)[level]);
    if (!watches(scene.production, output, scene.production.routers.at(peer))) continue;
    if (is_fresh(scene, peer)) {
      if (answer == nullptr) return std::nullopt;
      known_until = std::min(known_until, theirs.at);
    } else {
      // Its silence counts only while the third router's answers show that the question is getting out.
      const auto [first, latest] = *watched.answered;
      if (std::min(latest - first, std::abs(latest - theirs.at)) < rate.frames_in(kReplicaSilence))
        return std::nullopt;
    }
  }
  return Lack{last_had, known_until - last_had};
}

/// Holds each healthy sound that would follow the layers in `sources` off the air, and lets go of a dead one.
void FallbackWatch::choose_sounds(const Scene& scene, const Output& output, const Switch& cut,
                                  Sources& sources) const {
  const Watched& watched = outputs_.at(output.id);
  Sources next = cut.cameras;
  for (std::size_t level = 0; level < sources.size(); ++level) {
    if (is_named(sources, level)) next[level] = sources[level];
  }
  // One that died with its picture may have outlived it by a few frames.
  const FrameNumber lately = scene.show.rate.frames_in(output.fallback.after) / 2;
  for (std::size_t sound = 0; sound < output.sound.size(); ++sound) {
    const auto level = static_cast<Level>(output.initial.size() + sound);
    if (level >= sources.size()) return;
    const std::optional<Id> own = sound_in(scene, output, cut, sound).own;
    if (is_held(cut, level)) {
      if (is_dead(scene, output, watched, level)) sources[level] = kFollow;
    } else if (own && own != level_sound(scene.show, output, next, sound).own &&
               airs(scene, output, cut, sound, *own)) {
      const std::optional<Lack> lack = lack_of(scene, output, watched, level);
      if (!lack || lack->frames > lately) continue;
      // Sound leaves ahead of a repeat, so what the level last had may be of a brief cut to another camera.
      const Switch& then = cut_in_force(scene.state.outputs.at(output.id).cuts, lack->last_had)->second;
      if (sound_in(scene, output, then, sound).own == own) sources[level] = *own;
    }
  }
}

/// Breaks each dead sound level away to the best of its spares.
void FallbackWatch::choose_spares(const Scene& scene, const Output& output, const Switch& cut,
                                  Sources& sources) {
  const Watched& watched = outputs_.at(output.id);
  // A sound that dies with its picture goes wherever that does, if that has anywhere to go.
  const bool pictures_can_go = !output.fallback.sources.empty() && !stranded_.contains(output.id);
  for (std::size_t sound = 0; sound < output.sound.size() && output.initial.size() + sound < sources.size();
       ++sound) {
    const SoundLevel& config = output.sound[sound];
    const auto level = static_cast<Level>(output.initial.size() + sound);
    const LevelSound made = sound_in(scene, output, cut, sound);
    const bool is_on_shuffle = scene.show.shuffles.contains(made.source);
    // With no sound to follow it is not dead. A spare replaces all of a shuffle, so all of that must be.
    if (made.own == Id{} || (is_on_shuffle && scene.leaving - watched.levels[level].last_had_any <=
                                                  scene.show.rate.frames_in(output.fallback.after)))
      continue;
    const bool follows =
        (cut.cameras[level] == kFollow || (is_on_shuffle && made.own)) && config.follow != Follow::kNothing;
    if (follows && pictures_can_go && watched.levels[config.layer].repeats > 0 &&
        !is_left_dead(scene, output, watched, static_cast<Level>(config.layer)))
      continue;
    if (config.fallback.empty() || !is_dead(scene, output, watched, level) ||
        !has_had_its_time(scene, output, sound))
      continue;
    sources[level] = choose(scene, output, level, config.fallback, made.source, is_on_spare(cut, level));
    if (sources[level] == kNotNamed) stranded_.insert(output.id);
  }
}

std::map<Id, std::map<Id, FrameNumber>> FallbackWatch::on_trial() const {
  std::map<Id, std::map<Id, FrameNumber>> sources;
  for (const Id output : stranded_) {
    const Watched* watched = lookup(outputs_, output);
    if (watched != nullptr && !watched->hollow.empty()) sources[output] = watched->hollow;
  }
  return sources;
}

std::vector<Command> FallbackWatch::decide(const Scene& scene) {
  std::vector<Command> commands;
  stranded_.clear();
  for (const Id id : members_.at(member_).asks) {
    const Output& output = scene.show.outputs.at(id);
    Watched& watched = outputs_.at(id);
    const auto& [since, cut] = *cut_in_force(scene.state.outputs.at(id).cuts, scene.committed);
    if (watched.levels.size() != cut.cameras.size()) continue;
    Sources sources(cut.cameras.size(), kNotNamed);
    for (Level level = 0; level < std::min(sources.size(), output.initial.size()); ++level) {
      if (!is_guarded(output, cut, level) || !is_dead(scene, output, watched, level)) continue;
      sources[level] = choose(scene, output, level, fallbacks_for(scene.show, output, cut, level),
                              cut.cameras[level], stands_in_for(cut, level) != kNotNamed);
      if (sources[level] == kNotNamed) stranded_.insert(id);
    }
    choose_sounds(scene, output, cut, sources);
    put_off_later_holds(output, sources);
    if (named_sources(sources).empty()) choose_spares(scene, output, cut, sources);
    const bool is_under_way = watched.proposed_for == since && scene.committed <= watched.proposal_lapses;
    if (is_under_way || std::ranges::count(sources, kNotNamed) == std::ssize(sources)) continue;
    watched.proposed_for = since;
    watched.proposal_lapses = scene.committed + scene.show.rate.frames_in(kProposalLife);
    Command& command = commands.emplace_back();
    command.operator_name = kFallbackOperator;
    command.pressed = scene.leaving;
    command.action = Take{{{id, sources}}, 0, watched.proposal_lapses};
    command.replaces = since;
  }
  return commands;
}

}  // namespace framelock
