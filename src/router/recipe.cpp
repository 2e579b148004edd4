#include "router/recipe.h"

#include "schedule/sound_levels.h"

namespace framelock {

Recipe recipe_of(const Show& show, Id flow, const Cut& cut, const Cut& before) {
  const OutputFlow& config = show.output_flows.at(flow);
  const Output& output = show.outputs.at(config.output);
  if (config.essence == Essence::kData) return {{data_on(cut.settings_of(flow, show), cut.cameras)}};
  if (config.essence != Essence::kSound) {
    const auto cameras = cameras_in(output, cut.cameras);
    return {{cameras.begin(), cameras.end()}};
  }
  const auto sound_of = [&](const Cut& of) {
    const Show& settings = of.settings_of(flow, show);
    return sound_on(settings, settings.outputs.at(config.output), of.cameras, config.level);
  };
  const Id sound = sound_of(cut);
  const Id outgoing = sound_of(before);
  return {{sound}, outgoing != sound && output.sound[config.level].format.is_pcm() ? outgoing : Id{}};
}

}  // namespace framelock
