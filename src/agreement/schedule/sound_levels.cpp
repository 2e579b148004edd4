#include "schedule/sound_levels.h"

#include <algorithm>

#include "show/shuffles.h"

namespace framelock {

Sources initial_sources(const Output& output) {
  Sources sources = output.initial;
  sources.insert(sources.end(), output.sound.size(), kFollow);
  return sources;
}

Id sound_on(const Show& show, const Output& output, const Sources& sources, std::size_t level) {
  if (const Id own = sound_entry(output, sources, level, kFollow); own != kFollow) return own;
  const SoundLevel& config = output.sound.at(level);
  if (config.follow == Follow::kNothing) return config.initial;
  const Camera* camera =
      config.layer < sources.size() ? lookup(show.cameras, sources[config.layer]) : nullptr;
  if (camera == nullptr) return {};
  const auto mix = std::ranges::find(config.mixes, camera->venue, &std::pair<Id, Id>::first);
  if (mix != config.mixes.end()) return mix->second;
  return config.follow == Follow::kPicture ? camera->sound : Id{};
}

LevelSound level_sound(const Show& show, const Output& output, const Sources& sources, std::size_t level,
                       const Sources& under) {
  const Id source = sound_on(show, output, sources, level);
  Id own = source;
  const Shuffle* shuffle = lookup(show.shuffles, source);
  if (shuffle != nullptr) {
    const auto cameras = cameras_in(output, sources);
    const Id held = sound_entry(output, under, level, kNotNamed);
    // A forced file may have taken the held one away.
    own = can_be_held(show, output, level, held)
              ? held
              : sound_on(show, output, {cameras.begin(), cameras.end()}, level);
  } else {
    shuffle = lookup(show.shuffles, output.sound.at(level).shuffle);
  }
  if (shuffle == nullptr) return {source, own};
  LevelSound sound{.source = source, .picks = shuffle->channels};
  const Shuffle* initial = lookup(show.shuffles, own);
  for (ChannelPick& pick : sound.picks) {
    if (pick.sound != kFollow) continue;
    if (initial != nullptr) {
      pick = pick.channel < std::ssize(initial->channels) ? initial->channels[pick.channel] : ChannelPick{};
    } else {
      pick = own != Id{} ? ChannelPick{own, pick.channel} : ChannelPick{};
      sound.own = own;
    }
  }
  return sound;
}

bool can_be_held(const Show& show, const Output& output, std::size_t level, Id sound) {
  const Sound* config = lookup(show.sounds, sound);
  const Production* production = lookup(show.productions, output.production);
  return config != nullptr && production != nullptr && level < output.sound.size() &&
         std::ranges::count(production->venues, config->venue) > 0 &&
         holds_words_of(output.sound[level].format, config->format);
}

Heard heard_on(const Show& show, const Output& output, const Sources& sources, std::size_t level,
               const Sources& under) {
  LevelSound sent = level_sound(show, output, sources, level, under);
  Heard heard{sent.source, std::move(sent.picks)};
  const SoundLevel& config = output.sound.at(level);
  for (ChannelPick& pick : heard.picks) {
    const Sound* sound = lookup(show.sounds, pick.sound);
    if (sound != nullptr &&
        (!holds_words_of(config.format, sound->format) || pick.channel >= sound->format.channels))
      pick = {};
  }
  const Sound* sound = lookup(show.sounds, heard.source);
  if (sound != nullptr && why_unfit(show, config, *sound) && !sounds_in(heard.picks).contains(heard.source))
    heard.source = {};
  return heard;
}

Id data_on(const Show& show, const Sources& sources) {
  const Camera* camera = sources.empty() ? nullptr : lookup(show.cameras, sources.front());
  return camera != nullptr && camera->data ? camera->data->flow : Id{};
}

Followers::Followers(const Show& show, const Production& production) : show_(show) { add(show, production); }

void Followers::add(const Show& show, const Production& production) {
  for (const auto& [id, shuffle] : show.shuffles) {
    if (shuffle.production == production.id) standing_.merge(sounds_in(shuffle.channels));
  }
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    has_data_ |= output.data.has_value();
    for (const SoundLevel& level : output.sound) {
      follows_cameras_ |= level.follow == Follow::kPicture;
      if (show.sounds.contains(level.initial)) standing_.insert(level.initial);
      standing_.insert(level.fallback.begin(), level.fallback.end());
      for (const auto& [venue, mix] : level.mixes) mixes_[venue].insert(mix);
    }
  }
}

std::vector<Id> Followers::of(Id source) const {
  std::vector<Id> flows;
  if (mixes_.empty() && !follows_cameras_ && !has_data_) return flows;
  const Camera* camera = lookup(show_.cameras, source);
  if (camera == nullptr) return flows;
  if (const auto* mixes = lookup(mixes_, camera->venue)) flows.assign(mixes->begin(), mixes->end());
  if (follows_cameras_ && camera->sound != Id{}) flows.push_back(camera->sound);
  if (has_data_ && camera->data) flows.push_back(camera->data->flow);
  return flows;
}

}  // namespace framelock
