#pragma once

#include "io/cpu_quota.h"
#include "io/service_thread.h"
#include "io/usage_meter.h"
#include "node/channel.h"
#include "node/status.h"
#include "show/show.h"

namespace framelock {

/// Raises alarms where this machine's addresses and routes are not what the node's paths need.
void report_networks(const Show& show, const NodeConfig& node, Status& status);

/// Tells of a CPU quota, from one reading a second.
class ThrottleWatch {
 public:
  void report(const std::string& node, const std::optional<CpuQuota>& quota, Status& status);

 private:
  std::optional<CpuQuota> last_;
  int looks_to_stand_ = 0;
};

/// Looks once a second at what a node uses of the machine, and is denied. The kernel may be slow to say, so
/// it has a thread.
class MachineWatch {
 public:
  /// `add_bytes` is called on its thread, and adds those of each path.
  MachineWatch(NodeConfig node, std::function<void(Usage&)> add_bytes);
  ~MachineWatch() { thread_.stop(); }

  /// Gives what the last look found. The next is by `show`.
  void report(const ShowPtr& show, Status& status);

 private:
  void look();

  NodeConfig node_;
  bool is_real_time_ = false;
  ThrottleWatch throttle_;
  std::function<void(Usage&)> add_bytes_;
  std::optional<Usage> usage_;  ///< At the last look.
  Latest<ShowPtr> show_;
  Latest<Status> found_;
  ServiceThread thread_;
};

}  // namespace framelock
