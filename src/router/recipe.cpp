#include "router/recipe.h"

#include "schedule/sound_levels.h"

namespace framelock {

Recipe recipe_of(const Show& show, Id flow, const Cut& cut, const Cut& before) {
  const OutputFlow& config = show.output_flows.at(flow);
  const Output& output = show.outputs.at(config.output);
  if (config.essence == Essence::kData)
    return {config.essence, {data_on(cut.settings_of(flow, show), cut.cameras)}};
  if (config.essence != Essence::kSound) {
    const auto cameras = cameras_in(output, cut.cameras);
    return {config.essence, {cameras.begin(), cameras.end()}};
  }
  const auto sound_of = [&](const Cut& of) {
    const Show& settings = of.settings_of(flow, show);
    const Output& then = settings.outputs.at(config.output);
    const Id sound = sound_on(settings, then, of.cameras, config.level);
    // With no sound to follow, a level's `channels` may still name others.
    return std::pair(sound != Id{} ? sound : then.sound[config.level].shuffle,
                     picks_on(settings, then, of.cameras, config.level));
  };
  auto now = sound_of(cut);
  auto outgoing = sound_of(before);
  if (outgoing == now || !output.sound[config.level].format.is_pcm()) outgoing = {};
  return {config.essence, {now.first}, outgoing.first, std::move(now.second), std::move(outgoing.second)};
}

void RecipeCache::follow(const Show& show, Id flow, const Cut& cut, const Cut& before) {
  if (std::exchange(cuts_, {&cut, &before}) == std::pair(&cut, &before)) return;
  recipe_ = recipe_of(show, flow, cut, before);
  salt_ = salt_of(cut.cameras, before.cameras);
  sources_ = salt_of(recipe_.flows, {});
}

}  // namespace framelock
