// What an output's sound and data carry, given the sources that the schedule has on its levels.
#pragma once

#include <set>

#include "show/sources.h"

namespace framelock {

/// What its levels hold until the first switch.
Sources initial_sources(const Output& output);

/// The Sound or Shuffle on one of its sound levels. None means silence: there is no such sound to follow.
Id sound_on(const Show& show, const Output& output, const Sources& sources, std::size_t level);
/// Where each of that level's channels then comes from. Empty if it carries a sound as it is.
std::vector<ChannelPick> picks_on(const Show& show, const Output& output, const Sources& sources,
                                  std::size_t level);

/// What a level airs. Those two are what its receiver is sent, which may not fit the level.
struct Heard {
  Id source{};                     ///< As `sound_on`, but none if it does not fit.
  std::vector<ChannelPick> picks;  ///< As `picks_on`, with silence for each that does not fit.
};
Heard heard_on(const Show& show, const Output& output, const Sources& sources, std::size_t level);

/// The flow of data that goes with its picture, if there is one.
Id data_on(const Show& show, const Sources& sources);

/// The sound and data that a production keeps warm with its cameras. So whenever a picture can be cut to,
/// whatever follows it can be too, and the schedule need know nothing of it.
class Followers {
 public:
  Followers(const Show& show, const Production& production);
  /// Also those that follow by another version's settings.
  void add(const Show& show, const Production& production);

  /// None unless it is a camera.
  std::vector<Id> of(Id source) const;
  /// The initial sounds of levels that follow nothing, all levels' fallbacks, and what shuffles name. They
  /// are always warm.
  const std::set<Id>& standing() const { return standing_; }

 private:
  const Show& show_;
  bool follows_cameras_ = false;
  bool has_data_ = false;
  std::map<Id, std::set<Id>> mixes_;  ///< By venue.
  std::set<Id> standing_;
};

}  // namespace framelock
