#include "show/sound.h"

#include <fmt/core.h>

#include <algorithm>

#include "show/draft.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

SoundFormat read_format(const Setting& setting) {
  try {
    return SoundFormat::parse(setting.text());
  } catch (const std::invalid_argument& error) {
    setting.fail(error.what());
  }
}

/// What [video]'s `sound_channels` gives to synthetic cameras and to outputs that say nothing of sound.
SoundFormat test_format(const Draft& draft) { return {SoundEncoding::kL24, draft.sound_channels}; }

/// A camera's sound and data are on its network and its clock, unless they say otherwise.
RtpInput like_picture(const Camera* camera, const RtpFormat& format) {
  const auto* const source = camera != nullptr ? std::get_if<RtpSource>(&camera->source) : nullptr;
  RtpInput input = source != nullptr ? source->picture : RtpInput{};
  input.format = format;
  input.sender.reset();
  input.second_leg.reset();
  return input;
}

void add_sound(Draft& draft, const Setting& table, const Setting& venue, Sound sound,
               const Camera* camera = nullptr) {
  Show& show = draft.show;
  sound.format = table ? read_format(table["format"]) : test_format(draft);
  if (table["rtp"]) sound.rtp = read_rtp_input(draft, table, venue, like_picture(camera, sound.format));
  ContentWatch inherited = read_content_watch(venue["watch"], draft.watch);
  if (camera != nullptr) inherited = camera->watch;
  sound.watch = read_content_watch(table["watch"], inherited);
  const bool is_asked_for = table["test_tone"].flag(false);
  if (sound.rtp && is_asked_for) table["test_tone"].fail("a sound with `rtp` cannot also be a test tone");
  const bool follows_test_picture = camera != nullptr && !format_of(*camera);
  if (!sound.rtp && !is_asked_for && !follows_test_picture)
    draft.unasked_tones.emplace_back(sound.name, table);
  if (sound.rtp && !sound.format.is_pcm() && sound.rtp->timing != Timing::kSt2110)
    table["format"].fail(R"(AM824 cannot be resampled, so it needs a locked source and timing = "st2110")");
  if (!sound.rtp && !sound.format.is_pcm())
    table["format"].fail("a test tone is L16 or L24; AM824 needs rtp");
  show.flows[sound.id] = {
      sound.id,
      sound.camera != Id{} ? sound.camera : sound.id,
      Essence::kSound,
      sound.venue,
      sound.format.mbps(),
      sound.rtp ? FrameTimeline::real_intake(show.rate, stated_latency(*sound.rtp)) : 0ns};
  show.sites.at(sound.venue).sounds.push_back(sound.id);
  show.sounds[sound.id] = std::move(sound);
}

/// `source` is a Sound or a Shuffle.
Id require_fit(const Show& show, const Setting& place, const auto& source, const SoundLevel& level) {
  if (const auto cause = why_unfit(show, level, source))
    place.fail(fmt::format("{}, but this level is {}", *cause, level.format.to_string()));
  return source.id;
}

void read_mixes(const Show& show, const Setting& table, const std::vector<Id>& venues, SoundLevel& level) {
  const std::string& name = level.mix = table["mix"].name("mix");
  for (const Id venue : venues) {
    if (const Sound* mix = lookup_named(show.sounds, show.name_of(venue) + "/" + name))
      level.mixes.emplace_back(venue, mix->id);
  }
  if (level.mixes.empty())
    table["mix"].fail(fmt::format(R"(none of its venues has a [[venue.sound]] named "{}")", name));
}

/// Levels pass through a cascade by their numbers. One that it lacks takes its first.
void follow_cascades(const Show& show, const std::vector<Id>& venues, std::size_t index, SoundLevel& level) {
  for (const Id venue : venues) {
    const Site& site = show.sites.at(venue);
    if (site.is_cascade && !site.sounds.empty() && level.follow != Follow::kNothing)
      level.mixes.emplace_back(venue, site.sounds[index < site.sounds.size() ? index : 0]);
  }
}

Id read_usable_sound(const Show& show, const Setting& name, const std::vector<Id>& venues,
                     const SoundLevel& level) {
  const Sound* sound = find_sound(show, name.text());
  if (sound == nullptr || std::ranges::count(venues, sound->venue) == 0)
    name.fail(fmt::format(R"(its venues have no sound "{}")", name.text()));
  return require_fit(show, name, *sound, level);
}

void read_spares(const Show& show, const Setting& names, const std::vector<Id>& venues, SoundLevel& level) {
  if (names.list().size() > kMaxFallbacks)
    names.fail(fmt::format("may list at most {} sounds", kMaxFallbacks));
  for (const Setting& name : names.list()) {
    const Id sound = read_usable_sound(show, name, venues, level);
    if (std::ranges::count(level.fallback, sound) > 0)
      name.fail(fmt::format("\"{}\" is named twice", name.text()));
    level.fallback.push_back(sound);
  }
}

