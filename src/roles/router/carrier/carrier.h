#pragma once

#include "node/node.h"
#include "router/carrier/duty.h"
#include "router/carrier/source_reports.h"
#include "router/carrier/voters_lists.h"
#include "router/production/cold_takes.h"

namespace framelock {

/// A router's part in making one production's outputs from its voters' lists. It joins those, and its duty,
/// to the router's links, clock and media.
class Carrier {
 public:
  /// `shows` are the router's recent ones, as in CutSettings.
  Carrier(Node& node, const CameraOutlook& outlook, const std::vector<ShowPtr>& shows, Id production);

  /// As in Production.
  std::uint64_t added() const { return added_; }

  void on_show(MonoTime now, const Show* before);
  /// False if it makes no sense.
  bool on_cuts(MonoTime now, Id voter, CutsMessage message);
  void on_duty_request(MonoTime now, Id from);
  void on_duty(MonoTime now, Id from, DutyWord word) { duty_.hear(now, from, std::move(word)); }
  /// Call it several times a second, even with none.
  void on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes);
  MonoTime poll(MonoTime now);
  void add_status(MonoTime now, Status& status) const;

  /// Null unless it goes by the voters' lists.
  const CutList* cut_list() const { return is_following() ? &lists_.merged() : nullptr; }
  const std::set<Id>& stands_in() const { return duty_.stands_in(); }
  bool names_file(std::uint64_t digest) const { return lists_.names_file(digest); }

 private:
  bool is_following() const;
  FrameNumber leaving(MonoTime now) const;
  std::uint64_t latest_era() const;
  /// Those that have a link up, and run at least that version.
  std::set<Id> receivers_with(MonoTime now, std::uint64_t version) const;
  void send(MonoTime now, Id to, Topic topic, const auto& body);
  void ask_voters(MonoTime now);
  void review_duty(MonoTime now);
  void tell_in_hand(MonoTime now);

  Node& node_;
  const CameraOutlook& outlook_;
  const std::vector<ShowPtr>& shows_;
  Id id_;
  std::uint64_t added_;
  VotersLists lists_;
  Duty duty_;
  SourceReports reports_;

  // From the show file.
  const Production* production_ = nullptr;
  std::set<Id> voters_;  ///< Those that have the seats, or are to.
  bool is_replica_ = false;

  bool has_news_ = false;
  std::map<CommandKey, AwaitedSources> backlogs_;
  std::map<CommandKey, InHand> in_hand_;  ///< As last told.
  MonoTime ask_at_;
  MonoTime review_at_;
  MonoTime disputed_until_ = MonoTime::min();
};

}  // namespace framelock
