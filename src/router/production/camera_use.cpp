#include "router/production/camera_use.h"

#include "router/production/cold_frames.h"
#include "schedule/sound_levels.h"
#include "show/reload.h"

namespace framelock {
namespace {

/// A sound level that has left the show file stays in the state, where nobody can cut it.
std::vector<Id> on_levels_in_show(const Show& show, Id id, Sources sources) {
  if (const Output* output = lookup(show.outputs, id))
    sources.resize(output->initial.size() + output->sound.size());
  return named_sources(std::move(sources));
}

/// The sounds that its levels carry, named or followed, and that the production would lose.
std::vector<Id> heard_and_removed(const Show& show, Id id, const Sources& sources,
                                  const DroppedSources& dropped) {
  const Output* output = lookup(show.outputs, id);
  const std::set<Id>* removed = output != nullptr ? lookup(dropped, output->production) : nullptr;
  std::vector<Id> sounds;
  for (std::size_t level = 0; removed != nullptr && level < output->sound.size(); ++level) {
    const Id sound = sound_on(show, *output, sources, level);
    if (removed->contains(sound)) sounds.push_back(sound);
  }
  return sounds;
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

}  // namespace

std::string find_camera_use(const Show& show, Id production, const View& view, FrameNumber aired,
                            const CameraUseQuery& query) {
  for (const auto& [id, output] : view.outputs) {
    if (query.sources.empty() || query.outputs.contains(id)) continue;
    std::vector<std::pair<const Sources*, std::string_view>> uses;
    for (auto cut = cut_in_force(output.cuts, aired); cut != output.cuts.end(); ++cut)
      uses.emplace_back(&cut->second.cameras, uses.empty() ? "on air" : "booked");
    uses.emplace_back(&output.preview, "on preview");
    for (const auto& [sources, how] : uses) {
      std::vector<Id> in_use = on_levels_in_show(show, id, *sources);
      if (sources != &output.preview)
        std::ranges::copy(heard_and_removed(show, id, *sources, query.sources), std::back_inserter(in_use));
      for (const Id source : in_use) {
        if (auto refusal = removal_refusal(show, query.sources, production, id, source, how)) return *refusal;
      }
    }
  }
  return {};
}

void add_camera_alarms(const Show& show, const Production& production, const ScheduleState& state,
                       FrameNumber leaving, Status& status) {
  const auto is_usable = [&](Id camera) {
    return usable_source(show, production, camera) != nullptr || show.stills.contains(camera);
  };
  for (const auto& [id, output] : state.outputs) {
    const Sources& on_air = cut_in_force(output.cuts, leaving)->second.cameras;
    if (const Output* config = lookup(show.outputs, id)) add_soundless_cameras(show, *config, on_air, status);
    if (std::ranges::all_of(on_levels_in_show(show, id, on_air), is_usable)) continue;
    status.alarm("camera_removed", show.name_of(id),
                 "It is on a camera that this router's show file does not give it. Cut it to another.");
  }
}

}  // namespace framelock
