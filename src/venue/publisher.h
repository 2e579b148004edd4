// Takes in the frames of a node's sources, and sends each to whoever asks for it.
#pragma once

#include "venue/intake.h"
#include "venue/subscription_table.h"
#include "venue/twin_streams.h"
#include "venue/venue_worker.h"

namespace framelock {

/// A gateway is little else. A receiver has one for the cascades that it sends on.
class Publisher : public Intake {
 public:
  explicit Publisher(Node& node);

  /// Its part of that worker's thread.
  Actor& sender(int index) { return *workers_.workers.at(index); }

  void deliver(Id flow, FrameNumber frame, Bytes bytes) override;
  void deliver_pieces(Id flow, FrameNumber frame, const Pieces& pieces) override;
  std::shared_ptr<SymbolPool> pool() const override { return workers_.pool; }
  /// It holds the grain, uncopied, for as long as the frame may be asked for.
  void deliver(Id flow, FrameNumber frame, GrainPtr grain);
  SliceSink begin_slices(Id flow, FrameNumber frame, Duration latency, std::size_t bytes) override;
  std::shared_ptr<Pairing> pairing(Id flow, Essence essence) override { return streams_.open(flow, essence); }
  bool is_wanted(Id flow) const override { return plan_.get()->orders.contains(flow); }

  // For the node's control thread.

  void take_show(MonoTime now);
  void take_message(MonoTime now, const Message& message);
  MonoTime follow_plan(MonoTime now);
  void report(MonoTime now, Status& status);
  /// How long a message may wait to be read.
  Duration spare_for_reading() const;

 private:
  /// What has come of one flow.
  struct Seen {
    MonoTime at;
    FrameNumber newest = 0;
    Duration least_latency = Duration::max();  ///< Since the last SourceStatus.
  };

  VenueWorker& worker_for(Id flow, FrameNumber frame);
  void on_twin_news(MonoTime now, const Message& message);
  void plan_for(MonoTime now, FrameNumber first_new);
  bool is_new_by(MonoTime time) const;
  void plan_afresh(MonoTime now);
  void make_plan(MonoTime now, bool afresh);
  void publish_plan(std::map<Id, std::vector<SendOrder>> orders);
  void announce_sources(MonoTime now);
  /// For a source with no signal: whether nobody misses it.
  bool is_idle(MonoTime now, Id source) const;
  double loss_to_routers(MonoTime now);

  Node& node_;
  Latest<VenuePlan> plan_;
  FrameDealer dealer_;
  Mailbox<Signal> signals_;
  WorkerPool<VenueWorker> workers_;
  PathMonitor monitor_{node_, workers_.sent, workers_.limits};
  TwinWatch twin_;
  TwinStreams streams_{node_.show().rate};
  SubscriptionTable subscriptions_{node_, monitor_, twin_};

  std::set<Id> routers_;  ///< Those of every hub that may use its sources.
  SourceStatus announced_;
  Duration least_slack_{};  ///< Of any production that may use its sources.
  std::map<Id, Duration> latencies_;
  std::vector<Id> no_signal_;
  std::vector<Id> sources_;
  boost::unordered_flat_map<Id, Seen> seen_;

  FrameNumber first_new_ = kForever;  ///< The earliest that is wanted, and not yet in the plan.
  MonoTime next_plan_;
  MonoTime next_fresh_plan_;     ///< Until then, a plan changes only what hubs have asked for anew.
  MonoTime next_look_ = kNever;  ///< At whether the plan still holds.
  MonoTime hurried_;  ///< The last plan that could not wait. The next is a quick beat later at the soonest.
  MonoTime next_announcement_;
};

}  // namespace framelock
