// Decides what a venue gives up when its paths to a hub are full, and when it takes it back.
#pragma once

#include <limits>

#include "media/path_monitor.h"

namespace framelock {

class Pressure {
 public:
  using Loads = std::array<PathLoad, kMaxPaths + 1>;

  /// What would be sent with no limit, in cameras.
  struct Demand {
    double on_air = 0;
    double idle = 0;
  };

  /// An action shows in `loads` a `round_trip` later.
  void update(MonoTime now, const Loads& loads, Demand demand, Duration round_trip);
  /// The venue has just sent, or is about to, a backlog of this length. The queue that it makes will drain.
  void expect_burst(MonoTime now, Duration backlog) { burst_ends_ = std::max(burst_ends_, now + backlog); }

  /// How many cameras that are not on air may be sent.
  double idle_allowance() const { return idle_allowance_; }
  /// Spare protection has been given up too.
  bool is_lean() const { return lean_; }
  /// A path that is left out, because it alone is full.
  std::optional<Path> rested_path() const { return rested_path_; }
  /// A path that is full and still in use, while the others make up for it.
  std::optional<Path> covered_path() const { return covered_path_; }
  bool is_queueing() const { return is_queueing_; }
  bool is_relaxed() const { return idle_allowance_ == kUnlimited && !rested_path_; }

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  struct ExtraDelay {
    Duration last{};
    Duration step{};  ///< The part that came all at once.
    bool is_queue(Duration extra, bool is_own_burst);
  };

  struct Survey {
    int paths = 0;  ///< In use, and not rested.
    int clear_paths = 0;
    std::vector<Path> full;
    Duration queue{};  ///< The longest.
    bool is_losing = false;
  };

  Survey survey(const Loads& loads, bool is_own_burst);
  void give_up_more(Demand demand);
  void take_back(MonoTime now, Demand demand, bool is_clear);

  double idle_allowance_ = kUnlimited;
  std::array<ExtraDelay, kMaxPaths + 1> delays_;
  bool is_queueing_ = false;
  bool is_wary_ = false;  ///< Cameras return one at a time.
  bool lean_ = false;
  std::optional<Path> rested_path_;
  std::optional<Path> covered_path_;
  MonoTime rest_ends_;
  MonoTime burst_ends_ = MonoTime{} - 1h;  ///< When the last of a backlog has left the queue, at worst.
  Duration acted_on_queue_{};              ///< A queue that has not grown since is draining.
  MonoTime trouble_began_;
  MonoTime last_short_ = MonoTime{} - 1h;  ///< When something was last held back, or a path was full.
  MonoTime last_queue_ = MonoTime{} - 1h;
  MonoTime next_action_;
  MonoTime next_easing_;
  Duration easing_step_{};
};

}  // namespace framelock
