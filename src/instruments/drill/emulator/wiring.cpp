#include "drill/emulator/wiring.h"

namespace framelock {

Wiring::Wiring(const EmulatorPlan& plan) : plan_(plan), network_(plan.network) {
  allow_all_descriptors();  // A large show has thousands of fronts.

  for (const EmulatedNode& node : plan.nodes) {
    for (int lane = 0; lane <= node.workers; ++lane) {
      for (std::size_t path = 0; path < node.paths.size(); ++path) {
        if (node.paths[path].front == node.paths[path].real) continue;
        const Front& front = fronts_.emplace_back(node, static_cast<Path>(path), lane);
        by_real_address_[key_of(front.real())] = &front;
      }
    }
  }
  for (const LinkSettings& settings : plan.network.links) {
    SharedLink& link = links_.emplace_back();
    by_name_[settings.name] = &link;
    link.model = network_.link(settings.name);
    link.counters.name = settings.name;
  }
}

const Front* Wiring::sender(std::uint64_t source, const Front& to) const {
  const auto found = by_real_address_.find(source);
  return found != by_real_address_.end() && found->second->path() == to.path() ? found->second : nullptr;
}

SharedLink* Wiring::link(const Front& from, const Front& to) {
  const auto found = by_name_.find({from.node().site, to.node().site, to.path()});
  return found == by_name_.end() ? nullptr : found->second;
}

void Wiring::count(EmulatorReport& report) {
  for (SharedLink& link : links_) {
    const std::lock_guard turn(link.turn);
    report.add(plan_, link.counters);
  }
  for (const Front& front : fronts_) report.emulator_dropped += front.socket().kernel_drops();
}

}  // namespace framelock
