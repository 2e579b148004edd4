#include "show/sources.h"

#include <fmt/core.h>

#include <algorithm>

#include "show/shuffles.h"

namespace framelock {
namespace {

using Mistake = std::optional<std::string>;

Mistake check_sounds(const Show& show, const Production& production, const Output& output,
                     const Sources& sources) {
  for (std::size_t level = 0; level < output.sound.size(); ++level) {
    const Id id = sound_entry(output, sources, level, kNotNamed);
    if (id == kNotNamed || id == kFollow) continue;
    const Sound* sound = lookup(show.sounds, id);
    const Shuffle* shuffle = lookup(show.shuffles, id);
    if (sound == nullptr && shuffle == nullptr)
      return fmt::format("{}: there is no sound {}", output.name, show.name_of(id));
    if (sound != nullptr && std::ranges::count(production.venues, sound->venue) == 0)
      return fmt::format("{}: {} is at a venue that {} does not use", output.name, sound->name,
                         production.name);
    if (shuffle != nullptr && (shuffle->production != production.id || shuffle->is_of_a_level))
      return fmt::format("{}: {} is not a shuffle of {}", output.name, shuffle->name, production.name);
    const SoundLevel& config = output.sound[level];
    if (const auto cause =
            sound != nullptr ? why_unfit(show, config, *sound) : why_unfit(show, config, *shuffle)) {
      return fmt::format("{}: its sound level {} is {}, but {}", output.name, level + 1,
                         config.format.to_string(), *cause);
    }
  }
  return std::nullopt;
}

}  // namespace

std::span<const Id> cameras_in(const Output& output, const Sources& sources) {
  return std::span(sources).first(std::min(output.initial.size(), sources.size()));
}

Id sound_entry(const Output& output, const Sources& sources, std::size_t level, Id otherwise) {
  const std::size_t place = output.initial.size() + level;
  return place < sources.size() ? sources[place] : otherwise;
}

std::optional<Id> picture_named(const Show& show, std::string_view name) {
  if (const Still* still = lookup_named(show.stills, name)) return still->id;
  if (const Camera* camera = lookup_named(show.cameras, name)) return camera->id;
  return std::nullopt;
}

std::optional<Id> sound_named(const Show& show, std::string_view name) {
  if (const Sound* sound = find_sound(show, name)) return sound->id;
  if (const Shuffle* shuffle = lookup_named(show.shuffles, name)) return shuffle->id;
  if (name == "follow") return kFollow;
  return std::nullopt;
}

bool can_show_still(const Show& show, const Output& output, Id still) {
  const Still* const found = lookup(show.stills, still);
  const auto tells_its_format = [&](const auto& other) {
    return other.second.format == output.format &&
           std::ranges::count(other.second.fallback.sources, still) > 0;
  };
  return found != nullptr && (!found->is_codestream() || std::ranges::any_of(show.outputs, tells_its_format));
}

Mistake check_sources(const Show& show, const Production& production, const Output& output,
                      const Sources& sources) {
  if (output.is_iso && !named_sources(sources).empty() && named_sources(sources) != output.initial)
    return fmt::format("{}: it records one camera, so it cannot be cut", output.name);
  const std::span<const Id> cameras = cameras_in(output, sources);
  const auto sounds = std::span(sources).subspan(cameras.size());
  if (cameras.size() < output.initial.size() || sounds.size() > output.sound.size() ||
      std::ranges::any_of(sounds, [&](Id id) { return show.cameras.contains(id); })) {
    return fmt::format("{}: it needs {} camera(s), one for each layer, not {}", output.name,
                       output.initial.size(), sources.size());
  }
  if (std::ranges::count(sources, kNotNamed) == std::ssize(sources))
    return fmt::format("{}: it names a camera for no layer{}", output.name,
                       sounds.empty() ? "" : ", and no sound");
  for (const Id id : cameras) {
    if (id == kNotNamed) continue;
    if (show.stills.contains(id)) {
      if (can_show_still(show, output, id)) continue;
      return fmt::format("{}: {} is a picture of another format", output.name, show.name_of(id));
    }
    const Camera* camera = lookup(show.cameras, id);
    if (camera == nullptr) return fmt::format("{}: there is no camera {}", output.name, show.name_of(id));
    if (std::ranges::find(production.venues, camera->venue) == production.venues.end()) {
      if (show.outputs.contains(id))
        return fmt::format("{}: {} is not in the cascade of {}", output.name, camera->name, production.name);
      return fmt::format("{}: {} is at a venue that {} does not use", output.name, camera->name,
                         production.name);
    }
    if (auto conflict = format_conflict(output, *camera)) return conflict;
  }
  return check_sounds(show, production, output, sources);
}

}  // namespace framelock
