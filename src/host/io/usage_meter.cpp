#include "io/usage_meter.h"

#include <sched.h>
#include <unistd.h>

#include <fstream>

#include "io/platform.h"

namespace framelock {

void WireCount::add(const Batch& batch) {
  if (batch.bytes.empty()) return;
  const std::size_t packets = (batch.bytes.size() + batch.packet_bytes - 1) / batch.packet_bytes;
  const std::size_t header_bytes = batch.peer.v6 ? 48 : 28;
  bytes_.store(bytes() + batch.bytes.size() + packets * header_bytes, std::memory_order_relaxed);
}

Usage process_usage() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return {.at = real_platform().now(),
          .cpu_time = std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec)};
}

void report_usage(const Usage& before, const Usage& now, Status& status) {
  const double seconds = to_seconds(now.at - before.at);
  if (seconds <= 0) return;
  status.add("machine_busy_cores", {}, to_seconds(now.cpu_time - before.cpu_time) / seconds);
  const auto add_rates = [&](const char* name, auto counts) {
    for (const auto& [path, bytes] : now.*counts) {
      status.add(name, {{"path", std::to_string(path)}},
                 static_cast<double>(bytes - (before.*counts).at(path)) / seconds);
    }
  };
  add_rates("machine_sent_bytes_per_second", &Usage::sent_bytes);
  add_rates("machine_received_bytes_per_second", &Usage::received_bytes);
}

void report_machine(std::optional<double> quota_cores, Status& status) {
  if (cpu_set_t allowed; sched_getaffinity(getpid(), sizeof allowed, &allowed) == 0) {
    const auto cores = static_cast<double>(CPU_COUNT(&allowed));
    status.add("machine_cores", {}, std::min(cores, quota_cores.value_or(cores)));
  }
  const auto page_bytes = static_cast<double>(sysconf(_SC_PAGESIZE));
  double memory_bytes = page_bytes * static_cast<double>(sysconf(_SC_PHYS_PAGES));
  // A container's limit, in either version of cgroups.
  for (const char* file : {"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}) {
    if (double limit = 0; std::ifstream(file) >> limit) memory_bytes = std::min(memory_bytes, limit);
  }
  status.add("machine_memory_bytes", {}, memory_bytes);
  if (double mapped = 0, resident = 0; std::ifstream("/proc/self/statm") >> mapped >> resident)
    status.add("machine_used_memory_bytes", {}, page_bytes * resident);
}

}  // namespace framelock
