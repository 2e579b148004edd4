// A venue's gateway: takes in cameras, and sends each frame to whoever asks for it.
#pragma once

#include "venue/intake.h"
#include "venue/subscription_table.h"
#include "venue/twin_streams.h"
#include "venue/venue_worker.h"

namespace framelock {

class Venue final : public Node, public Intake {
 public:
  explicit Venue(NodeSetup setup);

  Actor& worker(int index) override { return *workers_.workers.at(index); }

  void deliver(Id flow, FrameNumber frame, Bytes bytes) override;
  SliceSink begin_slices(Id flow, FrameNumber frame, Duration latency, std::size_t bytes) override;
  std::shared_ptr<Pairing> pairing(Id flow, Essence essence) override { return streams_.open(flow, essence); }
  bool is_wanted(Id flow) const override { return plan_.get()->orders.contains(flow); }
  Duration longest_holdoff() const override;

 private:
  void on_show(MonoTime now) override;
  void on_message(MonoTime now, const Message& message) override;
  MonoTime on_poll(MonoTime now) override;
  void on_status(MonoTime now, Status& status) override;

  void on_twin_news(MonoTime now, const Message& message);
  void plan_for(MonoTime now, FrameNumber first_new);
  bool is_new_by(MonoTime time) const;
  void publish_plan(std::map<Id, std::vector<SendOrder>> orders);
  void announce_sources(MonoTime now);
  double loss_to_routers(MonoTime now);

  Latest<VenuePlan> plan_;
  Mailbox<Signal> signals_;
  WorkerPool<VenueWorker> workers_;
  PathMonitor monitor_{*this, workers_.sent};
  TwinWatch twin_;
  TwinStreams streams_{show().rate};
  SubscriptionTable subscriptions_{*this, monitor_, twin_};

  std::set<Id> routers_;  ///< Those of every hub that may use this venue.
  SourceStatus announced_;
  Duration least_slack_{};  ///< Of any production that may use this venue.
  std::map<Id, Duration> latencies_;
  std::vector<Id> no_signal_;
  std::map<Id, MonoTime> last_signal_;
  std::map<Id, FrameNumber> newest_frames_;
  std::map<Id, Duration> least_latency_;  ///< Since the last SourceStatus.
  FrameNumber first_new_ = kForever;      ///< The earliest that is wanted, and not yet in the plan.
  MonoTime next_plan_;
  MonoTime hurried_;  ///< The last plan that could not wait. The next is a quick beat later at the soonest.
  MonoTime next_announcement_;
};

}  // namespace framelock
