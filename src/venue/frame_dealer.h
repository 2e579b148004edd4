// Which of a gateway's workers keeps and sends each frame (journal/dealing-frames-evenly.md).
#pragma once

#include <map>
#include <mutex>

#include "node/channel.h"
#include "show/worker_placement.h"
#include "venue/send_order.h"

namespace framelock {

/// All cameras' frames come at once, and the last leaves when the busiest worker has done. So the sources
/// that hubs have ordered are shared out by their rates, and the shares move on by one worker at each frame.
class Deal {
 public:
  Deal(const VenuePlan& plan, int workers);

  int worker_for(Id flow, FrameNumber frame) const;

 private:
  ShowPtr show_;
  int workers_;
  WorkerPlacement shares_;
};

/// A **round** is as many frames as there are workers. It is dealt when it is first asked for, and stays so,
/// since a frame's slices and resends must find the worker that has it. Any thread may call.
class FrameDealer {
 public:
  FrameDealer(const Latest<VenuePlan>& plan, int workers) : plan_(plan), workers_(workers) {}

  std::shared_ptr<const Deal> deal_of(FrameNumber frame);
  /// Forgets the rounds that have none of these frames.
  void keep_only(FrameNumber first, FrameNumber last);

 private:
  const Latest<VenuePlan>& plan_;
  const int workers_;
  std::mutex mutex_;
  std::map<FrameNumber, std::shared_ptr<const Deal>> rounds_;
};

}  // namespace framelock
