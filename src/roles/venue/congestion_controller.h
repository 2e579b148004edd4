// Decides what a venue gives up when its paths to a hub are full, and when it takes it back.
// docs/internals/congestion.md has an example. An idle camera is one that is asked for, but not on air.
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
// neither an overload nor a queue.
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
    std::size_t cold_takes = 0;  ///< Cameras that are about to go on air, beside those that they replace.
  };

  /// `congestion` leaves out the rested path. A cut shows in it a `round_trip` later.
  void update(MonoTime now, const Congestion& congestion, Demand demand, Duration round_trip);

  State state() const { return state_; }
  /// Whether spare protection is left out. Paths that were lately full, or have narrowed, would overflow with
  /// several cold takes before a report could tell of it, so it also goes for as long as those last.
  bool is_lean() const { return state_ == State::kLean || cold_takes_would_overflow_; }
  /// Even a lean copy has been too much, so it goes with hardly any parity.
  bool is_bare() const { return state_ == State::kLean && parity_ == LeanParity::kBare; }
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
  bool may_resend(bool is_on_air) const { return !is_queueing_ && (is_on_air || state_ == State::kOpen); }

 private:
  /// If a queue outlasts bare copies too, it is likely to be a longer route, where parity does no harm.
  enum class LeanParity : std::uint8_t { kUsual, kBare, kBareWasNoHelp };

  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  static constexpr MonoTime kLongAgo = MonoTime{} - 1h;

  void on_overload(MonoTime now, Duration queue, Demand demand, Duration round_trip);
  void cut(MonoTime now, Demand demand);
  bool has_outgrown_cut(Demand demand) const;
  void on_calm(MonoTime now, Demand demand, bool is_a_path_clear);
  bool is_long_trouble() const;
  /// Whether the last overload was a queue, or news of what one dropped.
  bool has_queued() const;

  State state_ = State::kOpen;
  double idle_allowance_ = kUnlimited;
  double too_much_ = 0;                     ///< The idle load at which this trouble last came back.
  LeanParity parity_ = LeanParity::kUsual;  ///< In this trouble.
  Path rested_ = kLan;
  std::optional<Path> covered_;
  bool is_queueing_ = false;
  bool were_full_lately_ = false;
  bool cold_takes_would_overflow_ = false;
  Duration answered_queue_{};  ///< A queue that has not grown beyond this is draining.

  double on_air_at_cut_ = 0;
  Duration queue_at_cut_{};
  MonoTime last_cut_;
  MonoTime next_cut_;
  MonoTime next_step_;  ///< Toward Open.

  MonoTime trouble_began_;
  MonoTime last_overload_;
  MonoTime last_queue_ = kLongAgo;
  MonoTime last_held_back_ = kLongAgo;
};

}  // namespace framelock
