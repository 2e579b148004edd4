#include "router/router_worker.h"

namespace framelock {

RouterWorker::RouterWorker(Node& node, int index, std::shared_ptr<SymbolPool> pool, RouterShared& shared)
    : MediaWorker(node, index),
      shared_(shared),
      gatherer_(host_, std::move(pool), opener_, counters_, shared),
      airer_(host_, port_, sealer_, counters_, shared) {}

void RouterWorker::refresh(MonoTime now) {
  if (auto plan = shared_.plan.get(); plan != plan_) {
    const NodeConfig& self = plan->show->nodes.at(self_);
    std::vector<Id> outputs;
    for (const auto& entry : plan->routes) {
      if (self.worker_for(entry.first) == index_) outputs.push_back(entry.first);
    }
    airer_.assign(outputs);
    std::vector<Need> needs;
    std::ranges::copy_if(plan->needs, std::back_inserter(needs),
                         [&](const Need& need) { return self.worker_for(need.frames.stream) == index_; });
    gatherer_.follow(std::move(needs));
    plan_ = std::move(plan);
  }
  gatherer_.set_time(timebase_.show(now), *plan_);
}

void RouterWorker::on_packet(MonoTime now, Path /*path*/, const Packet& packet) {
  gatherer_.take(now, *plan_->show, packet);
}

MonoTime RouterWorker::on_poll(MonoTime now) {
  // The airer goes first, while `now` is fresh.
  const MonoTime air = airer_.poll(now, timebase_, *plan_);
  return std::min(air, gatherer_.poll(now, timebase_, *plan_));
}

}  // namespace framelock
