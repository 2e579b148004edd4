// Sends the outputs that other productions take on to their routers, as a gateway sends its cameras.
#pragma once

#include <atomic>

#include "media/grain.h"
#include "node/node.h"

namespace framelock {

class Publisher;

/// It does nothing, and holds nothing, until a show gives its receiver a cascade.
class CascadeSender {
 public:
  /// A worker's thread, which sends cascades when playout has nothing to do.
  class SharedThread final : public Actor {
   public:
    SharedThread(Actor& playout, const CascadeSender& cascades, int index)
        : playout_(playout), cascades_(cascades), index_(index) {}

    void receive(MonoTime now, const Batch& batch) override { playout_.receive(now, batch); }
    MonoTime poll(MonoTime now) override;
    Duration longest_holdoff() const override { return playout_.longest_holdoff(); }

   private:
    Actor& playout_;
    const CascadeSender& cascades_;
    int index_;
  };

  CascadeSender();
  ~CascadeSender();

  /// Any worker may call it, with each frame that is no repeat. For a repeat the next replicas get nothing,
  /// and so mark one of their own.
  ///
  /// The grain must be the source's own, which is the same at every receiver. A fade depends on what this one
  /// happened to play before, so that is left to the last.
  void offer(const Show& show, Id flow, FrameNumber frame, const GrainPtr& grain) const;

  // For the control thread.

  void on_show(MonoTime now, Node& receiver);
  void on_message(MonoTime now, const Message& message);
  MonoTime poll(MonoTime now);
  /// Its counts are added to those of the same name that `status` has.
  void report(MonoTime now, Status& status);

 private:
  std::unique_ptr<Publisher> publisher_;
  std::atomic<Publisher*> for_workers_ = nullptr;  ///< It stays, once there is one.
  Id self_{};
};

}  // namespace framelock
