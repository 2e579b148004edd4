// All the links of a plan, for the link emulator and the simulator alike.
#pragma once

#include <map>

#include "impairment/link_model.h"

namespace framelock {

class NetworkModel {
 public:
  explicit NetworkModel(const NetworkPlan& plan);

  /// Adds to the plan's events, while no other thread uses the model.
  void add(const NetworkEvent& event);
  /// Sets the events' zero. No event happens without it. Any thread may call this.
  void start(MonoTime zero) { zero_ = zero; }
  MonoTime zero() const { return zero_; }

  bool isolated(MonoTime now, Id from_node, Id to_node) const;
  /// Null where the plan has none, as inside a site.
  LinkModel* link(const LinkName& name);

 private:
  std::map<LinkName, LinkModel> links_;
  std::vector<NetworkEvent> isolations_;
  std::atomic<MonoTime> zero_{kNever};
};

}  // namespace framelock
