#pragma once

#include "as_run/volume_list.h"
#include "node/status.h"

namespace framelock {

/// Keeps another show's log, such as a rehearsal's, out of this one's. If a router joins a schedule that does
/// not descend from the one that its disk last followed, it holds its log back: it goes on writing it,
/// deletes nothing, and gives it to nobody. But the disk may just be from before the schedule began afresh,
/// and then another router knows its volume too.
class StrangeDisk {
 public:
  StrangeDisk(Records& records, const VolumeList& volumes);

  /// It waits to meet the schedules of those of its productions that the disk has followed.
  void on_show(const Show& show, Id self);
  void on_joined(const Production& production, const VolumeHead& volume);
  /// Another router knows that volume.
  void on_known_elsewhere(VolumeId volume);

  /// While there are any, the log is held back.
  const std::set<VolumeId>& strange_volumes() const { return strange_; }
  /// What a router copies stays for good, so it must wait until the schedules have met.
  bool must_wait(const NodeConfig& asker) const;
  void add_status(const std::string& router, Status& status) const;

 private:
  void save();

  Records& records_;
  const VolumeList& volumes_;
  std::set<VolumeId> strange_;
  std::optional<std::map<Id, VolumeHead>> untried_;  ///< By production. Empty until the first show.
};

/// The record of a log that stays held back, whatever other routers know.
RecordSave held_back_for_good();

}  // namespace framelock
