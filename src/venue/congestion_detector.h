// Tells a full path from what only looks like one. docs/internals/congestion.md explains the signs.
#pragma once

#include "media/path_monitor.h"

namespace framelock {

/// What the paths to one hub show at one moment.
struct Congestion {
  int paths = 0;                    ///< In use.
  int clear_paths = 0;              ///< With hardly any queue or loss.
  std::vector<Path> full;           ///< With a standing queue, or heavy loss.
  Duration queue{};                 ///< The longest of those queues.
  bool is_losing = false;           ///< One of them has heavy loss.
  bool were_full_lately = false;    ///< An earlier queue, on all of them, has not long been gone.
  bool have_narrowed = false;       ///< As in PathMonitor.
  bool are_tight = false;           ///< Their limits are known to have no room for spare protection.
  bool have_room_for_lean = false;  ///< But they have for the usual parity of a lean copy.
};

class CongestionDetector {
 public:
  using Loads = std::array<PathLoad, kMaxPaths + 1>;

  /// What the venue sends shows in `loads` a `round_trip` later.
  Congestion detect(MonoTime now, const Loads& loads, Duration round_trip);
  /// The venue has just sent, or is about to, a backlog of this length. The queue that it makes will drain.
  void expect_burst(MonoTime now, Duration backlog);

 private:
  /// How much of a path's extra delay is no sign of a bottleneck.
  struct Excuse {
    Duration route{};  ///< It came in one step, and may stay.
    Duration burst{};  ///< The venue's own catching up, which must drain.
  };

  Loads last_{};
  MonoTime last_look_;
  std::array<Excuse, kMaxPaths + 1> excuses_{};
  Duration round_trip_{};
  MonoTime burst_shown_by_ = MonoTime::min();  ///< When reports have told of the last of a backlog.
  Duration backlog_{};                         ///< The longest of those that may still show.
  bool was_congested_ = false;
  bool have_all_filled_ = false;  ///< Since there was last no queue.
  MonoTime wary_until_ = MonoTime::min();
};

}  // namespace framelock
