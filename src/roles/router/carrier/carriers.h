// The carrying side of a router: one Carrier for each production whose outputs it may make by others' votes.
#pragma once

#include "router/carrier/carrier.h"

namespace framelock {

class Carriers {
 public:
  Carriers(Node& node, const CameraOutlook& outlook) : node_(node), outlook_(outlook) {}

  void on_show(MonoTime now);
  /// Empty unless it is Topic::kCuts, kDutyRequest or kDuty. Otherwise whether it made sense.
  std::optional<bool> on_message(MonoTime now, const Message& message);
  void on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes);
  MonoTime poll(MonoTime now);
  void add_status(MonoTime now, Status& status) const;

  /// By production.
  const std::map<Id, Carrier>& all() const { return carriers_; }

 private:
  bool takes_part(const Production& production) const;
  void forget_shows(MonoTime now);

  Node& node_;
  const CameraOutlook& outlook_;
  std::vector<ShowPtr> shows_;  ///< The node's, and before it those that a schedule may still name.
  MonoTime forget_at_ = kNever;
  std::map<Id, Carrier> carriers_;
};

}  // namespace framelock
