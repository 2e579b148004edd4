#pragma once

#include "router/as_run_backfill.h"
#include "router/as_run_first_sights.h"
#include "router/as_run_follower.h"
#include "router/as_run_provenance.h"
#include "router/as_run_rows_ahead.h"
#include "router/as_run_unsaved.h"

namespace framelock {

/// A router's as-run log, of all its productions. It is too long to be part of a schedule's state, which is
/// sent whole to a router that rejoins. It lives on disk: memory has only what is on its way there.
class AsRunLog {
 public:
  AsRunLog(Node& node, schedule::Store& store);

  void on_show();
  /// Adds what has happened since the last call. A member that has yet to join calls it too.
  void follow(MonoTime now, const Production& production, const schedule::Ledger& ledger, bool is_joined,
              FrameNumber confirmed);
  /// Takes Topic::kAsRun. False if it makes no sense.
  bool on_message(MonoTime now, const Message& message);
  /// Call it in each turn, after `follow`.
  MonoTime poll(MonoTime now);
  /// The router stops in good order, and follows no more.
  void close();
  void add_status(Status& status) const;

 private:
  void add(const AsRun& row);
  void correct_rows_ahead(MonoTime now, const AsRunFollower::Scene& scene, const AsRunProgress& progress);
  /// These two are as in AsRunDisk, but with the rows that are on their way to it.
  void read(const AsRunQuery& query, std::function<void(AsRunPage)> done);
  void summarize(ShowTime until, std::function<void(HourSummaries)> done);
  /// Goes through the log on disk once, a day at a time, to learn which routers held each production in it,
  /// and whether it has lost any rows.
  void survey(MonoTime now);
  void take_surveyed_day(const HourSummaries& hours);
  void find_sealed_cuts();
  void ask_routers(MonoTime now);
  void expire(MonoTime now);
  /// Any thread may call it.
  void reply(Id asker, const AsRunMessage& message);

  Node& node_;
  AsRunDisk& disk_;
  AsRunInventory inventory_;
  UnsavedRows unsaved_;
  AsRunCoverage coverage_;
  AsRunProvenance provenance_;
  AsRunBackfill backfill_;
  FirstSights first_sights_;
  ShowPtr show_;
  ShowPtr former_show_;
  std::map<Id, AsRunFollower> followers_;  ///< By production.
  std::map<Id, RowsAhead> rows_ahead_;     ///< Of those that have been wound back.
  ShowTime unsurveyed_ = kEndOfTime;       ///< What is before this.
  MonoTime next_survey_ = MonoTime::min();
  MonoTime next_asking_ = MonoTime::min();
  std::optional<MonoTime> next_expiry_;
};

}  // namespace framelock
