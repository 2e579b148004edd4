#include "io/cpu_quota.h"

#include <fstream>
#include <set>

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// A container may be told its path on the host and yet have its own group at the top, so some do not exist.
std::set<fs::path> own_groups(const fs::path& root) {
  std::set<fs::path> groups;
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string number, controllers, path; std::getline(lines, number, ':') &&
                                              std::getline(lines, controllers, ':') &&
                                              std::getline(lines, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    fs::path group = root / (controllers.empty() ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
    groups.insert(group);
    for (const fs::path& name : fs::path(path).relative_path()) groups.insert(group /= name);
  }
  return groups;
}

/// No limit is "max" in version 2, and -1 in version 1.
std::optional<double> cores_of(const fs::path& group) {
  double quota = 0;
  double period = 0;
  std::ifstream(group / "cpu.max") >> quota >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  return quota > 0 && period > 0 ? std::optional(quota / period) : std::nullopt;
}

Duration throttled_time(const fs::path& group) {
  std::ifstream lines(group / "cpu.stat");
  std::string key;
  for (std::int64_t value = 0; lines >> key >> value;) {
    if (key == "throttled_usec") return value * 1us;
    if (key == "throttled_time") return value * 1ns;
  }
  return {};
}

}  // namespace

std::optional<CpuQuota> read_cpu_quota(const fs::path& root) {
  std::optional<CpuQuota> quota;
  for (const fs::path& group : own_groups(root)) {
    const std::optional<double> cores = cores_of(group);
    if (!cores) continue;
    const CpuQuota above = quota.value_or(CpuQuota{*cores});
    quota = {std::min(above.cores, *cores), above.throttled + throttled_time(group)};
  }
  return quota;
}

}  // namespace framelock
