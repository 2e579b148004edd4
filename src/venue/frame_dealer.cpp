#include "venue/frame_dealer.h"

namespace framelock {

Deal::Deal(const VenuePlan& plan, int workers) : show_(plan.show), workers_(workers) {
  if (workers == 1 || getenv("FL_HASH")) return;
  std::vector<Load> loads;
  for (const auto& [id, orders] : plan.orders) {
    const Flow* flow = lookup(show_->flows, id);
    if (flow == nullptr || placed_as(*show_, id) != id) continue;
    // A frame is sent once to each hub.
    boost::container::small_vector<Id, 4> hubs;
    for (const SendOrder& order : orders) {
      if (std::ranges::count(hubs, order.hub) == 0) hubs.push_back(order.hub);
    }
    loads.push_back({id, flow->mbps * static_cast<double>(hubs.size())});
  }
  shares_ = place_on_workers(std::move(loads), workers);
}

int Deal::worker_for(Id flow, FrameNumber frame) const {
  const Id source = placed_as(*show_, flow);
  const int* share = lookup(shares_, source);
  return share == nullptr ? worker_for_frame(source, frame, workers_)
                          : (worker_for_frame(Id{}, frame, workers_) + *share) % workers_;
}

std::shared_ptr<const Deal> FrameDealer::deal_of(FrameNumber frame) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const Deal>& deal = rounds_[frame / workers_];
  if (!deal) deal = std::make_shared<const Deal>(*plan_.get(), workers_);
  return deal;
}

void FrameDealer::keep_only(FrameNumber first, FrameNumber last) {
  const std::scoped_lock lock(mutex_);
  rounds_.erase(rounds_.begin(), rounds_.lower_bound(first / workers_));
  rounds_.erase(rounds_.upper_bound(last / workers_), rounds_.end());
}

}  // namespace framelock
