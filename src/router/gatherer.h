// Holds a router's share of each camera's packets, passes them to other routers of the hub that ask, and
// fetches theirs for the frames that this router airs.
#pragma once

#include "media/merger.h"
#include "media/sender.h"

#include "router/air_plan.h"

namespace framelock {

class Gatherer {
 public:
  Gatherer(WorkerKit& kit, RouterShared& shared)
      : kit_(kit), shared_(shared), merger_(kit.pool, kit.opener, kit.counters), sender_(kit), pulls_(kit) {}

  /// `needs` are those of this worker's cameras.
  void follow(std::vector<const Need*> needs);
  void set_time(MonoTime now, const AirPlan& plan);
  void take(MonoTime now, const Show& show, const Packet& packet);
  MonoTime poll(MonoTime now, const Show& show);

 private:
  struct Chase {
    bool from_start = false;  ///< It was needed before it arrived, so its timing says how late frames are.
    bool done = false;
    bool has_had_last_pull = false;
    int pulls = 0;
    ShowTime next_pull;
    ShowTime next_resend;
  };

  /// What has lately been passed to one asker. It may ask again before that has arrived.
  struct Relayed {
    std::vector<Rows> rows;
    MonoTime forgotten;
  };

  /// Returns when to look at this frame again.
  ShowTime chase(ShowTime now, const Show& show, const Need& need, FrameNumber frame);
  ShowTime chase_light(ShowTime now, const Show& show, const Need& need, FrameNumber frame, Chase& chase);
  bool is_overtaken(const Need& need, FrameNumber frame);
  void pull(ShowTime now, const Show& show, const Need& need, const Gaps& gaps, Chase& chase);
  void ask_venue(ShowTime now, const Show& show, const Need& need, const Gaps& gaps, Chase& chase);
  void answer_pull(MonoTime now, const NodeConfig& asker, const Packet& packet);

  WorkerKit& kit_;
  RouterShared& shared_;
  Merger merger_;
  Sender sender_;
  Outbox pulls_;
  FrameWindow window_;
  ShowPtr show_;
  ShowPtr earlier_show_;  ///< For the record, of frames whose camera a reload has removed.
  std::vector<const Need*> needs_;
  std::map<std::pair<FrameNumber, Id>, Chase> chases_;
  std::map<std::tuple<FrameNumber, Id, Id>, Relayed> relayed_;  ///< By frame, camera and asker.
  ShowTime next_chase_;
};

}  // namespace framelock
