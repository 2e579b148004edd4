// Turns a run of probes on one path into one reading of a peer's clock. Times are in seconds.
#pragma once

#include <optional>
#include <vector>

namespace framelock {

struct PathReading {
  double offset = 0;  ///< How far the peer's clock is ahead of what was predicted.
  double noise = 0;   ///< The standard deviation that jitter gives it.
  double weight = 0;  ///< The inverse of its variance, counting what a lopsided path might hide.
};

class PathReader {
 public:
  /// Each argument is how long a probe took, by the predicted offset.
  void add(double out, double back);
  std::size_t probes() const { return out_.size(); }
  /// Of the last reading. Half of it is the only hard bound on the error.
  std::optional<double> round_trip() const { return round_trip_; }

  /// Uses up the probes. Empty if they are too few, or the path is slower in a way that hides the offset.
  std::optional<PathReading> read(double now, double prediction_error);

 private:
  /// Learns from a round trip, and returns how much longer than usual it is: zero if noise explains it.
  double excess_of(double round_trip, double variance);

  std::vector<double> out_;
  std::vector<double> back_;
  std::optional<double> round_trip_;
  std::optional<double> usual_;  ///< The round trip with no queue, on the quickest route seen.
  double usual_variance_ = 0;
  double explained_at_ = 0;
};

}  // namespace framelock
