// One worker's batches that have had their turn, and wait for credit on a line. They wait unsealed, and apart
// for each path to each site, so that a full line holds up no other. They bear the time of their turn, so the
// far end sees this queue like any other.
#pragma once

#include <deque>

#include "media/send_job.h"

namespace framelock {

class LineQueue {
 public:
  /// What has waited this long after its frame should have left is dropped, though it may have time left.
  static constexpr Duration kLongestWait = 100ms;

  struct Waiting {
    std::shared_ptr<SendJob> job;
    BatchSpan span;
    Lane lane;  ///< To one worker.
    ShowTime stamp;
    Shaper::Request request;
    MonoTime place;  ///< In the queue: as a rule, the time of its turn.
    MonoTime since;  ///< From when it is behind its pace.
    MonoTime expires;
  };

  explicit LineQueue(WorkerKit& kit) : kit_(kit) {}

  /// Takes the credit for a batch, if the whole of it may leave now. Otherwise it keeps the batch. The lane
  /// is one of its group's own.
  bool passes(MonoTime now, const std::shared_ptr<SendJob>& job, const BatchSpan& span, const Lane& lane,
              ShowTime stamp);
  /// Sends about a batch of what there is credit for, and drops what is out of time.
  void serve(MonoTime now, std::vector<SendStep>& steps);
  MonoTime wake() const { return wake_; }
  bool holds(Id flow, FrameNumber frame, Id peer) const;

 private:
  /// One path to one site.
  struct Way {
    /// What is on air, or may be about to be, and then the rest.
    std::array<std::deque<Waiting>, 2> queues;
    const WayLimit* limit = nullptr;  ///< In this turn.
    bool may_send = false;

    bool is_empty() const { return queues[0].empty() && queues[1].empty(); }
    std::deque<Waiting>& first() { return queues[queues[0].empty() ? 1 : 0]; }
  };

  bool is_second_copy(const SymbolGroup& group, const Lane& lane, Id site) const;
  void tell_wait(MonoTime now, const Way& way);
  void drop_expired(MonoTime now, Way& way, std::vector<SendStep>& steps);
  /// Returns the bytes that have left.
  std::size_t send_first(MonoTime now, Way& way, std::vector<SendStep>& steps);
  MonoTime ready_at(Way& way) const;
  MonoTime wake_of(Way& way) const;

  WorkerKit& kit_;
  std::map<std::pair<Id, Path>, Way> ways_;  ///< By site and path.
  MonoTime wake_ = kNever;
};

}  // namespace framelock
