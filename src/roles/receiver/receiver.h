// Merges each output's two replicas, and hands on exactly one frame a period.
#pragma once

#include <deque>

#include "media/receiver_report.h"
#include "receiver/air_record.h"
#include "receiver/receiver_worker.h"
#include "receiver/sound_taps.h"

namespace framelock {

class Receiver final : public Node {
 public:
  explicit Receiver(NodeSetup setup);

  /// Call it before the node runs. Without an outlet, frames are merged and counted, and go no further.
  void connect(Outlet& outlet) { shared_.outlet = &outlet; }
  /// By output: what it repeats while it has had no picture, in place of black. Any thread may call it.
  void set_slates(std::map<Id, GrainPtr> slates) { shared_.slates.publish(std::move(slates)); }

  Actor& worker(int index) override { return threads_.at(index); }

 private:
  struct Counts {
    std::array<std::uint64_t, 6> frames{};  ///< By PlayoutResult.
    std::array<std::uint64_t, 6>
        starting_frames{};  ///< Those of them that were expected, before the first picture.
    PlayoutResult last_trouble{};
    bool lacked_room = false;  ///< At that time.
    MonoTime trouble_until;
    int silent_frames = 0;  ///< Left to the twin, in a row.
    std::uint64_t unfit_frames = 0;
    std::string unfit;
    MonoTime unfit_until;
    std::string lacking_channels;
    MonoTime lacking_until;
  };

  void on_show(MonoTime now) override;
  void on_message(MonoTime now, const Message& message) override;
  MonoTime on_poll(MonoTime now) override;
  void on_status(MonoTime now, Status& status) override;
  void keep_calling(MonoTime now);
  void count_handed(MonoTime now);
  void report_air(MonoTime now, const Message& request);
  void watch_leg(MonoTime now, const PlayoutOutcome& handed, Counts& counts);
  void publish_plan();
  MonoTime tell_placement(MonoTime now);
  void report_level(MonoTime now, Id id, const Counts& counts, Status& status) const;

  ReceiverShared shared_;
  WorkerPool<ReceiverWorker> workers_;
  std::deque<CascadeSender::SharedThread> threads_;
  ReceiverReporter reporter_{*this, workers_.arrived};
  std::map<Id, Counts> counts_;  ///< By each output's flows.
  AirRecord air_;
  SoundTaps taps_;
  MonoTime misses_twin_until_;
  MonoTime next_telling_;
};

}  // namespace framelock
