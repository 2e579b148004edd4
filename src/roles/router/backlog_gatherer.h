// Puts together the first frames of a cold camera, on which a take is waiting, as soon as the hub has them.
#pragma once

#include <set>

#include "media/merger.h"
#include "router/router_plan.h"

namespace framelock {

/// Unlike FrameRepair, it does not know when a frame should arrive, and it never asks the venue again.
class BacklogGatherer {
 public:
  struct Effects {
    std::vector<Nack> fetches;  ///< For the hub's other routers.
    std::vector<std::pair<Id, const FrameSlot*>> rebuilt;
    std::vector<WholeFrame> whole;  ///< Each is told once.
  };

  /// It gathers the frames that fall to one of so many workers.
  BacklogGatherer(Merger& merger, Rate rate, int worker, int workers)
      : merger_(merger), rate_(rate), worker_(worker), workers_(workers) {}

  void follow(const Show& show, std::vector<Subscription> backlogs);
  Effects poll(ShowTime now);
  ShowTime wake() const { return backlogs_.empty() ? ShowTime::max() : next_look_; }

 private:
  void gather(ShowTime now, const Subscription& backlog, Effects& effects);

  Merger& merger_;
  Rate rate_;
  int worker_;
  int workers_;
  std::vector<Subscription> backlogs_;
  std::map<Id, Id> placed_as_;
  std::set<std::pair<Id, FrameNumber>> told_;
  std::map<std::pair<Id, FrameNumber>, ShowTime> first_seen_;  ///< Of the frames that are not yet whole.
  std::map<Id, ShowTime> next_fetches_;                        ///< By flow.
  Duration look_every_{};
  ShowTime next_look_;
  ShowTime next_blind_fetch_;
};

}  // namespace framelock
