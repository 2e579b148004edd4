#include "sim/show/storm_splits.h"

#include <fmt/core.h>

namespace framelock::sim {

StormSplits::StormSplits(StormStage& stage) : stage_(stage) {
  for (const auto& [id, node] : stage.layout->nodes) {
    for (const Endpoint& path : node.paths) nodes_[path.address] = id;
  }
  // Media has ports of its own, and stops when its subscriptions lapse.
  stage.world.tap = [this](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    const Id* to = lookup(nodes_, batch.peer);
    return sides_.empty() || to == nullptr || stage_.world.now() < mended_until_ ||
           (sides_[sender.config().id] & sides_[*to]) != 0;
  };
}

StormSplits::Sides StormSplits::home_of(Id node) const {
  return stage_.layout->nodes.at(node).site == id_of("a") ? 1 : 2;
}

void StormSplits::place(Id node, Sides sides) {
  constexpr std::array kWords{"neither hub", "hub a", "hub b", "both hubs"};
  sides_[node] = sides;
  stage_.note(fmt::format("{} reaches {}", stage_.layout->name_of(node), kWords.at(sides)));
}

void StormSplits::begin(Id stays) {
  movers_.clear();
  for (const Id id : stage_.nodes) {
    const Role role = stage_.layout->nodes.at(id).role;
    sides_[id] = home_of(id);
    if (role == Role::kVenue || (role == Role::kDesk && id != stays && stage_.chance.happens(0.2))) {
      movers_.push_back(id);
      place(id, stage_.chance.happens(0.3) ? home_of(stays) : static_cast<Sides>(stage_.chance.below(4)));
    }
  }
}

void StormSplits::shake() {
  const double kind = stage_.chance.share();
  if (kind < 0.6) return place(stage_.pick(movers_), static_cast<Sides>(stage_.chance.below(4)));
  if (kind < 0.7) {
    mended_until_ = stage_.world.now() + stage_.between(50ms, 300ms);
    return stage_.note("the line is mended for a moment");
  }
  const Id node = stage_.pick(stage_.chance.happens(0.5) ? movers_ : stage_.nodes);
  if (!stopped_.insert(node).second) return;
  ++stage_.outcome.counts["nodes killed"];
  stage_.note(stage_.layout->name_of(node) + " restarts");
  stage_.cluster.stop(node);
  stage_.world.after(stage_.between(0s, 1s), [this, node] {
    stopped_.erase(node);
    stage_.cluster.start(node);
  });
}

void StormSplits::mend() {
  sides_.clear();
  stage_.note("the line is mended");
}

}  // namespace framelock::sim
