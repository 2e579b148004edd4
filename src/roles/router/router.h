// Holds productions' schedules, and makes their outputs from the cameras that those name.
#pragma once

#include "access/token_sync.h"
#include "media/path_monitor.h"
#include "media/subscriber.h"
#include "router/delay_adviser.h"
#include "router/frames_in_hand.h"
#include "router/lan_watch.h"
#include "router/neighbours.h"
#include "router/output_workers.h"
#include "router/productions.h"
#include "router/push_orders.h"
#include "router/replica_counts.h"
#include "router/router_load.h"
#include "router/router_worker.h"
#include "router/sources_on_air.h"
#include "router/strain.h"
#include "router/twin_fence.h"

namespace framelock {

class Router final : public Node, private CameraOutlook {
 public:
  Router(NodeSetup setup, schedule::Store& store);

  Actor& worker(int index) override { return *workers_.workers.at(index); }
  TokenSync& tokens() { return tokens_; }
  Productions& productions() { return productions_; }
  /// Notes on its disk that it has stopped in good order. Its threads must have ended.
  void close() { productions_.close(); }
  /// Is given what desks ask about operators' pages. Set it before the node runs.
  std::function<void(const Message&)> on_pages = [](const Message& /*message*/) {};

  // Any thread may call these.

  void set_stills(Stills stills, MonoTime now = {});
  std::shared_ptr<const Stills> stills() const override { return shared_.stills.get(); }
  std::set<Id> sources_on_air() const { return framelock::sources_on_air(*shared_.ticks.get()); }

 private:
  void on_show(MonoTime now) override;
  void on_message(MonoTime now, const Message& message) override;
  MonoTime on_poll(MonoTime now) override;
  void on_status(MonoTime now, Status& status) override;

  bool is_shed(const Production& production, const Flow& flow) const override;
  void warn_of(MonoTime now, const Production& production, const Flow& flow,
               Warnings& warnings) const override;
  Run run_in_hand(Id flow, FrameNumber first) const override { return in_hand_.run_from(flow, first); }
  bool is_strained(MonoTime now, bool is_burst) const override { return strain_.is_high(now, is_burst); }

  bool follow_schedule(MonoTime now);
  void survey(MonoTime now);
  std::vector<Route> lay_routes(MonoTime now, const Output& output);
  /// Between surveys, an output whose cuts are the same keeps its needs.
  void make_plan(MonoTime now, bool has_surveyed);
  void ask_venues(MonoTime now);
  void plan_output(MonoTime now, const Output& output, const CutList& cut_list, RouterPlan& plan);
  bool is_fenced(MonoTime now, Id output, const NodeConfig& receiver);
  void on_silent_leg(MonoTime now, const Message& message);
  void plan_carried(MonoTime now, const Production& production, RouterPlan& plan);
  void plan_backlogs(const Production& production, const CutList& cut_list, RouterPlan& plan);
  void add_need(MonoTime now, const Subscription& subscription, Id output, RouterPlan& plan);
  void follow_neighbours(MonoTime now);
  void watch_lan(MonoTime now);
  void take_reports(MonoTime now);
  void advise(MonoTime now, const std::vector<Arrival>& arrivals);

  RouterShared shared_;
  WorkerPool<RouterWorker> workers_;
  OutputWorkers output_workers_;
  Subscriber subscriber_{*this};
  RouterLoad load_{*this, subscriber_};
  ReceiverReporter reporter_{*this, workers_.arrived};
  PathMonitor monitor_{*this, workers_.sent, workers_.limits};
  Neighbours neighbours_{*this};
  LanWatch lan_;
  PushOrders push_orders_{*this, shared_};
  NatBindings bindings_;
  ReplicaCounts log_;
  std::map<Id, Hindsight> hindsights_;  ///< By venue.
  DelayAdviser adviser_;
  FramesInHand in_hand_;
  std::map<Id, FrameNumber> backlog_ends_;  ///< By flow. Earlier frames may have been held at the venue.
  std::map<Id, MonoTime> merges_until_;     ///< The carried cameras that are its task, or lately were.
  Productions productions_;
  TokenSync tokens_{*this};
  std::map<std::pair<Id, Id>, TwinFence> fences_;  ///< By output and first twin.
  Strain strain_;
  bool is_overloaded_ = false;
  Duration hold_{};
  // As of the last survey.
  std::map<Id, std::vector<Route>> routes_;
  /// By flow and delay, which are all that their times rest on.
  std::map<std::pair<Id, Duration>, Need> timed_needs_;
  MonoTime next_survey_;
  MonoTime next_asking_;
  MonoTime next_poll_;
  MonoTime links_current_at_;
};

}  // namespace framelock
