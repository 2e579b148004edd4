#include "io/machine_watch.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <future>

#include "io/interfaces.h"
#include "io/priority.h"
#include "show/address_kind.h"
#include "show/lines.h"

namespace framelock {
namespace {

constexpr int kLooksThatThrottlingStands = 10;

/// The other path whose interface this one leaves by, on its way to some site. `homes` has each path's.
std::optional<Path> carrier_taken(const Show& show, const NodeConfig& node, Path path,
                                  const std::vector<std::string>& homes) {
  std::map<unsigned, Path> others;
  for (Path other = 1; other <= last_path(node); ++other) {
    if (const unsigned index = if_nametoindex(homes[other].c_str());
        index != 0 && homes[other] != homes[path])
      others.emplace(index, other);
  }
  if (others.empty()) return std::nullopt;
  std::map<Id, Address> sites;
  for (const auto& [id, peer] : show.nodes) {
    const bool is_linked = peer.site != node.site && !(show.is_at_venue(id) && show.is_at_venue(node.id));
    if (is_linked && path <= paths_between(node, peer) && !peer.dials_out(path))
      sites.emplace(peer.site, peer.paths[path].address);
  }
  for (const auto& [site, address] : sites) {
    if (const Path* other = lookup(others, routed_interface(address, node.paths[path].bind))) return *other;
  }
  return std::nullopt;
}

}  // namespace

void report_networks(const Show& show, const NodeConfig& node, Status& status) {
  const auto is_anywhere = [](const Endpoint& end) { return is_wildcard(end.bind) || is_loopback(end.bind); };
  if (std::ranges::all_of(node.paths, is_anywhere)) return;
  const std::vector<Interface> interfaces = list_interfaces();
  std::vector<std::string> homes;
  std::string missing;
  for (const Endpoint& end : node.paths) {
    const std::string home = interface_with(end.bind, interfaces);
    if (home.empty() && !is_anywhere(end) && !is_stand_in(end.bind)) missing = end.bind.ip_string();
    homes.push_back(end.interface.empty() ? home : end.interface);
  }
  if (!missing.empty()) {
    status.alarm("address_missing", node.name,
                 fmt::format("This machine does not have the address {}, so {} cannot use it. If it is a "
                             "NAT's or a cloud's outside address, give the machine's own as `bind`.",
                             missing, node.name));
  }
  for (Path path = 1; path <= last_path(node); ++path) {
    if (homes[path].empty() || !node.paths[path].interface.empty()) continue;
    const std::optional<Path> other = carrier_taken(show, node, path, homes);
    if (!other) continue;
    return status.alarm(
        "shared_carrier", node.name,
        fmt::format("Path {} has an address of {}, but is routed out by {}, which is path {}'s. "
                    "They would fail together. Give each path its `interface`.",
                    path, homes[path], homes[*other], *other));
  }
}

void ThrottleWatch::report(const std::string& node, const std::optional<CpuQuota>& quota, Status& status) {
  const std::optional<CpuQuota> before = std::exchange(last_, quota);
  if (!quota) return;
  if (!before)
    spdlog::warn("It has a CPU quota of {:g} cores, and is throttled whenever that is used up.",
                 quota->cores);
  if (before && quota->throttled > before->throttled) looks_to_stand_ = kLooksThatThrottlingStands;
  status.add("cpu_quota_cores", {}, quota->cores);
  status.add("cpu_throttled_seconds_total", {}, to_seconds(quota->throttled));
  if (looks_to_stand_ == 0) return;
  --looks_to_stand_;
  status.alarm(
      "cpu_throttled", node,
      fmt::format("{} is being throttled: the kernel stops it whenever its CPU quota of {:g} cores is "
                  "used up.",
                  node, quota->cores));
}

MachineWatch::MachineWatch(NodeConfig node, std::function<void(Usage&)> add_bytes)
    : node_(std::move(node)),
      is_real_time_(std::async(std::launch::async, [] { return set_urgency(Urgency::kPlayout); }).get()),
      add_bytes_(std::move(add_bytes)) {
  if (!is_real_time_) {
    spdlog::warn(
        "It has no right to real-time priority, so other programs may make its frames late. Give it "
        "CAP_SYS_NICE, or an `rtprio` limit of 3.");
  }
  thread_.post([this] { look(); });
  thread_.every(1s, [this] { look(); });
  thread_.start();
}

void MachineWatch::look() {
  Status status;
  status.add("real_time_priority", {}, is_real_time_ ? 1 : 0);
  const std::optional<CpuQuota> quota = read_cpu_quota();
  throttle_.report(node_.name, quota, status);
  report_machine(quota ? std::optional(quota->cores) : std::nullopt, status);
  Usage usage = process_usage();
  add_bytes_(usage);
  if (usage_) report_usage(*usage_, usage, status);
  usage_ = std::move(usage);
  try {
    if (const ShowPtr show = *show_.get()) report_networks(*show, node_, status);
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
  }
  found_.publish(std::move(status));
}

void MachineWatch::report(const ShowPtr& show, Status& status) {
  show_.publish(show);
  const auto found = found_.get();
  status.metrics.insert(status.metrics.end(), found->metrics.begin(), found->metrics.end());
  status.alarms.insert(status.alarms.end(), found->alarms.begin(), found->alarms.end());
}

}  // namespace framelock
