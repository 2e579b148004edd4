#include "router/router_worker.h"

namespace framelock {

RouterWorker::RouterWorker(Node& node, int index, Commons& commons, RouterShared& shared)
    : MediaWorker(node, index, commons), shared_(shared), gatherer_(kit_, shared), airer_(kit_, shared) {}

void RouterWorker::refresh(MonoTime now) {
  if (auto plan = shared_.plan.get(); plan != plan_) {
    const NodeConfig& self = plan->show->nodes.at(kit_.self);
    std::vector<Id> outputs;
    for (const auto& entry : plan->routes) {
      if (self.worker_for(entry.first) == kit_.index) outputs.push_back(entry.first);
    }
    airer_.assign(outputs);
    std::vector<const Need*> needs;
    for (const Need& need : plan->needs) {
      if (self.worker_for(need.frames.stream) == kit_.index) needs.push_back(&need);
    }
    gatherer_.follow(std::move(needs));
    plan_ = std::move(plan);
  }
  gatherer_.set_time(now, *plan_);
}

void RouterWorker::on_packet(MonoTime now, const Packet& packet) {
  gatherer_.take(now, *plan_->show, packet);
}

MonoTime RouterWorker::on_poll(MonoTime now) {
  // The airer goes first, while `now` is fresh.
  const MonoTime air = airer_.poll(now, *plan_);
  return std::min(air, gatherer_.poll(now, *plan_->show));
}

}  // namespace framelock
