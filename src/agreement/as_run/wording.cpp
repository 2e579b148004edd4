#include "as_run/wording.h"

#include "schedule/sound_levels.h"
#include "show/shuffles.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::size_t kMaxShows = 4;

bool has_thing(const Show& show, Id id) {
  return show.flows.contains(id) || show.stills.contains(id) || show.outputs.contains(id) ||
         show.shuffles.contains(id);
}

template <class T>
std::uint64_t hash_of(const T& value, std::uint64_t seed) {
  const Buffer bytes = encode(value);
  return XXH64(bytes.data(), bytes.size(), seed);
}

SoundFormat format_of(const Show& show, Id id) {
  const Sound* sound = lookup(show.sounds, id);
  return sound != nullptr ? sound->format : SoundFormat{};
}

/// All that `heard_on` reads of an output.
std::uint64_t digest_of_levels(const Show& show, const Output& output) {
  struct Rule {
    Follow follow;
    std::size_t layer;
    Id initial;
    std::vector<std::pair<Id, Id>> mixes;
    std::vector<SoundFormat> formats;  ///< Its own, and each mix's.
    std::uint64_t shuffles = 0;
  };
  std::vector<Rule> rules;
  for (const SoundLevel& level : output.sound) {
    Rule& rule =
        rules.emplace_back(Rule{level.follow, level.layer, level.initial, level.mixes, {level.format}});
    for (const auto& [venue, mix] : level.mixes) rule.formats.push_back(format_of(show, mix));
    for (const Shuffle* shuffle : shuffles_for(show, output, level))
      rule.shuffles = hash_of(shuffle->channels, rule.shuffles);
  }
  return hash_of(rules, 0);
}

/// All that it reads of a camera.
struct CameraSound {
  Id venue{};
  Id sound{};
  SoundFormat format;

  bool operator==(const CameraSound&) const = default;
};

CameraSound sound_of(const Show& show, const Camera& camera) {
  return {camera.venue, camera.sound, format_of(show, camera.sound)};
}

std::uint64_t digest_of_cameras(const Show& show) {
  std::map<Id, CameraSound> sounds;
  for (const auto& [id, camera] : show.cameras) sounds[id] = sound_of(show, camera);
  return hash_of(sounds, 0);
}

bool do_cameras_keep_their_sounds(const Show& before, const Show& after) {
  return std::ranges::all_of(before.cameras, [&](const auto& camera) {
    const Camera* now = lookup(after.cameras, camera.first);
    return now == nullptr || sound_of(after, *now) == sound_of(before, camera.second);
  });
}

bool follows_cameras(const Output& output) {
  return std::ranges::any_of(output.sound,
                             [](const SoundLevel& level) { return level.follow != Follow::kNothing; });
}

}  // namespace

void Wording::on_show(ShowPtr show) {
  std::erase_if(shows_, [&](const ShowPtr& older) { return older->digest == show->digest; });
  shows_.push_front(std::move(show));
  if (shows_.size() > kMaxShows) shows_.pop_back();
}

const Show* Wording::file_with(std::uint64_t digest) const {
  const auto found = std::ranges::find(shows_, digest, &Show::digest);
  return found != shows_.end() ? found->get() : nullptr;
}

AsRun Wording::word(const Production& production, const NumberedRow& numbered) const {
  const Show* aired_by = file_with(numbered.file);
  const Show& show = aired_by != nullptr ? *aired_by : *shows_.front();
  const std::size_t layers = numbered.sources.size() - numbered.sound_levels;
  const Output* output = lookup(show.outputs, numbered.output);
  if (output != nullptr && output->initial.size() != layers) output = nullptr;  // Another of the same name.

  // A generation's notices may be numbered before it has adopted the file that its routers start on.
  const bool is_own_restart =
      numbered.cause == RowCause::kRestart && output != nullptr && is_replica(*output);
  AsRun row{.time = numbered.time(),
            .production = {production.name, numbered.rate, production.routers},
            .cause = numbered.cause,
            .operator_name = numbered.operator_name,
            .id = numbered.id,
            .is_guess = aired_by == nullptr && !is_own_restart,
            .volume = numbered.volume,
            .number = numbered.number,
            .is_off_air = numbered.is_off_air};
  const auto named = [&](Id id) {
    if (has_thing(show, id)) return NameOfTheDay{id, show.name_of(id)};
    row.is_guess = true;
    const auto other =
        std::ranges::find_if(shows_, [&](const ShowPtr& each) { return has_thing(*each, id); });
    return NameOfTheDay{id, other != shows_.end() ? (*other)->name_of(id) : ""};
  };
  row.output = named(numbered.output);
  for (const Id camera : std::span(numbered.sources).first(layers)) {
    row.sources.push_back(named(camera));
    const Camera* config = lookup(show.cameras, camera);
    const auto* source = config != nullptr ? std::get_if<RtpSource>(&config->source) : nullptr;
    if (source != nullptr && source->late > 0s)
      row.sources.back().name += " [" + std::to_string(source->late / 1ms) + " ms late]";
  }
  for (; output != nullptr && row.sound_levels < output->sound.size(); ++row.sound_levels) {
    const auto [sound, picks] = heard_on(show, *output, numbered.sources, row.sound_levels, numbered.under);
    row.sources.push_back(sound != Id{} ? named(sound) : NameOfTheDay{sound, std::string(kSilenceName)});
    if (!picks.empty()) {
      if (sound == Id{}) row.sources.back() = named(output->sound[row.sound_levels].shuffle);
      row.sources.back().name += " [" + describe_picks(show, picks) + "]";
    }
  }
  // An output that leaves the show file off air stays in the schedule until the routers have started.
  if (output == nullptr && (row.is_notice() || row.is_off_air)) row.cause = RowCause::kBlank;
  return row;
}

std::map<Id, SoundRules> Wording::sounds_of(const Production& production, const LogNumbers& log) const {
  const Show& show = *shows_.front();
  std::map<Id, SoundRules> sounds;
  const std::uint64_t cameras = digest_of_cameras(show);
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    const std::uint64_t levels = digest_of_levels(show, output);
    SoundRules& sound = sounds[id] = {follows_cameras(output) ? hash_of(cameras, levels) : levels};
    const LoggedOutput* logged = lookup(log.outputs, id);
    const Show* before = logged != nullptr ? file_with(logged->file) : nullptr;
    const Output* was = before != nullptr ? lookup(before->outputs, id) : nullptr;
    if (was != nullptr && digest_of_levels(*before, *was) == levels &&
        do_cameras_keep_their_sounds(*before, show))
      sound.are_as_in_file = before->digest;
  }
  return sounds;
}

}  // namespace framelock
