// Takes in cameras' packets, and sees to it that the frames which this router airs become whole.
#pragma once

#include "media/merger.h"
#include "node/host.h"
#include "router/air_plan.h"
#include "time/timebase.h"

namespace framelock {

class Gatherer {
 public:
  Gatherer(Host& host, std::shared_ptr<SymbolPool> pool, Opener& opener, Counters& counters,
           RouterShared& shared)
      : host_(host), counters_(counters), shared_(shared), merger_(std::move(pool), opener, counters) {}

  /// `needs` are those of this worker's cameras.
  void follow(std::vector<Need> needs);
  void set_time(ShowTime now, const AirPlan& plan);
  void take(MonoTime now, const Show& show, const Packet& packet);
  MonoTime poll(MonoTime now, const Timebase& timebase, const AirPlan& plan);

 private:
  /// Returns when to look at this frame again.
  ShowTime chase(ShowTime now, const Show& show, const Need& need, FrameNumber frame);
  void let_go(ShowTime now, const AirPlan& plan);

  Host& host_;
  Counters& counters_;
  RouterShared& shared_;
  Merger merger_;
  FrameWindow window_;
  std::vector<Need> needs_;
  std::map<std::pair<FrameNumber, Id>, ShowTime> next_resend_;
  ShowTime next_chase_;
  FrameNumber swept_ = 0;
};

}  // namespace framelock
