#include "router/recipe.h"

#include "schedule/sound_levels.h"

namespace framelock {

Recipe recipe_of(const Show& show, Id flow, const Cut& cut, const Cut& before) {
  const OutputFlow& config = show.output_flows.at(flow);
  const Output& output = show.outputs.at(config.output);
  if (config.essence == Essence::kData)
    return {config.essence, {cut.precedes(flow) ? Id{} : data_on(cut.settings_of(flow, show), cut.cameras)}};
  if (config.essence != Essence::kSound) {
    const auto cameras = cameras_in(output, cut.cameras);
    return {config.essence, {cameras.begin(), cameras.end()}};
  }
  const auto sound_of = [&](const Cut& of) -> LevelSound {
    if (of.precedes(flow) && sound_entry(output, of.cameras, config.level, kFollow) == kFollow) return {};
    const Show& settings = of.settings_of(flow, show);
    const Output& then = settings.outputs.at(config.output);
    LevelSound sound = level_sound(settings, then, of.cameras, config.level, of.under);
    // With no sound to follow, a level's `channels` may still name others.
    if (sound.source == Id{}) sound.source = then.sound[config.level].shuffle;
    return sound;
  };
  LevelSound now = sound_of(cut);
  LevelSound outgoing = sound_of(before);
  if (outgoing == now || !output.sound[config.level].format.is_pcm()) outgoing = {};
  return {
      config.essence,        {now.source}, outgoing.source, std::move(now.picks), std::move(outgoing.picks),
      now.own.value_or(Id{})};
}

void RecipeCache::follow(const Show& show, Id flow, const Cut& cut, const Cut& before) {
  if (std::exchange(cuts_, {&cut, &before}) == std::pair(&cut, &before)) return;
  recipe_ = recipe_of(show, flow, cut, before);
  salt_ = salt_of(cut.cameras, before.cameras);
  sources_ = salt_of(recipe_.flows, {});
}

}  // namespace framelock
