// All the links of a plan, for the link emulator and the simulator alike.
#pragma once

#include <functional>
#include <map>

#include "impairment/passage.h"

namespace framelock {

class NetworkModel {
 public:
  /// Gives the same place for the same key to all the models that are to act as one. Their plans have the
  /// same events, but each needs only the links that it uses.
  using FindShared = std::function<SharedState*(std::uint64_t key)>;

  explicit NetworkModel(const NetworkPlan& plan, FindShared find_shared = {});

  /// Adds to the plan's events, while no other thread uses the model.
  void add(const NetworkEvent& event);
  /// Sets the events' zero. No event happens without it. Any thread may call this.
  void start(MonoTime zero) { zero_ = zero; }
  MonoTime zero() const { return zero_; }

  /// Null where the plan has none, as inside a site.
  LinkModel* link(const LinkName& name);
  /// For what is sent at `now` over `link`, which is null inside a site. Any thread may call this.
  Passage passage(MonoTime now, Id from_node, Id to_node, Path path, LinkModel* link);

 private:
  void add_to_links(const NetworkEvent& event);
  void add_to_ports(const NetworkEvent& event, Id node);
  bool isolated(MonoTime now, Id from_node, Id to_node) const;
  SharedState* shared(std::uint64_t key) const { return find_shared_ ? find_shared_(key) : nullptr; }
  /// For the event that is being added, at the place whose seed is given.
  std::shared_ptr<Bottleneck> make_bottleneck(const NetworkEvent& event, std::uint64_t place) const;

  FindShared find_shared_;
  std::uint64_t events_added_ = 0;
  std::uint64_t seed_;
  Path last_path_ = kLan;
  std::map<std::tuple<Id, Path, Direction>, MachinePort> ports_;  ///< Only those that an event touches.
  std::map<LinkName, LinkModel> links_;
  std::vector<NetworkEvent> isolations_;
  std::atomic<MonoTime> zero_{kNever};
};

}  // namespace framelock
