#pragma once

#include <deque>

#include "router/production/saver.h"
#include "schedule/view.h"

namespace framelock {

/// For each production. The disk holds up to twice as many.
inline constexpr std::size_t kMaxAsRunEntries = 32'768;

/// Who cut what on which frame. It is too long to be part of the schedule's state, which is sent whole to a
/// router that rejoins, so each router keeps its own. On disk it is two volumes, which replace each other in
/// turn.
class AsRunLog {
 public:
  AsRunLog(Id production, schedule::Store& store, Port& control);

  /// Adds the cuts that have been sealed since the last call, and saves them within a second or so.
  void follow(MonoTime now, const ScheduleState& state, FrameNumber sealed);
  AsRunPage page(const AsRunQuery& query) const;

 private:
  Id volume_key(std::uint64_t volume) const;
  void add(AsRun entry);
  void save();

  Id production_;
  Saver saver_;
  std::deque<AsRun> entries_;
  FrameNumber logged_ = 0;
  std::size_t unsaved_ = 0;
  std::uint64_t volume_ = 0;
  std::size_t in_volume_ = 0;
  MonoTime next_save_;
};

}  // namespace framelock
