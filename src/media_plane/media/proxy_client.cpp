#include "media/proxy_client.h"

namespace framelock {
namespace {

/// A tile that is older than this is of no use to a director.
constexpr Duration kTileLife = 400ms;

}  // namespace

ProxyWorker::ProxyWorker(Node& node, int index, WorkerCommons& commons, Shared& shared)
    : MediaWorker(node, index, commons), shared_(shared), merger_(kit_.pool, kit_.decryptor, kit_.counters) {}

void ProxyWorker::refresh(MonoTime now) {
  watched_ = shared_.watched.get();
  window_ = FrameWindow::around(kit_.rate, kit_.timebase.show(now), kTileLife);
}

void ProxyWorker::on_run(MonoTime now, const PacketRun& run) {
  const Flow* flow = lookup(watched_->flows, run.header.flow);
  const NodeConfig* sender = flow != nullptr ? lookup(watched_->show->nodes, run.header.sender) : nullptr;
  if (flow == nullptr) {
    kit_.counters.add(Count::kCopies, run.size);  // It was on its way when the watching ended.
  } else if (run.header.kind != PacketKind::kSource || sender == nullptr || !sender->sends(*flow)) {
    kit_.counters.add(Count::kForged, run.size);
  } else if (FrameSlot* slot = merger_.take(now, run, window_, flow->site).slot;
             slot != nullptr && merger_.rebuild(*slot)) {
    Tile tile{flow->source, slot->frame};
    slot->grain()->copy_to(tile.jpeg);
    if (shared_.on_tile) shared_.on_tile(std::move(tile));
  }
}

MonoTime ProxyWorker::on_poll(MonoTime now) {
  if (std::exchange(swept_, window_.first) != window_.first) {
    merger_.sweep(window_, [](Id, const FrameSlot& slot) { return slot.grain() != nullptr; });
  }
  return now + kTileLife;
}

void ProxyClient::watch(MonoTime now, const std::set<Id>& cameras) {
  ProxyWorker::Watched watched{node_.shared_show()};
  std::map<Id, std::vector<Subscription>> subscriptions;
  for (const Id id : cameras) {
    const Camera* camera = lookup(node_.show().cameras, id);
    if (camera == nullptr || camera->proxy == Id{}) continue;
    watched.flows[camera->proxy] = node_.show().flows.at(camera->proxy);
    subscriptions[node_.show().flows.at(camera->id).site].push_back(
        {camera->proxy, 0, kForever, Priority::kProxy, kTileLife});
  }
  shared_.watched.publish(std::move(watched));
  subscriber_.ask(now, std::move(subscriptions));
}

}  // namespace framelock
