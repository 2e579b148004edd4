// Finds what holds media back on a path that has no queue and passes probes: a policer, or batches that
// vanish. It tries each remedy in turn, and keeps the one that helps (docs/internals/congestion.md).
#pragma once

#include <optional>

#include "time/time.h"

namespace framelock {

class LimitFinder {
 public:
  /// An outage takes a part of two samples at most.
  static constexpr int kLeastLossySamples = 3;

  /// What became of the media that was sent on the path over a span, since the last change.
  struct Sample {
    Duration span{};
    double offered = 0;  ///< To the line, in bytes a second.
    double loss = 0;
    double least_loss = 0;  ///< On the way to any one peer. A line's trouble touches them all.
    double probe_loss = 0;  ///< As in PathHealth, and the mean of the peers.
    int peers = 0;
    bool overflows = false;  ///< The node's own limit has dropped more than frames can spare.
    bool has_queue = false;
    bool is_silent = false;  ///< For seconds, probes have passed and no media has.
    /// All other paths are sound, and spare protection covers this one. A limit would gain no frame, and
    /// might outlast the trouble until the path is needed.
    bool is_covered = false;
    bool is_another_thinned = false;  ///< Spare protection covers that on only one path.

    /// Every peer has lost media, and more than probes.
    bool may_be_policed() const;
  };
  enum class Change : std::uint8_t {
    kNone,
    kTrying,  ///< Earlier packets say nothing of how it goes now.
    kHelped,  ///< The loss before this was no chance, and calls for no parity.
  };

  Change add(MonoTime now, const Sample& sample);
  /// Nothing is being sent, so a trial can show nothing.
  void note_idle();
  /// From now on the limit also holds for so many more bytes a second.
  void add_load(double offered);

  /// In bytes a second.
  std::optional<double> rate() const { return rate_; }
  /// The rate only keeps bursts small, and must not hold back a load that has grown. That is so until loss
  /// has shown a rate to be too much, and again once no load has come near it for a while.
  bool gives_way(MonoTime now) const;
  /// It is trying whether the loss ends when less is sent.
  bool is_thinning() const { return trial_ == Trial::kSlowly; }
  bool is_at_work() const { return rate_ || trial_ != Trial::kNone; }
  bool sends_singly() const { return trial_ == Trial::kSingly || has_lost_batches(); }
  bool has_found_policer() const { return rate_ && trial_ == Trial::kNone; }
  bool has_lost_batches() const { return singly_until_.has_value(); }
  /// The rate has no room for the load that met the policer, nor for spare protection on the present one.
  bool is_tight(MonoTime now) const;
  /// It needs the probes of an active link.
  bool is_suspicious() const { return lossy_samples_ > 0; }

 private:
  enum class Trial : std::uint8_t { kNone, kSingly, kSmoothly, kSlowly };

  void compare_with_probes(const Sample& sample);
  bool spares_probes(const Sample& sample) const;
  bool may_try_singly(MonoTime now, const Sample& sample) const;
  Change try_after(MonoTime now, Trial failed, const Sample& sample);
  Change give_up(MonoTime until);
  Change rest(MonoTime now);
  Change keep(MonoTime now);
  Change follow_policer(MonoTime now, const Sample& sample);
  Change cut(MonoTime now, double rate, const Sample& sample);

  int lossy_samples_ = 0;           ///< In a row.
  double expected_probe_loss_ = 0;  ///< If they fared as media does.

  Trial trial_ = Trial::kNone;
  double loss_before_ = 0;  ///< Before the trial, or before the cuts.
  MonoTime next_trial_ = MonoTime::min();
  /// No remedy has helped against this much loss. While it goes on, the next try waits ever longer.
  struct Failure {
    double loss = 0;
    MonoTime at;
    Duration rest{};
  };
  std::optional<Failure> failure_;

  std::optional<MonoTime> singly_until_;
  Duration singly_for_{};
  MonoTime next_singly_ = MonoTime::min();

  std::optional<double> rate_;
  std::optional<MonoTime> last_near_;  ///< Set while the rate is one that loss has shown to be the most.
  double offered_ = 0;                 ///< The most, since the trial began.
  double load_ = 0;                    ///< As last offered.
  std::optional<double> leapt_from_;   ///< The rate that was tight.
  int overflows_ = 0;                  ///< Samples in a row.
  int cuts_ = 0;                       ///< In a row.
  double rate_before_cuts_ = 0;
  MonoTime last_cut_;
  Duration hold_{};  ///< After a cut, before the rate grows.
  MonoTime lifted_ = MonoTime::min();
};

}  // namespace framelock
