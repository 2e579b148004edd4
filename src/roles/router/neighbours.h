// The routers of its hub with which one router shares frames. It probes, fetches from and orders pushes of
// those alone, so the hub's other routers cost it nothing, alive or dead.
#pragma once

#include <set>

#include "node/node.h"
#include "show/placing/holders.h"

namespace framelock {

class Neighbours {
 public:
  /// A router that is no longer a holder may still have frames that are not yet due.
  static constexpr Duration kLinger = kMaxDelay + 1s;

  explicit Neighbours(Node& node) : node_(node) {}

  void on_show(MonoTime now);
  /// The productions in which this router stands in for a replica. Returns whether those are others than
  /// before.
  bool stand_in(MonoTime now, std::set<Id> productions);
  /// Keeps the links open and judges them. Returns whether anything below has changed.
  bool follow_links(MonoTime now);

  /// Where venues may send each group's frames: its carriers that are within reach, and reserves to make
  /// three.
  const RoutersByGroup& holders() const { return holders_; }
  /// Whom to ask for each group's frames: those, the ones out of reach, and those that have lately left.
  const std::shared_ptr<const RoutersByGroup>& asked() const { return asked_; }
  const std::vector<Id>& out_of_reach() const { return out_of_reach_; }
  /// Whether a fault is left to spare: each group has three holders, and each output its other replica.
  bool is_whole() const { return is_whole_; }
  /// Those whose links tell of the LAN. One that is lost counts only while it is missed.
  const std::vector<Id>& witnesses() const { return witnesses_; }

 private:
  struct Group {
    std::vector<Id> carriers;
    std::vector<Id> reserves;
  };
  struct Watch {
    Attention attention = Attention::kSteady;
    bool is_in_reach = false;
  };

  bool is_in_reach(MonoTime now, Id router);
  void choose(MonoTime now);
  void choose_for(MonoTime now, Id id, const Group& group, RoutersByGroup& asked);
  void linger(MonoTime now, RoutersByGroup& asked);

  Node& node_;
  std::map<Id, Group> groups_;
  std::set<Id> stands_in_;
  std::set<Id> partners_;  ///< The other replicas of its outputs.
  std::map<Id, Watch> watched_;
  RoutersByGroup chosen_;                          ///< `asked_`, without those that linger.
  std::map<std::pair<Id, Id>, MonoTime> leavers_;  ///< By group and router: until when it is asked.
  MonoTime next_leaving_ = kNever;

  RoutersByGroup holders_;
  std::shared_ptr<const RoutersByGroup> asked_ = std::make_shared<RoutersByGroup>();
  std::vector<Id> out_of_reach_;
  std::vector<Id> witnesses_;
  bool is_whole_ = true;
};

}  // namespace framelock
