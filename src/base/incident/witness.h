#pragma once

#include <set>
#include <tuple>

#include "incident/fact.h"
#include "incident/loss_watch.h"
#include "node/status.h"
#include "time/timebase.h"

namespace framelock {

/// Turns one node's status, a second after a second, into facts. Besides its alarms, it counts repeats, and
/// notices quick restarts, and paths and a disk that work badly.
class Witness {
 public:
  /// `follows_crash`: the node's last process did not stop in an orderly way.
  Witness(Id self, std::uint64_t run, bool follows_crash)
      : next_id_{self, run}, follows_crash_(follows_crash) {}

  /// Returns the facts that are new or have changed. `time` need not be locked: facts are dated afresh once
  /// it is.
  std::vector<Fact> follow(MonoTime now, const Timebase& time, const Show& show, const Status& status);

 private:
  using Key = std::tuple<std::string, std::string, std::string>;  ///< Kind, subject and `about`.

  struct Open {
    Fact fact;
    MonoTime start;
    MonoTime end;
    MonoTime expires;  ///< It is over at the first status from then on that lacks it.
    bool has_changed = true;
    bool is_muted = false;                   ///< It concerns nothing that is live, so it is not told.
    MonoTime counts_from = MonoTime::min();  ///< It is left out unless it lasts until then.
  };
  struct PathTrend {
    LossWatch probes_in;
    LossWatch media_out;
    MonoTime quick_at;
  };

  /// What a router's outage puts at risk changes with the seats, so it goes on as a new fact. Returns the
  /// old.
  std::vector<Fact> follow_seats(const Timebase& time, const Show& show);
  /// Ends what it had said of others when it was stopped. Returns those facts.
  std::vector<Fact> wake(const Timebase& time);
  Open& see(const Show& show, const Alarm& alarm, Duration held = {});
  void time_first_pictures(const Show& show, const Status& status);
  void count_repeats(const Show& show, const Status& status);
  void notice_restarts(const Show& show, const Status& status);
  void judge_paths(const Show& show, const Status& status);
  void judge_disk(const Show& show, const Status& status);
  std::vector<Fact> take_changes(const Timebase& time);

  FactId next_id_;
  bool follows_crash_;
  std::optional<MonoTime> started_;
  MonoTime now_;
  MonoTime before_;  ///< When the last status was taken.
  MonoTime woke_ = MonoTime::min();
  std::map<Key, Open> open_;
  std::vector<Open> misdated_;  ///< Ended before the clock locked.
  std::uint32_t lock_ = 0;
  std::set<Id> starting_;  ///< The outputs whose frames this run has yet to count.
  std::map<Labels, double> frames_;
  std::map<Labels, PathTrend> paths_;
  double syncs_ = 0;
};

}  // namespace framelock
