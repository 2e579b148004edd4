// Decides what a venue gives up when its paths to a hub are full, and when it takes it back.
// docs/congestion.md works through an example. An idle camera is one that is asked for, but not on air.
//
//   state                 event                               next state   and
//   --------------------  ----------------------------------  -----------  ---------------------------------
//   Open                  a path is full, and two are clear   Resting      leave that path out
//   Resting               3 s pass                            Open         use it again
//   any but Lean          overload                            Shedding     shed idle cameras
//   any                   overload by a queue, none to shed   Lean         drop spare protection
//   Lean                  calm                                Recovering   restore protection
//   Shedding, Recovering  calm                                Recovering   allow more idle cameras
//   Recovering            the allowance is well above demand  Open
//
// An overload is heavy loss, or a queue that is deep or still growing, on more paths than spare protection
// covers. After each cut the controller holds still until the cut can have shown. Calm is a time with
// neither.
#pragma once

#include <limits>

#include "venue/congestion_detector.h"

namespace framelock {

class CongestionController {
 public:
  enum class State : std::uint8_t { kOpen, kResting, kShedding, kLean, kRecovering };

  /// What would be sent with no limit, in cameras.
  struct Demand {
    double on_air = 0;
    double idle = 0;
  };

  /// `congestion` leaves out the rested path. A cut shows in it a `round_trip` later.
  void update(MonoTime now, const Congestion& congestion, Demand demand, Duration round_trip);

  State state() const { return state_; }
  /// How many idle cameras may be sent.
  double idle_allowance() const { return idle_allowance_; }
  std::optional<Path> rested_path() const {
    return state_ == State::kResting ? rested_ : std::optional<Path>();
  }
  /// A path that is full and still in use, while the others make up for it.
  std::optional<Path> covered_path() const { return covered_; }
  /// An allowance that no camera has taken up says nothing of paths that were lately full.
  bool has_room_to_spare() const {
    return !is_queueing_ && !were_full_lately_ && idle_allowance_ == kUnlimited;
  }
  /// A resend would only wait in a queue that stands, and lengthen it.
  bool may_resend(bool is_on_air) const {
    return !is_queueing_ && (is_on_air ? state_ != State::kLean : state_ == State::kOpen);
  }

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  static constexpr MonoTime kLongAgo = MonoTime{} - 1h;

  void on_overload(MonoTime now, Duration queue, Demand demand, Duration round_trip);
  void cut(Demand demand);
  bool has_outgrown_cut(Demand demand) const;
  void on_calm(MonoTime now, Demand demand, bool is_a_path_clear);
  bool is_long_trouble() const;
  /// Whether the last overload was a queue, or news of what one dropped.
  bool has_queued() const;

  State state_ = State::kOpen;
  double idle_allowance_ = kUnlimited;
  double too_much_ = 0;  ///< The idle load at which this trouble last came back.
  Path rested_ = kLan;
  std::optional<Path> covered_;
  bool is_queueing_ = false;
  bool were_full_lately_ = false;
  Duration answered_queue_{};  ///< A queue that has not grown beyond this is draining.

  double on_air_at_cut_ = 0;
  MonoTime next_cut_;
  MonoTime next_step_;  ///< Toward Open.

  MonoTime trouble_began_;
  MonoTime last_overload_;
  MonoTime last_queue_ = kLongAgo;
  MonoTime last_held_back_ = kLongAgo;
};

}  // namespace framelock
