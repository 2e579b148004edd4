#include "media/narrowing.h"

namespace framelock {
namespace {

constexpr std::size_t kUsualIntervals = 64;
constexpr Duration kLeastWait = 2500us;
/// A gateway's own bursts cannot make this one. It is jitter, a longer route, or a queue that reports show.
constexpr Duration kTooLongWait = 15ms;

Duration lower_median(std::vector<Duration> times) {
  const auto middle = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, middle);
  return *middle;
}

}  // namespace

void Narrowing::add(const std::vector<PathReport>& paths) {
  std::vector<Duration> waits;
  for (const PathReport& path : paths) {
    if (path.packets == 0 || path.path > kMaxPaths) continue;
    auto& ways = longest_ways_.try_emplace(path.path, kUsualIntervals).first->second;
    ways.push_back(std::clamp<Duration>(path.longest_way, 0ns, kMaxDelay));
    waits.push_back(ways.back() - lower_median({ways.begin(), ways.end()}));
  }
  const Duration wait = waits.empty() ? 0ns : lower_median(std::move(waits));
  intervals_ = wait > kLeastWait && wait < kTooLongWait ? intervals_ + 1 : 0;
}

}  // namespace framelock
