#pragma once

#include <functional>
#include <memory>

#include "as_run/holdings.h"

namespace framelock {

/// What becomes of the days that release 1.0.0 stored. It deleted nothing for its age.
enum class Inherited : std::uint8_t { kStays, kExpires };

struct DiskHoldings {
  Holdings holdings;
  std::uint64_t losses = 0;  ///< How often rows have left their places since the disk was opened.
};

/// One router's log on disk. Every call returns at once, and `done` is called on any thread.
class AsRunDisk {
 public:
  virtual ~AsRunDisk() = default;

  /// Null until the disk has been looked through. It shows each change before that change's `done` is called.
  virtual std::shared_ptr<const DiskHoldings> holdings() const = 0;
  /// It is tried until it succeeds. `done` is called when a power cut can no longer undo it. A row that the
  /// disk has is replaced only if that is a guess, and the new one is none.
  virtual void add(std::vector<AsRun> rows, std::function<void()> done) = 0;

  // These never call back if the disk fails, or is too busy.

  virtual void read(AsRunQuery query, std::function<void(AsRunPage)> done) = 0;
  virtual void read_range(RowRange range, std::function<void(std::vector<AsRun>)> done) = 0;
  /// Moves the volume's rows that are dated ahead to their places before the wind-back, as `refile_rows`
  /// does.
  virtual void refile(VolumeId volume, WindBack wind_back, VolumeId previous) = 0;
  /// Notes that the day has cuts which release 1.0.0 stored.
  virtual void mark_inherited(ShowTime day) = 0;
  /// Deletes the oldest day that may go and is not `spared`, if all of it is before this time. `done` is
  /// given what it had.
  virtual void expire_a_day(ShowTime before, Inherited inherited, std::set<ShowTime> spared,
                            std::function<void(Holdings)> done) = 0;
};

}  // namespace framelock
