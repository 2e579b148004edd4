// Merges each output's two replicas, and hands on exactly one frame a period.
#pragma once

#include "media/receipts.h"
#include "receiver/receiver_worker.h"

namespace framelock {

class Receiver final : public Node {
 public:
  explicit Receiver(NodeSetup setup);

  /// Call it before the node runs. Without an outlet, frames are merged and counted, and go no further.
  void connect(Outlet& outlet) { shared_.outlet = &outlet; }

  Actor& worker(int index) override { return *crew_.workers.at(index); }

 private:
  struct Tally {
    std::array<std::uint64_t, 5> frames{};  ///< By Handing.
    Handing last_trouble{};
    MonoTime trouble_until;
  };

  void on_show(MonoTime now) override;
  void on_message(MonoTime now, const Message& message) override;
  MonoTime on_poll(MonoTime now) override;
  void on_status(MonoTime now, Status& status) override;

  ReceiverShared shared_;
  Crew<ReceiverWorker> crew_;
  Receipts receipts_{*this, crew_.arrived};
  std::map<Id, Tally> tallies_;  ///< By output.
};

}  // namespace framelock
