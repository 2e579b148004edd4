#pragma once

#include <set>

#include "schedule/machine.h"
#include "schedule/store.h"
#include "show/show.h"

namespace framelock {

/// An output's lock and its bookings from frame `from` on, in words. Empty if it has neither.
std::string lost_with(const OutputState& output, FrameNumber from);

/// Finds the acknowledged work that a router's show file would cost a production, if the router joined with
/// it. The state machine reads no show file, so it cannot.
class Losses {
 public:
  Losses(schedule::Store& store, Id production, int place);

  /// These two count the bookings from frame `from` on. Each gives whole sentences, or nothing.
  std::string at_cold_start(const Show& show, const ScheduleState& state, FrameNumber from) const;
  /// Of the outputs that another member has dropped, so that this one's word would end them. And of
  /// breakaways, which this one alone would air on the wrong level.
  std::string at_rejoin(const Show& show, const ScheduleState& state, FrameNumber from) const;

  /// The router runs this state on this file. A booking outlasts the order that lets its source go, and must
  /// not hold up every later start.
  void accept(const Show& show, const ScheduleState& state, FrameNumber from);

 private:
  struct SpoiltBooking {
    Id output{};
    FrameNumber frame = 0;
    Id source{};
  };

  std::vector<std::string> of_outputs(const Show& show, const ScheduleState& state, FrameNumber from,
                                      int dropped_by_others) const;
  std::vector<SpoiltBooking> spoilt_bookings(const Show& show, const ScheduleState& state,
                                             FrameNumber from) const;

  schedule::Store& store_;
  Id production_;
  int place_;
  std::set<Id> accepted_;  ///< The sources of the bookings that were spoilt when it last ran. It is on disk.
};

}  // namespace framelock
