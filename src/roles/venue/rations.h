// Holds a sender's orders to the room on its paths. It makes each flow's claim, walks the ladder, and cuts
// the orders down to what was granted.
#pragma once

#include <set>

#include "venue/congestion_detector.h"
#include "venue/flow_rates.h"
#include "venue/path_room.h"
#include "venue/send_order.h"
#include "venue/shed_flows.h"
#include "venue/twins/twin_watch.h"

namespace framelock {

class Rations {
 public:
  Rations(Node& node, const TwinWatch& twin, const FlowRates& rates)
      : node_(node), twin_(twin), rates_(rates) {
    shares_.fill(1);
  }

  /// Takes in what one hub's paths show. A longer queue than `in_hand` makes its frames late.
  void follow(MonoTime now, Id hub, const CongestionDetector::Loads& loads, const Congestion& congestion,
              Duration in_hand, Duration round_trip);
  /// What the hub wants and has been refused already, such as for want of cores. It holds until the next
  /// call.
  void refuse(Id hub, std::vector<Subscription> subscriptions) {
    hubs_[hub].refused = std::move(subscriptions);
  }
  /// `orders` are those of all hubs, as they would be with no limit.
  void apply(MonoTime now, std::vector<SendOrder>& orders);
  /// Leaves a resend the paths that its flow was granted, which may be none.
  void apply_to_resend(SendOrder& order) const;

  /// What each path would carry with no limit, in Mbit/s. It is known only while some path has one, or is
  /// short.
  const ByPath& wished() const { return wished_; }
  /// Its part of each stated capacity. Twins share by their wishes, and one that is alone has it all.
  const ByPath& shares() const { return shares_; }
  /// Whether it will decide the same for the same orders later.
  bool is_steady() const;
  /// Whether some flow goes to the hub on fewer paths or rows than it would.
  bool is_rationing(Id hub) const;
  /// Whether the hub has no path that could take all that is wanted.
  bool is_tight(Id hub) const;
  /// The paths to the hub that have been proved short, and are held to what they deliver.
  Paths measured(Id hub) const;
  /// All that the hub is not being sent, for whatever reason.
  const ShedFlows& shed(Id hub) const;
  /// Empty if no path is too short for what the hub wants.
  std::string trouble(Id hub) const;

 private:
  struct Hub {
    std::array<PathRoom, kMaxPaths + 1> rooms;
    std::array<MonoTime, kMaxPaths + 1> last_queue{};  ///< By path.
    bool has_short_path = false;
    std::vector<Subscription> refused;
    ShedFlows shed;

    /// As of the last walk.
    struct Outcome {
      ByPath wished{};
      ByPath used{};
      double bare_mbps = 0;         ///< Of all that is on air.
      Paths roomy;                  ///< With room to cover for a twin.
      Paths ample;                  ///< With room for as much as any path is wished.
      std::map<Id, Paths> granted;  ///< By flow, where that is less than it would take.
      Duration longest_delay{};
      bool lacks_spare = false;  ///< Something on air has no spare protection, for want of room.
    } last;
  };
  /// One flow to one hub. A frame's copy serves all its orders.
  struct Demand {
    PathClaim claim;
    Id flow{};
    std::uint32_t data_rows = 0;
  };

  void leave_out_backups(SendOrder& order) const;
  bool has_limits() const;
  std::vector<Demand> demands_of(const std::vector<SendOrder>& orders, FrameNumber present) const;
  void note_wishes(const std::vector<Demand>& demands);
  void share_with_twin(MonoTime now);
  /// Its part of what is stated toward a hub, or with Id{} of its own line.
  double stated(Id hub, Path path) const;
  Rooms find_rooms();
  bool cut_down(SendOrder& order, const Demand* demand, const PathGrant* grant);

  Node& node_;
  const TwinWatch& twin_;
  const FlowRates& rates_;
  std::map<Id, Hub> hubs_;
  ByPath wished_{};
  ByPath shares_{};
};

}  // namespace framelock
