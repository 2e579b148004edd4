#include "drill/emulator/lateness.h"

#include <algorithm>

namespace framelock {

void Lateness::add(Duration late, std::size_t count) {
  auto& step = packets.at(std::min(static_cast<std::size_t>(std::max(late, 0ns) / kStep), kSteps - 1));
  step.store(step.load() + count, std::memory_order_relaxed);
  if (late > worst.load()) worst = late;
}

void LatenessTotals::add(const Lateness& lateness) {
  worst_ = std::max(worst_, lateness.worst.load());
  std::uint64_t total = 0;
  for (std::size_t step = 0; step < Lateness::kSteps; ++step)
    running_[step] += total += lateness.packets[step];
}

Duration LatenessTotals::quantile(double share) const {
  const auto rank = static_cast<std::uint64_t>(share * static_cast<double>(running_.back()));
  const auto step = std::ranges::lower_bound(running_, rank);
  return std::min(Lateness::kStep * (step - running_.begin() + 1), worst_);
}

}  // namespace framelock