SoundLevel read_level(Draft& draft, const Setting& table, const std::vector<Id>& venues,
                      const Output& output) {
  const Show& show = draft.show;
  SoundLevel level{.format = read_format(table["format"])};
  if (table["channels"])
    read_level_channels(draft, table["channels"], output, fmt::format("/sound{}", output.sound.size() + 1),
                        level);
  read_spares(show, table["fallback"], venues, level);
  if (level.initial != Id{}) {
    for (const char* key : {"follow", "initial"}) {
      if (table[key])
        table[key].fail("is of no use, since `channels` has no bare number to pick from that sound");
    }
    level.follow = Follow::kNothing;
    return level;
  }
  level.follow = table["follow"].choice<Follow>(
      {{"picture", Follow::kPicture}, {"venue", Follow::kVenue}, {"nothing", Follow::kNothing}},
      table["initial"] ? Follow::kNothing : Follow::kPicture);
  if (level.follow == Follow::kNothing) {
    const Shuffle* shuffle = lookup_named(show.shuffles, table["initial"].text());
    if (shuffle != nullptr && own_channels(*shuffle) > 0)
      table["initial"].fail(shuffle->name +
                            " has bare numbers, and this level has no sound of its own for them");
    level.initial = shuffle != nullptr && shuffle->production == output.production
                        ? require_fit(show, table["initial"], *shuffle, level)
                        : read_usable_sound(show, table["initial"], venues, level);
    return level;
  }
  if (table["initial"])
    table["initial"].fail("a level that follows starts on the sound of the first picture");
  level.layer =
      static_cast<std::size_t>(table["layer"].count(1, static_cast<int>(output.initial.size()), 1) - 1);
  if (level.follow == Follow::kVenue) read_mixes(show, table, venues, level);
  return level;
}

}  // namespace

void read_camera_sound(Draft& draft, const Setting& table, const Setting& venue,
                       const std::string& first_name, Camera& camera) {
  const Setting sound = table["sound"];
  if (sound || (draft.sound_channels > 0 && std::holds_alternative<SyntheticSource>(camera.source))) {
    camera.sound = draft.claim(camera.name + "/sound", first_name + "/sound", sound);
    add_sound(draft, sound, venue, {camera.sound, camera.name + "/sound", camera.venue, camera.id}, &camera);
  }
  if (const Setting data = table["data"]) {
    const Id id = draft.claim(camera.name + "/data", first_name + "/data", data);
    const auto* const source = std::get_if<RtpSource>(&camera.source);
    const AncillaryFormat format{source != nullptr ? std::get<VideoFormat>(source->picture.format).fields()
                                                   : 1};
    camera.data = {id, read_rtp_input(draft, data, venue, like_picture(&camera, format))};
    draft.show.flows[id] = {id,           camera.id, Essence::kData,
                            camera.venue, kDataMbps, draft.show.flows.at(camera.id).intake};
  }
}

void read_venue_sounds(Draft& draft, const Setting& venue, const std::string& first_name, Site& site) {
  const Setting tables = venue["sound"];
  for (const NamedEntry& entry : read_entries(site.name, tables.left_out(), tables, "", kMaxVenueSounds)) {
    draft.add_label(entry.name, entry.table);
    add_sound(draft, entry.table, venue,
              {draft.claim(entry.name, entry.first_name(first_name), entry.named_at), entry.name, site.id});
  }
}

void check_test_tones(const Draft& draft) {
  const auto is_real = [](const auto& camera) { return format_of(camera.second).has_value(); };
  if (draft.unasked_tones.empty() || std::ranges::none_of(draft.show.cameras, is_real)) return;
  const auto& [name, table] = draft.unasked_tones.front();
  table["rtp"].fail(fmt::format(
      "{} needs it, since the show has real cameras; for a test tone, write test_tone = true", name));
}

void read_output_sound(Draft& draft, const Setting& table, const Setting& production,
                       const std::vector<Id>& venues, Output& output) {
  draft.show.output_flows[output.id] = {output.id};
  const auto add_flow = [&](const std::string& part, const Setting& place, Essence essence,
                            std::size_t level) {
    const Id id = draft.claim(output.name + part, output.first_name + part, place);
    draft.show.output_flows[id] = {output.id, essence, level};
    return id;
  };
  const Setting shared = production["sound"];
  const Setting sound = table["sound"] ? table["sound"] : shared;
  if (sound.list().size() > kMaxSoundLevels)
    sound.fail(fmt::format("an output may have at most {} sound levels", kMaxSoundLevels));
  const std::vector<Setting> tables = sound.list();
  for (const Setting& each : tables) output.sound.push_back(read_level(draft, each, venues, output));
  if (!sound && !output.is_iso && draft.sound_channels > 0)
    output.sound.push_back({.format = test_format(draft)});
  for (std::size_t index = 0; index < output.sound.size(); ++index) {
    SoundLevel& level = output.sound[index];
    const std::string part = fmt::format("/sound{}", index + 1);
    level.flow = add_flow(part, sound, Essence::kSound, index);
    follow_cascades(draft.show, venues, index, level);
    if (sound)
      read_rtp_destinations(draft, tables[index]["rtp"],
                            {.flow = level.flow,
                             .name = output.name + part,
                             .format = level.format,
                             .first_name = output.first_name + part},
                            output);
  }
  if (const Setting data = table["data"]) {
    output.data = {add_flow("/data", data, Essence::kData, 0)};
    read_rtp_destinations(draft, data["rtp"],
                          {.flow = output.data->flow,
                           .name = output.name + "/data",
                           .format = AncillaryFormat{output.format ? output.format->fields() : 1},
                           .first_name = output.first_name + "/data"},
                          output);
  }
}

}  // namespace framelock
