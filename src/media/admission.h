// Decides which flows a machine has room for. When its workers fall behind it gives up whole flows, from the
// last in rank, and it takes them back as they fit. It has no clock, thread or socket. docs/overload.md has
// the rules.
#pragma once

#include <functional>
#include <span>

#include "media/subscription.h"

namespace framelock {

/// How one worker is coping.
struct WorkerLoad {
  bool is_overloaded = false;  ///< As in LagWatch, now or a moment ago.
  Duration lag{};
  // Since it started.
  Duration time_behind{};
  Duration cpu_time{};
};

/// A flow that is wanted.
struct FlowClaim {
  Id flow{};
  Rank rank;
  double load = 0;      ///< In any unit that is in proportion to the machine's work.
  bool is_sent = true;  ///< Other nodes have a say in that too.
};

class Admission {
 public:
  struct Scene {
    std::vector<WorkerLoad> workers;
    /// How long the frames on air would have played that it has lost since it started, less those shed.
    Duration air_lost{};
    /// From a decision until the workers feel it.
    Duration reaction{};
    /// Called only in times of trouble.
    std::function<std::vector<FlowClaim>()> claims;
  };

  /// Call it about ten times a second, or more.
  void update(MonoTime now, const Scene& scene);

  /// There is no room for flows of this rank or a greater one. Empty while there is room for all.
  std::optional<Rank> limit() const { return limit_; }
  /// The claims beyond the limit that are indeed not sent, the first in rank first.
  std::vector<FlowClaim> shed() const;

 private:
  static constexpr Duration kFirstPatience = 1s;
  static constexpr MonoTime kLongAgo = MonoTime{} - 1h;

  struct Measure {
    MonoTime at;
    std::vector<WorkerLoad> workers;

    /// Of the time since then, at the worker where it is greatest.
    double share_of(Duration WorkerLoad::*time, MonoTime now, const Scene& scene) const;
  };

  void begin_overload(MonoTime now, const Scene& scene);
  void on_overload(MonoTime now, const Scene& scene);
  bool cut(MonoTime now, const Scene& scene, Duration lag);
  void step_up(MonoTime now, const Scene& scene);
  double next_budget(MonoTime now, double busy);

  double load_sent() const;
  double load_before(Rank limit) const;
  /// The first rank that does not fit. The very first always does.
  Rank limit_for(double budget) const;

  std::vector<FlowClaim> claims_;  ///< By rank.
  std::optional<Rank> limit_;
  double budget_ = 0;

  Measure measured_;

  // Of the last overload.
  MonoTime began_;
  MonoTime last_overloaded_ = kLongAgo;
  Duration air_lost_before_{};
  double too_much_ = 0;  ///< The least load that it was seen not to carry.
  Measure before_overload_;
  double busy_in_overload_ = 0;  ///< Of its busiest worker.
  bool has_relapsed_ = false;    ///< It came of a step too far.
  MonoTime cut_is_felt_;
  MonoTime next_cut_;
  Duration lag_to_beat_{};  ///< A lag that has fallen below this is draining.

  Duration patience_ = kFirstPatience;  ///< The calm before it tries a load near one that was too much.
  double growth_ = 0;                   ///< Of the next such try.
  MonoTime last_raised_ = kLongAgo;
  Rank limit_before_raise_;
};

/// Whether a flow must go for the sake of the routers that share it, given each one's limit. Parity covers
/// for one of three, whether that is overloaded or `down`.
bool is_outvoted(Rank rank, std::span<const std::optional<Rank>> limits, std::size_t down);

}  // namespace framelock
