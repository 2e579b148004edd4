// All the links of a plan, for the link emulator and the simulator alike.
#pragma once

#include <map>

#include "impairment/link_model.h"

namespace framelock {

/// Where a packet comes from, or goes to.
struct Place {
  Id site{};
  Id node{};
};

class NetworkModel {
 public:
  explicit NetworkModel(const NetworkPlan& plan);

  /// Adds to the plan's events, while no other thread uses the model.
  void add(const NetworkEvent& event);
  /// Sets the events' zero. No event happens without it. Any thread may call this.
  void start(MonoTime zero) { zero_ = zero; }
  MonoTime zero() const { return zero_; }

  /// The fate of a UDP payload that is sent at `now`. Where the plan has no link, as inside a site, it
  /// arrives at once unless a node is isolated.
  Fate carry(MonoTime now, Place from, Place to, Path path, std::size_t payload_bytes);

  /// The two halves of `carry`, for a caller with many packets on one link. A link may be null.
  bool isolated(MonoTime now, Id from_node, Id to_node) const;
  LinkModel* link(const LinkName& name);

 private:
  std::map<LinkName, LinkModel> links_;
  std::vector<NetworkEvent> isolations_;
  std::atomic<MonoTime> zero_{kNever};
};

}  // namespace framelock
