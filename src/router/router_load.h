// Tells venues how much a router has room for. They do the shedding, since a flow costs all its holders.
#pragma once

#include <set>

#include "media/admission.h"
#include "media/subscriber.h"
#include "router/router_plan.h"

namespace framelock {

class RouterLoad {
 public:
  using CutLists = std::map<Id, CutList>;

  RouterLoad(Node& node, Subscriber& subscriber) : node_(node), subscriber_(subscriber) {}

  /// Ranks the cameras that are wanted on air. Call it before venues are asked for them. While nothing is
  /// shed, a burst of calls is served by one, and a camera that has no rank yet comes first.
  void rank(MonoTime now, const CutLists& cut_lists);
  void note(const SendOutcome& outcome);
  void update(MonoTime now, std::vector<WorkerLoad> workers, const CutLists& cut_lists);

  /// Whether its venue has said that it sheds this flow, though this hub wants it on air.
  bool is_off_air(Id flow) const { return is_listed(&SourceStatus::off_air, flow); }
  /// As in Admission.
  bool is_cornered(MonoTime now) const { return admission_.is_cornered(now); }
  void report(Status& status) const;

 private:
  void count_losses(MonoTime now, const CutLists& cut_lists);
  bool may_not_arrive(MonoTime now, Id source, Duration delay) const;
  int partners(MonoTime now, const CutLists& cut_lists) const;
  std::vector<FlowClaim> claims(MonoTime now, const CutLists& cut_lists) const;
  bool is_listed(std::vector<std::pair<Id, Id>> SourceStatus::*list, Id flow) const;
  bool has_signal(Id flow) const;
  FrameNumber frame_at(MonoTime now) const { return node_.show().rate.frame_at(node_.timebase().show(now)); }

  Node& node_;
  Subscriber& subscriber_;
  Admission admission_;
  std::map<Id, Id> shed_outputs_;  ///< Of those that it makes, each with the camera that it lacks.
  MonoTime next_ranking_ = MonoTime::min();
  std::vector<SendOutcome> losses_;       ///< Since the last update.
  std::map<Id, MonoTime> excused_until_;  ///< By output: its losses have another cause than load.
  MonoTime last_overloaded_ = MonoTime::min();
  Duration air_lost_{};
  Duration round_trip_{};  ///< To the farthest venue that it has on air.
};

}  // namespace framelock
