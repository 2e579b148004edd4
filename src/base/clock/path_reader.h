// Turns a run of probes on one path into one reading of a peer's clock. Times are in seconds.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <vector>

#include "clock/exchange.h"

namespace framelock {

struct PathReading {
  double offset = 0;  ///< How far the peer's clock is ahead of what was predicted.
  double noise = 0;   ///< The standard deviation that jitter gives it.
  double weight = 0;  ///< The inverse of its variance, counting what a lopsided path might hide.
  bool is_quicker =
      false;  ///< The round trip is shorter than it was, so a queue has gone or the route is new.
};

/// Where the peer's clock must lie, against the prediction, unless a way has become quicker than usual.
struct Bracket {
  double middle = 0;
  double excess = 0;  ///< Of the round trip. It may all be on either way, so this is the bracket's width.

  double lasting_excess = 0;  ///< The same, though the route has been so for long enough to count as usual.

  /// The most by which `offset` can be wrong.
  double leeway(double offset) const { return std::abs(offset - middle) + excess / 2; }
  double lasting_leeway(double offset) const { return std::abs(offset - middle) + lasting_excess / 2; }
};

class PathReader {
 public:
  /// The show file's round trip is all that a node knows of a path when it starts.
  explicit PathReader(Duration stated_round_trip)
      : quickest_(to_seconds(stated_round_trip)), quickest_ever_(quickest_) {}

  /// Takes over the usual round trip, and why it is longer now.
  void carry_on(const PathReader& earlier);
  /// The prediction has moved by `offset`, since a queue on one way is taken to have hidden that much.
  void blame_queue(double offset);
  /// `out` and `back` are how long the two probes took, by the predicted offset.
  void add(const Exchange& exchange, double out, double back);
  /// Whether either way was much quicker than it usually can be.
  bool is_too_quick(double out, double back) const { return out < least_out_ || back < least_back_; }
  /// Whether this run so far has a round trip that is shorter than the usual one.
  bool seems_quicker() const;
  /// Forgets this run, and how quick each way can be.
  void begin_again();
  /// The last reading has moved the prediction by `offset`.
  void follow(double offset);
  std::size_t probes() const { return back_.delays.size(); }
  /// Of the last reading. Half of it is the only hard bound on the error.
  std::optional<double> round_trip() const { return round_trip_; }
  /// Of the last run that had enough probes for a `round_trip`.
  const Bracket& bracket() const { return bracket_; }

  /// Uses up the probes. Empty if they are too few, or the path is slower in a way that hides the offset.
  std::optional<PathReading> read(double now, double prediction_error);

 private:
  /// The delay of a probe that meets no queue.
  struct Floor {
    double delay = 0;
    double noise = 0;
    double spread = 0;  ///< Of the jitter, if all of it were as dense as its low end.
  };
  struct Way {
    std::vector<double> delays;
    double usual_spread = 0;

    Floor floor();
  };
  /// Why a round trip is as long as it is.
  enum class Story : std::uint8_t { kAsUsual, kOutSlowed, kBackSlowed, kBothSlowed };

  void set_bracket(double now, double out, double back);
  std::optional<PathReading> explain(double now, const Floor& out, const Floor& back,
                                     double prediction_error);
  void learn(double round_trip, double variance);

  /// No error of the prediction explains a probe that arrives so long before it was sent.
  static constexpr double kImpossibleDelay = -20e-3;

  double least_out_ = kImpossibleDelay;
  double least_back_ = kImpossibleDelay;
  bool has_new_least_ = false;
  MonoTime last_sent_ = MonoTime::min();
  Way out_;
  Way back_;
  Story story_ = Story::kAsUsual;
  std::optional<double> round_trip_;
  std::optional<double> usual_;  ///< The round trip with no queue, on the quickest route seen.
  double usual_variance_ = 0;
  double explained_at_ = 0;
  Bracket bracket_;
  double quickest_;  ///< The quickest round trip that has been stated or seen.
  double quickest_ever_;
  double calm_at_ = 0;
};

}  // namespace framelock
