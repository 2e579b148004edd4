#include "clock/jump_vote.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace framelock {

double HostJump::follow(MonoTime now, double offset) {
  // The crystals' jump is found a little later than the host's.
  if (std::abs(offset - usual_) <= kLeastJump || now > usual_at_ + 2 * kJumpJudgedWithin)
    std::tie(usual_, usual_at_) = std::pair(offset, now);
  return offset - usual_;
}

/// Machines that share a hypervisor are paused together, so the hosts' clocks are asked first. If they bear
/// out neither side, the crystals decide. Of equal sides the later is right, since a pause only loses time.
double time_missed(std::vector<Opinion> jumps, bool is_timekeeper, const std::vector<Opinion>& hosts,
                   std::size_t timekeepers) {
  const auto alike = [](const std::vector<Opinion>& opinions, const Opinion& one) {
    return static_cast<std::size_t>(std::ranges::count_if(
        opinions, [&](const Opinion& other) { return agree(one, other, from_seconds(kLeastJump)); }));
  };
  // Show time is what the timekeepers keep, so another node cannot hold out against all of them.
  if (is_timekeeper || alike(jumps, {}) > 0) jumps.emplace_back();
  const auto strength = [&](const Opinion& jump) {
    return std::tuple(2 * alike(hosts, jump) > timekeepers, alike(jumps, jump), jump.offset);
  };
  if (jumps.empty()) return 0;
  const Opinion best = std::ranges::max(jumps, {}, strength);
  std::erase_if(jumps, [&](const Opinion& jump) { return !agree(jump, best, from_seconds(kLeastJump)); });
  const double missed = blend(jumps).offset;
  return std::abs(best.offset) > kLeastJump && std::abs(missed) > kLeastJump ? missed : 0;
}

}  // namespace framelock
