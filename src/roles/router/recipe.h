// Which sources' grains a replica joins into one frame of one of an output's flows.
#pragma once

#include "router/cut_list.h"

namespace framelock {

struct Recipe {
  Essence essence = Essence::kPicture;
  /// The frame cannot go without them. An entry of none stands for silence, or for no data.
  std::vector<Id> flows;
  /// On the first frame of a cut in PCM: the sound to fade from. The frame can go without it.
  Id outgoing{};
  /// Where the one flow, or `outgoing`, stands for a shuffle: its channels.
  std::vector<ChannelPick> picks, outgoing_picks;
  Id own{};  ///< As in LevelSound.
};

/// `show` is the newest, and `before` was in force one frame earlier.
Recipe recipe_of(const Show& show, Id flow, const Cut& cut, const Cut& before);

/// The recipe of a flow's frames, which changes only at a cut.
class RecipeCache {
 public:
  void follow(const Show& show, Id flow, const Cut& cut, const Cut& before);
  /// Call it when the show changes, or the cuts go.
  void forget() { cuts_ = {}; }

  const Recipe& recipe() const { return recipe_; }
  // As in `join_layers`.
  std::uint32_t salt() const { return salt_; }
  std::uint32_t sources() const { return sources_; }

 private:
  std::pair<const Cut*, const Cut*> cuts_;
  Recipe recipe_;
  std::uint32_t salt_ = 0;
  std::uint32_t sources_ = 0;
};

}  // namespace framelock
