// What an output's sound and data carry, given the sources that the schedule has on its levels.
#pragma once

#include <set>

#include "show/sources.h"

namespace framelock {

/// What its levels hold until the first switch.
Sources initial_sources(const Output& output);

/// The Sound or Shuffle on one of its sound levels. None means silence: there is no such sound to follow.
Id sound_on(const Show& show, const Output& output, const Sources& sources, std::size_t level);

/// What a level is made of. Its receiver is sent all of that, whether or not it fits.
struct LevelSound {
  Id source{};  ///< As `sound_on`.
  /// The sound that it carries as it is, or that bare numbers pick from. It is none while there is no sound
  /// to follow, and empty if a shuffle has no bare number.
  std::optional<Id> own;
  std::vector<ChannelPick> picks;  ///< Where each channel comes from. Empty if it carries a sound as it is.

  bool operator==(const LevelSound&) const = default;
};
/// `under` is as in Switch.
LevelSound level_sound(const Show& show, const Output& output, const Sources& sources, std::size_t level,
                       const Sources& under = {});

/// What that level airs.
struct Heard {
  Id source{};                     ///< None if it does not fit.
  std::vector<ChannelPick> picks;  ///< With silence for each that does not fit.
};
Heard heard_on(const Show& show, const Output& output, const Sources& sources, std::size_t level,
               const Sources& under = {});
/// Whether a fallback may hold that sound for the level to pick channels from. Unlike one that is taken, it
/// need not have all of them.
bool can_be_held(const Show& show, const Output& output, std::size_t level, Id sound);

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
