// Show time at one node: whom it listens to, when it locks, and how it steers.
#pragma once

#include <map>

#include "clock/host_rate.h"
#include "clock/jump_vote.h"
#include "clock/opinion.h"
#include "clock/peer_clock.h"
#include "show/show.h"
#include "time/timebase.h"

namespace framelock {

/// What a node's show time is following.
enum class Reference : std::uint8_t {
  kNothing,      ///< It has not locked, or is coasting.
  kTimekeepers,  ///< For a timekeeper, those that locked before it did.
  kHosts,        ///< The median of the timekeepers' host clocks.
  kOwnHost,
};

struct ClockState {
  Reference reference = Reference::kNothing;
  MonoTime followed_at;                ///< When it last had a reference.
  Duration host_offset{};              ///< How far the host clock is ahead of show time.
  std::optional<Duration> host_error;  ///< How far the host clock is ahead of what the probes say.
  Duration correction{};               ///< What is still to be slewed out.
  Duration bound{};                    ///< On the error, however lopsided the paths are.
  Duration doubt{};         ///< What a queue may have hidden as it locked, and nothing has ruled out since.
  std::size_t sources = 0;  ///< Timekeepers on air that it hears.
  bool slow_paths = false;  ///< Some source's paths are all slower than usual, and may hide an offset.
};

class Clock {
 public:
  explicit Clock(Id self) : self_(self) {}

  void set_show(ShowPtr show);

  /// The proven time of an earlier run. While it is fresh it tells a queue from a longer route, as a true
  /// host clock would. It is never a source of time.
  void recall(const Timebase& earlier) { recalled_ = earlier; }
  /// Whether no queue can have misled it: its time has been borne out over paths of their usual speed, or by
  /// a recalled time.
  bool is_proven() const { return is_proven_; }

  /// The peers to probe, and how often.
  std::map<Id, Duration> probing(MonoTime now) const;

  /// Empty unless `peer` may take time from this node.
  std::optional<ClockReport> report(MonoTime now, ShowTime host, const NodeConfig& peer) const;
  /// `session` tells one run of the peer's program from another.
  void hear(const NodeConfig& peer, Session session, Path path, const Exchange& exchange,
            const ClockReport& report);

  /// Locks, steers or lets go. It needs calling about ten times a second on air, and more often to lock soon.
  void update(MonoTime now, ShowTime host);

  /// A schedule is running on this time, so host clocks can no longer overrule it.
  void confirm() { confirmed_ = true; }
  bool is_confirmed() const { return confirmed_; }

  const Timebase& timebase() const { return aired_; }
  const ClockState& state() const { return state_; }

 private:
  struct Source {
    Session session = 0;
    PeerClock clock;
    ClockReport report;
    MonoTime reported;  ///< On the peer's clock.
    MonoTime heard = MonoTime::min();
    MonoTime heard_since;  ///< With no silence as long as a source's life.
    HostRate host_rate;
    HostJump host_jump;
    double usual_offset = 0;  ///< Of its show time, before any jump that is still to be judged.
  };
  struct Survey {
    std::vector<Opinion> timekeepers;  ///< Those on air.
    std::vector<Opinion> others;       ///< Other nodes on air, heeded only by a timekeeper that is starting.
    std::vector<Opinion> hosts;        ///< The timekeepers' host clocks, this node's included.
    std::vector<Opinion> neighbours;   ///< The host clocks of its hub's other routers, until it is confirmed.
    std::vector<Opinion> jumps;        ///< As for `time_missed`.
    Opinion own_host;
    bool time_to_come = false;   ///< A node on air has been heard, but not yet measured well.
    bool hosts_to_come = false;  ///< The same, of any timekeeper.
    bool hears_another_hub = false;
    bool slow_paths = false;
    std::optional<double> least_leeway;  ///< The lasting one, of any node on air that is heeded.
  };
  struct Target {
    Opinion time;
    Reference reference = Reference::kNothing;
    bool leading = false;  ///< This node is the senior timekeeper, so the whole show follows it.
  };

  const NodeConfig& self() const { return show_->nodes.at(self_); }
  bool is_settled() const { return timebase_.locked && confirmed_; }
  double offset_of(MonoTime now, const Source& source, ShowTime said, double skew) const;
  bool presume_recalled_time(MonoTime now);
  bool blame_queues(MonoTime now);
  std::optional<Opinion> opinion(MonoTime now, Id peer, const OnAir& said) const;
  Survey survey(MonoTime now, ShowTime host) const;
  void make_up(MonoTime now, ShowTime host, double missed);
  void note_offsets(MonoTime now);
  std::vector<Opinion> follow_host_jumps(MonoTime now, const Opinion& own_host);
  void set_time(MonoTime now, ShowTime host);
  void air_time(MonoTime now);
  std::optional<bool> do_most_hosts_agree(const Survey& survey, const Opinion& time) const;
  std::optional<Opinion> better_guess(const Survey& survey) const;
  bool waits_to_be_heard(MonoTime now, const Survey& survey, const Opinion& guess) const;
  std::optional<Target> first_target(MonoTime now, const Survey& survey) const;
  std::optional<Target> next_target(const Survey& survey) const;
  std::optional<Target> heed_own_host(MonoTime now, const Survey& survey, std::optional<Target> probed);
  void lock(MonoTime now, const Target& target);
  void let_go(MonoTime now);
  void steer(MonoTime now, const Target& target);
  void bend(MonoTime now, double skew);

  Id self_;
  ShowPtr show_;
  std::vector<Id> other_timekeepers_;
  std::vector<Id> first_sources_;  ///< Those, and whoever else may give it its first time.
  std::map<Id, Source> sources_;

  Timebase
      timebase_;  ///< The best that it knows, which it tells others. It jumps by what its crystal has missed.
  Timebase aired_;  ///< The same, but it slews instead.
  MonoTime made_up_at_ = MonoTime::min();
  std::optional<Timebase> recalled_;
  bool is_proven_ = false;
  bool is_queue_blamed_ = false;  ///< For why the probes did not bear out its presumed time.
  ClockState state_;
  HostRate host_rate_;
  HostJump host_jump_;
  Duration host_lost_{};  ///< As in ClockReport.
  double steady_skew_ = 0;
  ShowTime locked_since_;
  bool confirmed_ = false;              ///< As in OnAir.
  std::optional<MonoTime> changed_at_;  ///< When it started, locked or let go.
  std::optional<MonoTime> wrong_since_;
};

}  // namespace framelock
