#pragma once

#include "node/node.h"
#include "schedule/lessor.h"
#include "schedule/member.h"

namespace framelock {

/// Joins one production's Lessor to the router's links.
class Leasing {
 public:
  Leasing(Node& node, const schedule::Member& member) : node_(node), member_(member) {}

  Lessor& lessor() { return lessor_; }

  void on_show(const Production& production);
  /// Sends each new tick's leases, and the holds that takes are waiting for.
  void poll(MonoTime now);
  /// For this router's next slot.
  Holders changes_of_holders(MonoTime now);
  /// A take goes into a slot without the promises that it needed.
  void note_slow_cut(MonoTime now);
  void add_status(MonoTime now, Status& status, const Labels& labels) const;

 private:
  /// A receiver in this router's hub.
  struct Recipient {
    std::vector<Id> outputs;
    Duration window{};  ///< The longest of theirs.
  };

  Node& node_;
  const schedule::Member& member_;
  const Production* production_ = nullptr;
  bool may_lease_ = false;
  Lessor lessor_;
  std::map<Id, Recipient> recipients_;
  FrameNumber leased_ = schedule::kNoTick;
  MonoTime next_change_;
  std::uint64_t slow_cuts_ = 0;
  MonoTime alarm_until_ = MonoTime::min();
};

}  // namespace framelock
