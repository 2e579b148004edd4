// Which sources' grains a replica joins into one frame of one of an output's flows.
#pragma once

#include "router/cut_list.h"

namespace framelock {

struct Recipe {
  /// The frame cannot go without them. An entry of none stands for silence, or for no data.
  std::vector<Id> flows;
  /// On the first frame of a cut in PCM: the sound to fade from. The frame can go without it.
  Id outgoing{};
  /// Where the one flow, or `outgoing`, stands for a shuffle: its channels.
  std::vector<ChannelPick> picks, outgoing_picks;
};

/// `show` is the newest, and `before` was in force one frame earlier.
Recipe recipe_of(const Show& show, Id flow, const Cut& cut, const Cut& before);

}  // namespace framelock
