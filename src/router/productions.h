// The schedule's side of a router: one member for each production that it holds.
#pragma once

#include <memory>
#include <stdexcept>

#include "as_run/log.h"
#include "node/camera_use.h"
#include "node/node.h"
#include "router/custodian.h"
#include "router/earlier_routers.h"
#include "router/router_plan.h"
#include "schedule/store.h"

namespace framelock {

class ProductionMember;

/// Only the node's control thread may use it.
class Productions {
 public:
  Productions(Node& node, CameraOutlook& outlook, schedule::Store& store);
  ~Productions();

  // The router passes these on.

  void on_show(MonoTime now);
  /// Takes Topic::kSchedule, kCommand, kWatch, kHolder, kSightings, kInHand, kAsRun and kCameraUse.
  void on_message(MonoTime now, const Message& message);
  /// Call it several times a second, even with none.
  void on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes);
  /// Throws Replaced when the process must exit.
  MonoTime on_poll(MonoTime now);
  void on_status(MonoTime now, Status& status);
  std::string let_go(MonoTime now, const CameraUseQuery& query);
  void close() { as_run_.close(); }

  /// By production, as of the last poll. `outputs` is never null.
  const std::map<Id, CutList>& cut_lists() const { return cut_lists_; }
  /// Whether any of them has changed since the last call. Ask after each poll.
  bool take_changed() { return std::exchange(changed_, false); }

 private:
  bool on_report(MonoTime now, const Message& message);
  bool answer_camera_use(MonoTime now, const Message& message);
  /// If there are none, a router that asks may count on that until the time given.
  CameraUses find_uses(MonoTime now, const NodeConfig& asker, const CameraUseQuery& query, MonoTime until);

  Node& node_;
  CameraOutlook& outlook_;
  schedule::Store& store_;
  AsRunLog as_run_;
  Custodian custodian_;
  EarlierRouters earlier_routers_{node_, store_};
  std::map<Id, std::unique_ptr<ProductionMember>> members_;
  std::map<Id, CutList> cut_lists_;
  bool changed_ = false;
  std::uint64_t bad_messages_ = 0;
};

/// A newer router has taken this one's name.
struct Replaced : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace framelock
