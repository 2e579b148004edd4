#pragma once

#include "as_run/volume.h"
#include "node/records.h"

namespace framelock {

/// The volumes that a router knows of, with a record for each production.
class VolumeList {
 public:
  explicit VolumeList(Records& records);

  const Volumes& all() const { return volumes_; }
  /// In the order of their ids. Learning of another does not upset a walk through them.
  std::vector<const Volume*> of(const std::string& production) const;
  void learn(const Volume& volume);
  /// The volumes of these rows have at least so many.
  void learn(const Holdings& holdings);
  /// Does nothing unless it knows the volume.
  void learn_commands(VolumeId id, std::uint64_t commands);
  /// This router numbers rows in it.
  void take_part(const Volume& volume);
  bool took_part(VolumeId volume) const { return taken_part_.contains(volume); }
  /// These rows have been deleted for their age, by a show that keeps them for `life`.
  void expire(const Holdings& gone, Duration life);
  /// Drops the volumes whose rows are all too old, and that `holdings` have none of.
  void forget_old(const Show& show, ShowTime now, const Holdings& holdings);

  /// Every volume of the productions that are wanted in full, and of each other the newest from each root.
  Volumes select(const std::function<bool(const std::string& production)>& is_wanted) const;

  /// Call it after the turn's rows have been parked, so that the disk never counts a row that it lacks.
  void poll(MonoTime now);
  void save();

 private:
  void unlist(const std::string& production, VolumeId id);

  Records& records_;
  Volumes volumes_;
  std::map<std::string, std::set<VolumeId>> by_production_;
  std::set<VolumeId> taken_part_;
  std::set<std::string> unsaved_;  ///< By production.
  /// The longest that they may wait since the last save.
  Duration patience_ = Duration::max();
  MonoTime saved_at_;
};

}  // namespace framelock
