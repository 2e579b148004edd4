// Sends outputs' pictures within what their receivers allow. Whatever is sent, and for whatever reason, waits
// its turn here, oldest frame first. A frame that can no longer arrive in time is shed whole.
#pragma once

#include "media/allowance.h"
#include "media/sender.h"

namespace framelock {

class RationedSender {
 public:
  explicit RationedSender(WorkerKit& kit) : kit_(kit), sender_(kit) {}

  void allow(MonoTime now, Id receiver, const Allowance& allowance);

  bool is_rationed(Id flow) const {
    const auto* rations = lookup(rations_, flow);
    return rations != nullptr && !rations->empty();
  }

  // As in Sender.

  void add(Transmission transmission);
  std::span<const Sender::Step> step(MonoTime now);
  MonoTime wake(MonoTime now) const {
    return next_turn_ <= now ? now : std::min(next_turn_, sender_.wake(now));
  }
  /// It is also true while the frame may be in the receiver's queue, and for good once it has been shed.
  bool is_sending(MonoTime now, Id flow, FrameNumber frame, Id receiver) const;

 private:
  /// One flow to one receiver.
  struct Ration {
    Allowance allowance;
    MonoTime given;
    MonoTime lapses;
    double debt = 0;               ///< The frames that have been sent ahead of the pace, as of `reckoned`.
    int idle_sheds = 0;            ///< Frames shed with no debt, since one was last sent.
    std::uint32_t turns_shed = 0;  ///< The allowance's count, when a frame was last shed.
    MonoTime reckoned;
    MonoTime behind_until;
    MonoTime sent_until;
    std::map<FrameNumber, Transmission> waiting;
    std::map<FrameNumber, MonoTime> settled;  ///< When a receiver can know what it lacks of a frame.
  };

  void reckon(MonoTime now, Ration& ration) const;
  /// Sends or sheds what it can, and returns when to look again.
  MonoTime serve(MonoTime now, Ration& ration);

  WorkerKit& kit_;
  Sender sender_;
  std::map<Id, std::map<Id, Ration>> rations_;  ///< By flow and receiver.
  MonoTime next_turn_ = kNever;
};

}  // namespace framelock
