#pragma once

#include <cmath>
#include <vector>

#include "clock/drift_filter.h"
#include "clock/exchange.h"
#include "clock/path_reader.h"
#include "wire/port.h"

namespace framelock {

/// One peer's monotonic clock, as the probes on all paths show it. Neither end's steering comes into it, so
/// it is good from before the peer locks, and no feedback can build up between nodes.
class PeerClock {
 public:
  /// `stated_round_trips` are the show file's, indexed by Path.
  PeerClock(const Exchange& first, const std::vector<Duration>& stated_round_trips);

  /// Keeps what an earlier clock learnt of the paths, and expects that the peer sent `first` at this time of
  /// ours.
  void carry_on(const PeerClock& earlier, const Exchange& first, MonoTime expected);

  /// Takes the peer's clock to be this many seconds ahead of what the probes said, because of a queue on one
  /// way.
  void blame_queue(double offset);

  void add(Path path, const Exchange& exchange, Duration longest_run);

  bool ready() const { return doubt_.has_value(); }
  /// A probe has come too quickly, as after either machine has been paused, and the paths have not been read
  /// since.
  bool is_in_question() const { return is_in_question_; }
  /// When it last found that either clock may have jumped, and that no quicker route explains it.
  MonoTime jumped_at() const { return jumped_at_; }
  /// How long it is since the first probe, or the last surprise.
  Duration settled_for(MonoTime now) const { return now - origin_ - from_seconds(upset_at_); }
  MonoTime peer_time(MonoTime now) const;
  /// The peer's clock runs at 1 + drift times this node's.
  double drift() const { return filter_.drift(); }
  /// In seconds, if the paths are symmetric.
  double error(MonoTime now) const { return 2 * std::sqrt(filter_.variance_at(age(now))); }
  /// The inverse of the variance, counting what lopsided paths might hide.
  double weight(MonoTime now) const { return 1 / (*doubt_ + filter_.variance_at(age(now))); }
  /// In seconds, however lopsided the paths are.
  double bound() const { return bound_; }
  /// In seconds, if the paths are lopsided only by what they now take longer than usual.
  double leeway() const { return leeway_; }
  /// The same, against the show file's round trips, however long the paths have been slower.
  double lasting_leeway() const { return lasting_leeway_; }

 private:
  double age(MonoTime now) const { return to_seconds(now - origin_); }
  double out_delay(const Exchange& exchange) const;
  double back_delay(const Exchange& exchange) const;
  void question(MonoTime now);
  void read_paths(double now);
  void measure(double now, const std::vector<PathReading>& readings);

  MonoTime origin_;
  Duration first_offset_;  ///< Kept out of the filter, whose doubles would lose the nanoseconds.
  DriftFilter filter_;
  std::vector<PathReader> paths_;
  int run_probes_ = 0;
  double run_start_ = 0;
  double run_middle_ = 0;
  std::optional<double> doubt_;
  double bound_ = 0;
  double leeway_ = 0;
  double lasting_leeway_ = 0;
  double upset_at_ = 0;
  MonoTime questioned_at_ = MonoTime::min();
  bool is_in_question_ = false;
  bool is_asked_again_ = false;
  MonoTime jumped_at_ = MonoTime::min();
};

}  // namespace framelock
