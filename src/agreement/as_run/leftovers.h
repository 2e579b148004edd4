#pragma once

#include "as_run/volume.h"
#include "as_run/wording.h"
#include "node/records.h"
#include "schedule/ledger.h"

namespace framelock {

/// The cuts in schedules that have stopped. Some may have aired with no row on any disk. The next generation
/// logs those, but there is none if the production is removed, or is ordered to start without that schedule.
class Leftovers {
 public:
  explicit Leftovers(Records& records);

  void note(const Production& production, const schedule::Ledger& ledger, const Wording& wording,
            bool saw_the_end);
  bool empty() const { return stopped_.empty(); }
  /// That volume goes on after all.
  void drop(VolumeId volume);
  /// Call it before the router loses sight of that production's stopped schedule.
  void keep(const std::string& production);
  /// Writes those that are kept.
  void save();
  /// The cuts that fell due in volumes which have ended with no successor, and that these did not number.
  /// Those of each get a volume of their own.
  std::vector<AsRun> take_due(const Volumes& volumes, ShowTime now);

 private:
  struct Stopped {
    std::uint64_t commands = 0;
    std::vector<AsRun> cuts;
    bool is_kept = false;
  };
  using ByVolume = std::map<VolumeId, Stopped>;

  Records& records_;
  ByVolume stopped_;
  bool has_record_;
};

}  // namespace framelock
