#include "io/cores.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iterator>

#include "io/descriptor.h"

namespace framelock {
namespace {

/// It is chosen once, so that all the process's threads agree.
std::optional<int> disk_core() {
  static const std::optional<int> core = [] {
    std::ifstream softirqs("/proc/softirqs");
    return choose_disk_core(usable_cores(), softirqs);
  }();
  return core;
}

/// The kernel refuses a set with no room for every processor that the machine could have, and one cpu_set_t
/// holds only 1,024. Linux allows 8,192.
using CoreSet = std::array<cpu_set_t, 64>;

std::vector<int> cores_of(pid_t thread) {
  CoreSet allowed{};
  checked(sched_getaffinity(thread, sizeof allowed, allowed.data()), "finding this machine's cores");
  std::vector<int> cores;
  const auto count = static_cast<std::size_t>(CPU_COUNT_S(sizeof allowed, allowed.data()));
  for (int core = 0; cores.size() < count; ++core) {
    if (CPU_ISSET_S(core, sizeof allowed, allowed.data())) cores.push_back(core);
  }
  return cores;
}

}  // namespace

std::vector<int> usable_cores() { return cores_of(getpid()); }

std::vector<int> own_cores() { return cores_of(gettid()); }

void keep_to_cores(const std::vector<int>& cores, pthread_t thread) {
  CoreSet set{};
  for (const int core : cores) CPU_SET_S(core, sizeof set, set.data());
  pthread_setaffinity_np(thread, sizeof set, set.data());
}

std::optional<int> choose_disk_core(const std::vector<int>& cores, std::istream& softirqs) {
  if (cores.size() < kLeastCoresForDiskCore) return std::nullopt;
  for (std::string word; softirqs >> word && word != "BLOCK:";) {
  }
  std::vector<std::uint64_t> finished{std::istream_iterator<std::uint64_t>(softirqs), {}};
  finished.resize(static_cast<std::size_t>(cores.back()) + 1);
  return std::ranges::max(cores, {}, [&](int core) { return std::pair(finished[core], core); });
}

void keep_off_disk_core(pthread_t thread) {
  if (!disk_core()) return;
  std::vector<int> cores = usable_cores();
  std::erase(cores, disk_core());
  keep_to_cores(cores, thread);
}

void keep_to_disk_core(pthread_t thread) {
  if (const auto core = disk_core()) keep_to_cores({*core}, thread);
}

}  // namespace framelock
