// Decides what a venue gives up when its paths to a hub are full, and when it takes it back.
#pragma once

#include <limits>

#include "media/path_monitor.h"

namespace framelock {

class Pressure {
 public:
  using Loads = std::array<PathLoad, kMaxPaths + 1>;

  /// `idle_cameras` is what it would send that is not on air. An action shows in `loads` a `round_trip`
  /// later.
  void update(MonoTime now, const Loads& loads, double idle_cameras, Duration round_trip);

  /// How many cameras that are not on air may be sent.
  double idle_allowance() const { return idle_allowance_; }
  /// Spare protection has been given up too.
  bool is_lean() const { return lean_; }
  /// A path that is left out, because it alone is full.
  std::optional<Path> rested_path() const { return rested_path_; }
  bool is_queueing() const { return is_queueing_; }
  bool is_relaxed() const { return idle_allowance_ == kUnlimited && !rested_path_; }

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  struct ExtraDelay {
    Duration last{};
    Duration step{};  ///< The part that came all at once.
    bool is_queue(Duration extra);
  };

  void give_up_more(bool has_queue, double idle_cameras);
  void take_back(MonoTime now, double idle_cameras);

  double idle_allowance_ = kUnlimited;
  std::array<ExtraDelay, kMaxPaths + 1> delays_;
  bool is_queueing_ = false;
  bool is_wary_ = false;  ///< Cameras return one at a time.
  bool lean_ = false;
  std::optional<Path> rested_path_;
  MonoTime rest_ends_;
  Duration acted_on_queue_{};  ///< A queue that has not grown since is draining.
  MonoTime next_action_;
  MonoTime next_easing_;
  Duration easing_step_{};
};

}  // namespace framelock
