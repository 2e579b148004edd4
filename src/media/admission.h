// Decides which flows a machine has room for. When its workers fall behind it gives up whole flows, from the
// last in rank, and it takes them back as they fit. It has no clock, thread or socket.
// docs/internals/overload.md has the rules.
#pragma once

#include <functional>
#include <span>

#include "media/lag_watch.h"
#include "media/subscription.h"

namespace framelock {

/// How one worker is coping.
struct WorkerLoad {
  StandingQueue late;      ///< Of all that is late.
  StandingQueue too_late;  ///< Of what is later than its frames can spare.
  Duration lag{};
  Duration spared{};  ///< The part of its lag that its frames can spare. None while its sockets overflow.
  // Since it started.
  Duration time_too_late{};
  Duration cpu_time{};
  Duration busy_time{};  ///< As in Host.
};

/// A queue of this age is no passing trouble.
inline constexpr Duration kLastingQueue = 120ms;

/// The share of a node's load that its workers do not get through, if that `queue` of theirs has lasted.
std::optional<double> shortfall_of(std::span<const WorkerLoad> workers, StandingQueue WorkerLoad::*queue);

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
    /// How long the frames on air would have played that its load has cost since it started, less those
    /// shed.
    Duration air_lost{};
    /// From a decision until the workers feel it.
    Duration reaction{};
    /// Called only in times of trouble.
    std::function<std::vector<FlowClaim>()> claims;
    /// How many nodes are at work that could stand in for this one: its twin, or its outputs' other replicas.
    int partners = 0;
    /// Until its queues have gone, it sheds enough more to work them off in this time.
    Duration drain_time = 1s;
  };

  /// Call it about ten times a second, or more.
  void update(MonoTime now, const Scene& scene);

  /// There is no room for flows of this rank or a greater one. Empty while there is room for all.
  std::optional<Rank> limit() const { return limit_; }
  /// The claims beyond the limit that are indeed not sent, the first in rank first.
  std::vector<FlowClaim> shed() const;
  /// It was overloaded a moment ago, and had no idle flow left to give up.
  bool is_cornered(MonoTime now) const;
  /// What the last cut was made for: the worker that was furthest behind, and its load then.
  std::pair<std::size_t, WorkerLoad> cause() const { return cause_; }

 private:
  static constexpr Duration kFirstPatience = 1s;
  static constexpr MonoTime kLongAgo = MonoTime{} - 1h;

  struct Measure {
    MonoTime at;
    std::vector<WorkerLoad> workers;

    /// Of the time since then, at the worker where it is greatest.
    double share_of(Duration WorkerLoad::*time, MonoTime now, const Scene& scene) const;
  };

  /// A step that has put flows back on air.
  struct Try {
    MonoTime at;
    Rank limit_before;
  };

  void begin_overload(MonoTime now, const Scene& scene);
  void on_overload(MonoTime now, const Scene& scene, double shortfall);
  bool cut(MonoTime now, const Scene& scene, double shortfall);
  std::optional<Rank> limit_on_air(MonoTime now, const Scene& scene);
  void end_draining(MonoTime now, const Scene& scene);
  void on_calm(MonoTime now, const Scene& scene);
  void take_back_air(MonoTime now, const Scene& scene);
  void take_back_idle(MonoTime now, double busy);
  double next_budget(MonoTime now, double busy);
  void raise(MonoTime now, std::optional<Rank> limit);

  /// Whether it has waited so long for room that it tries one more idle flow, even if that does not seem to
  /// fit.
  bool has_doubts(MonoTime now) const;
  bool limits_air() const;
  /// The limit that lets so many more flows on air.
  Rank limit_with(std::size_t flows) const;
  bool sends_idle() const;
  double load_sent() const;
  double load_before(Rank limit) const;
  /// The first rank that does not fit. The very first always does.
  Rank limit_for(double budget) const;

  std::vector<FlowClaim> claims_;  ///< By rank.
  std::optional<Rank> limit_;
  double budget_ = 0;

  Measure measured_;
  Duration air_lost_{};
  MonoTime air_was_lost_ = kLongAgo;

  // Of the last overload.
  std::pair<std::size_t, WorkerLoad> cause_;
  MonoTime began_;
  MonoTime last_overloaded_ = kLongAgo;
  MonoTime last_cornered_ = kLongAgo;
  Duration air_lost_before_{};
  double carried_ = 0;  ///< The load that its workers got through then, less a margin.
  Measure before_overload_;
  MonoTime cut_is_felt_;
  MonoTime next_cut_;
  MonoTime relief_is_felt_;    ///< Of a load that has fallen, whoever cut it.
  bool has_cut_deep_ = false;  ///< Part of the cut is only to work off the queues.
  Duration lag_to_beat_{};     ///< A lag that has fallen below this is draining.

  // Since the last cut.
  double busiest_ = 0;    ///< The greatest share of its time for which a worker has been busy.
  bool is_full_ = false;  ///< The last measure showed no room for another flow on air.

  // For idle flows.
  Duration patience_{};  ///< The calm before it tries more than it was seen to carry.
  double growth_ = 0;    ///< Of the next such try.
  MonoTime last_raised_ = kLongAgo;

  // For flows on air.
  MonoTime air_was_cut_ = kLongAgo;
  MonoTime air_was_tried_ = kLongAgo;
  Duration air_patience_ = kFirstPatience;  ///< How long that cut stands with no proof that it is needed.
  std::vector<Try> tries_;                  ///< Those that may yet prove too much, the oldest first.
  std::size_t flows_tried_ = 0;             ///< Since that cut.
  int partners_ = 0;
  bool has_lost_partner_ = false;  ///< Likewise.
};

/// Whether a flow must go for the sake of the routers that share it, given each one's limit. Parity covers
/// for one of three, whether that is overloaded or `down`.
bool is_outvoted(Rank rank, std::span<const std::optional<Rank>> limits, std::size_t down);

}  // namespace framelock
