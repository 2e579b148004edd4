#include "show/shuffles.h"

#include <fmt/format.h>

#include <charconv>

#include "show/draft.h"

namespace framelock {
namespace {

constexpr std::string_view kOfLevel = "/channels";

int channel_number(std::string_view text) {
  int number = 0;
  return std::from_chars(text.begin(), text.end(), number).ptr == text.end() ? number : 0;
}

/// One entry of `channels`: 3, "3-4", "lyon/mix:3", "lyon/mix:3-4" or "silence".
void read_picks(const Show& show, const Setting& entry, const Production& production,
                std::vector<ChannelPick>& picks) {
  const std::string text = entry.is_number() ? std::to_string(entry.count(1, kMaxChannels)) : entry.text();
  if (text == "silence") return picks.push_back({});
  const std::size_t colon = text.rfind(':');
  const std::string range = text.substr(colon + 1);
  const int first = channel_number(range.substr(0, range.find('-')));
  const int last = channel_number(range.substr(range.find('-') + 1));
  if (first < 1 || last < first || last > kMaxChannels)
    entry.fail(
        R"(expected channels such as 3, "3-4", "lyon/mix:3", "lyon/mix:3-4" or "silence", counted from 1)");
  Id from = kFollow;
  if (colon != std::string::npos) {
    const Sound* sound = find_sound(show, text.substr(0, colon));
    if (sound == nullptr || std::ranges::count(production.venues, sound->venue) == 0)
      entry.fail(fmt::format(R"(its venues have no sound "{}")", text.substr(0, colon)));
    if (!sound->format.is_pcm()) entry.fail(sound->name + " is AM824, which cannot be shuffled");
    if (last > sound->format.channels)
      entry.fail(fmt::format("{} has {} channel(s)", sound->name, sound->format.channels));
    from = sound->id;
  }
  for (int channel = first; channel <= last; ++channel) picks.push_back({from, channel - 1});
}

const Shuffle& add_shuffle(Draft& draft, const Setting& channels, Shuffle shuffle) {
  for (const Setting& entry : channels.list())
    read_picks(draft.show, entry, draft.show.productions.at(shuffle.production), shuffle.channels);
  if (shuffle.channels.empty() || std::ssize(shuffle.channels) > kMaxChannels)
    channels.fail(fmt::format("must list from 1 to {} channels", kMaxChannels));
  if (sounds_in(shuffle.channels).size() > kMaxShuffledSounds)
    channels.fail(fmt::format("may name at most {} sounds", kMaxShuffledSounds));
  const Id id = shuffle.id;
  return draft.show.shuffles[id] = std::move(shuffle);
}

}  // namespace

void read_shuffles(Draft& draft, const Setting& tables, const Production& production) {
  for (const NamedEntry& entry : read_entries(production.name, tables.left_out(), tables, "", kMaxShuffles)) {
    add_shuffle(draft, entry.table["channels"],
                {draft.claim(entry.name, entry.first_name(production.name), entry.named_at), entry.name,
                 production.id});
  }
}

void read_level_channels(Draft& draft, const Setting& channels, const Output& output, const std::string& part,
                         SoundLevel& level) {
  const std::string name = fmt::format("{}{}{}", output.name, part, kOfLevel);
  const Id id = draft.claim(name, fmt::format("{}{}{}", output.first_name, part, kOfLevel), channels);
  const Shuffle& shuffle = add_shuffle(draft, channels, {id, name, output.production, true});
  if (const auto cause = why_unfit(draft.show, level, shuffle))
    channels.fail(fmt::format("{}, but this level is {}", *cause, level.format.to_string()));
  (own_channels(shuffle) > 0 ? level.shuffle : level.initial) = id;
}

std::set<Id> sounds_in(const std::vector<ChannelPick>& picks) {
  std::set<Id> sounds;
  for (const ChannelPick& pick : picks) {
    if (pick.sound != Id{} && pick.sound != kFollow) sounds.insert(pick.sound);
  }
  return sounds;
}

int own_channels(const Shuffle& shuffle) {
  int count = 0;
  for (const ChannelPick& pick : shuffle.channels)
    count = std::max(count, pick.sound == kFollow ? pick.channel + 1 : 0);
  return count;
}

std::string describe_picks(const Show& show, const std::vector<ChannelPick>& picks) {
  std::vector<std::string> runs;
  for (auto first = picks.begin(), last = first; first != picks.end(); first = ++last) {
    while (last + 1 != picks.end() && last[1] == ChannelPick{last->sound, last->channel + 1}) ++last;
    runs.push_back(first->sound == Id{}
                       ? "silence"
                       : fmt::format("{}:{}", show.name_of(first->sound), first->channel + 1));
    if (last != first) runs.back() += fmt::format("-{}", last->channel + 1);
  }
  return fmt::to_string(fmt::join(runs, "; "));
}

std::optional<std::string> why_unfit(const Show& show, const SoundLevel& level, const Sound& sound) {
  const Shuffle* shuffle = lookup(show.shuffles, level.shuffle);
  if (shuffle != nullptr ? !holds_words_of(level.format, sound.format) : sound.format != level.format)
    return fmt::format("{} is {}", sound.name, sound.format.to_string());
  if (shuffle != nullptr && sound.format.channels < own_channels(*shuffle))
    return fmt::format("{} has no channel {}", sound.name, own_channels(*shuffle));
  return std::nullopt;
}

std::optional<std::string> why_unfit(const Show& show, const SoundLevel& level, const Shuffle& shuffle) {
  if (!level.format.is_pcm()) return shuffle.name + " is a shuffle of PCM";
  if (std::ssize(shuffle.channels) != level.format.channels)
    return fmt::format("{} has {} channel(s)", shuffle.name, shuffle.channels.size());
  for (const Id id : sounds_in(shuffle.channels)) {
    if (const Sound& sound = show.sounds.at(id); !holds_words_of(level.format, sound.format))
      return fmt::format("{} is {}", sound.name, sound.format.to_string());
  }
  return std::nullopt;
}

std::vector<const Shuffle*> shuffles_for(const Show& show, const Output& output, const SoundLevel& level) {
  std::vector<const Shuffle*> fitting;
  for (const auto& [id, shuffle] : show.shuffles) {
    if (shuffle.is_of_a_level ? id == level.shuffle || id == level.initial
                              : shuffle.production == output.production && !why_unfit(show, level, shuffle))
      fitting.push_back(&shuffle);
  }
  std::ranges::sort(fitting, {}, &Shuffle::name);
  return fitting;
}

bool changes_shuffles(const Show& running, const Show& next, Id production) {
  return std::ranges::any_of(running.shuffles, [&](const auto& entry) {
    const Shuffle* same = lookup(next.shuffles, entry.first);
    return entry.second.production == production &&
           (same == nullptr || same->channels != entry.second.channels);
  });
}

double level_mbps(const Show& show, const Output& output, const SoundLevel& level) {
  const std::vector<const Shuffle*> shuffles = shuffles_for(show, output, level);
  double most = level.format.mbps();
  if (shuffles.empty()) return most;
  double largest = 0;
  for (const Id venue : show.productions.at(output.production).venues) {
    for (const Id sound : show.sites.at(venue).sounds)
      largest = std::max(largest, show.sounds.at(sound).format.mbps());
  }
  for (const Shuffle* shuffle : shuffles) {
    double mbps = own_channels(*shuffle) > 0 ? largest : 0;
    for (const Id sound : sounds_in(shuffle->channels)) mbps += show.sounds.at(sound).format.mbps();
    most = std::max(most, mbps);
  }
  return most;
}

}  // namespace framelock
