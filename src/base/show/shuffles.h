// Reading shuffles (show/shuffle.h), and what may stand on a sound level.
#pragma once

#include <set>

#include "show/show.h"

namespace framelock {

inline constexpr int kMaxShuffles = 256;
inline constexpr std::size_t kMaxShuffledSounds = 8;

/// Reads each [[production.shuffle]], once the production has its venues.
void read_shuffles(Draft& draft, const Setting& tables, const Production& production);
/// Reads a level's `channels`. `part` is such as "/sound1".
void read_level_channels(Draft& draft, const Setting& channels, const Output& output, const std::string& part,
                         SoundLevel& level);

/// Those that the picks name.
std::set<Id> sounds_in(const std::vector<ChannelPick>& picks);
/// How many channels the level's own sound must have.
int own_channels(const Shuffle& shuffle);
/// Such as "lyon/mix:1-2; lyon/voice:1; silence".
std::string describe_picks(const Show& show, const std::vector<ChannelPick>& picks);

/// Why it cannot stand on the level, as a clause such as "lyon/mix is L24/48000/8".
std::optional<std::string> why_unfit(const Show& show, const SoundLevel& level, const Sound& sound);
std::optional<std::string> why_unfit(const Show& show, const SoundLevel& level, const Shuffle& shuffle);
/// The level's own, and each [[production.shuffle]] that fits it.
std::vector<const Shuffle*> shuffles_for(const Show& show, const Output& output, const SoundLevel& level);
/// Whether `next` lacks one of the production's shuffles, or has other channels for any of them.
bool changes_shuffles(const Show& running, const Show& next, Id production);

/// The most that a replica sends for the level, which is all of each sound that it picks from.
double level_mbps(const Show& show, const Output& output, const SoundLevel& level);

}  // namespace framelock
