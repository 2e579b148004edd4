#pragma once

#include <set>

#include "media/admission.h"
#include "venue/backlog_gate.h"
#include "venue/carried_starts.h"
#include "venue/congestion_controller.h"
#include "venue/parity_room.h"
#include "venue/risk_cache.h"
#include "venue/send_order.h"
#include "venue/twin_watch.h"
#include "venue/watched_links.h"

namespace framelock {

/// Keeps what each router and desk wants of a venue, and turns as much as the paths and the machines
/// can carry into orders.
class SubscriptionTable {
 public:
  SubscriptionTable(Node& node, const PathMonitor& monitor, const TwinWatch& twin)
      : node_(node), monitor_(monitor), twin_(twin) {}

  /// Empty if nothing has changed. Otherwise the first frame that is to be treated differently, or kForever.
  std::optional<FrameNumber> take(MonoTime now, Id subscriber, Subscriptions subscriptions);
  /// The thread has woken this much after its time.
  void wake_late(MonoTime now, Duration late);
  /// How this node's own workers are coping, and how many frames they have been too late for.
  void note_load(MonoTime now, std::vector<WorkerLoad> workers, std::uint64_t frames_too_late);

  /// Forgets askers that have fallen silent. A router that has stopped is passed over sooner, since its
  /// frames would load its neighbours just when they have its work to do.
  /// Unless it is `afresh`, a hub whose requests are the same keeps its orders.
  std::map<Id, std::vector<SendOrder>> orders(MonoTime now, bool afresh);
  /// The way to resend part of a frame, if the subscriber still wants it and there is room.
  std::optional<SendOrder> resend_order(MonoTime now, Id subscriber, const Nack& nack);

  /// Whether the last orders rest on links whose health must be followed at each beat.
  bool watches_closely() const { return !watched_.empty(); }
  /// Whether they were made with no trouble anywhere, and those links are still as they were.
  bool are_orders_current(MonoTime now) const { return is_calm_ && !watched_.have_changed(now); }
  /// As (hub, flow): those that a hub wants, and of which recent frames have not been sent to it.
  std::vector<std::pair<Id, Id>> shed() const;
  /// Those of them that are wanted on air.
  std::vector<std::pair<Id, Id>> off_air() const;
  void report(Status& status) const;

 private:
  struct Subscribed {
    Subscriptions subscriptions;
    MonoTime heard;
    Id site{};
  };
  struct Request {
    const NodeConfig* subscriber;
    Subscription subscription;
  };
  /// Who in one hub wants one flow.
  struct Audience {
    std::set<Id> nodes;
    bool is_carried = false;
  };
  struct Hub {
    CongestionDetector detector;
    CongestionController controller;
    BacklogGate backlogs;
    CarriedStarts starts;
    bool had_time = false;  ///< When those were last set.
    double loss = 0;
    ParityRoom room;                       ///< While it is Lean.
    MonoTime last_full;                    ///< When its paths or ports were last full, or it was Lean.
    std::optional<int> lanes_up;           ///< Empty while it asks for nothing.
    std::map<Id, FrameNumber> shed_until;  ///< By flow: the first frame that may be sent again.
    /// The same for idle flows alone. A camera whose backlog is refused may well have room on preview.
    std::map<Id, FrameNumber> resumes_at;
    std::set<Id> off_air;     ///< Flows that are shed, though it wants them on air.
    bool has_limits = false;  ///< Some of its requests meet a machine's limit.

    bool has_new_requests = true;
    std::vector<SendOrder> orders;
    std::vector<FlowClaim> claims;  ///< Of those: one for each flow.
  };

  bool has_stopped(MonoTime now, const NodeConfig& subscriber, const Subscribed& subscribed);
  bool is_stood_in_for(MonoTime now, Id router, Id production) const;
  std::vector<FlowClaim> claims() const;
  void plan_hub(MonoTime now, Id site, std::vector<Request> requests);
  void admit(MonoTime now, Id site, std::vector<Request>& requests);
  Rank rank_of(const Request& request) const;
  bool is_beyond_limits(MonoTime now, const Request& request, Rank rank) const;
  std::vector<Request> take_out_excess(MonoTime now, Hub& hub, FrameNumber present,
                                       std::vector<Request>& requests);
  static void hold_back(Hub& hub, const std::vector<Request>& excess, FrameNumber present,
                        FrameNumber oldest_due);
  void start_in_turn(Hub& hub, std::vector<Request>& requests, FrameNumber present,
                     FrameNumber oldest_due) const;
  std::set<Id> backlogs_in(const std::vector<Request>& requests) const;
  static void admit_backlogs(Hub& hub, const std::set<Id>& wanted, std::vector<Request>& requests);
  int lanes_up(MonoTime now, Id site) const;
  Route route_for(MonoTime now, const NodeConfig& subscriber, const Subscription& subscription,
                  const std::vector<Id>& peers);
  bool must_cover_two_paths(MonoTime now, Id site, const Route& route, Duration time_left) const;
  std::vector<Id> subscribers_of(const NodeConfig& subscriber, const Subscription& subscription) const;
  std::vector<Id> holders_for(MonoTime now, const Request& request, const Audience& audience);
  SendOrder order_for(MonoTime now, const Request& request, const Audience& audience);

  Node& node_;
  const PathMonitor& monitor_;
  const TwinWatch& twin_;
  std::map<Id, Subscribed> subscribers_;
  std::map<Id, Hub> hubs_;
  RiskCache risks_;
  Admission admission_;
  std::uint64_t frames_too_late_ = 0;
  Duration air_lost_{};
  WatchedLinks watched_{node_};
  bool is_calm_ = false;
};

}  // namespace framelock
