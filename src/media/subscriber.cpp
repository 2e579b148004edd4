#include "media/subscriber.h"

namespace framelock {
namespace {

/// A tile that is older than this is of no use to a director.
constexpr Duration kTileLife = 400ms;

}  // namespace

SubscriberWorker::SubscriberWorker(Node& node, int index, Commons& commons, Shared& shared)
    : MediaWorker(node, index, commons), shared_(shared), merger_(kit_.pool, kit_.opener, kit_.counters) {}

void SubscriberWorker::refresh(MonoTime now) {
  watched_ = shared_.watched.get();
  window_ = FrameWindow::around(kit_.rate, kit_.timebase.show(now), kTileLife);
}

void SubscriberWorker::on_packet(MonoTime now, const Packet& packet) {
  const Camera* camera = lookup(*watched_, packet.header.stream);
  if (camera == nullptr) {
    kit_.counters.add(Count::kCopies);  // It was on its way when the watching ended.
  } else if (packet.header.kind != PacketKind::kSource || packet.header.sender != camera->venue) {
    kit_.counters.add(Count::kForged);
  } else if (FrameSlot* slot = merger_.take(now, packet, window_);
             slot != nullptr && merger_.rebuild(*slot)) {
    Tile tile{camera->id, slot->frame};
    slot->picture()->copy_to(tile.jpeg);
    if (shared_.on_tile) shared_.on_tile(std::move(tile));
  }
}

MonoTime SubscriberWorker::on_poll(MonoTime now) {
  if (std::exchange(swept_, window_.first) != window_.first) {
    merger_.sweep(window_, [](Id, const FrameSlot& slot) { return slot.picture() != nullptr; });
  }
  return now + kTileLife;
}

void Subscriber::watch(MonoTime now, const std::set<Id>& cameras) {
  std::map<Id, Camera> watched;
  std::map<Id, std::vector<Want>> wants;
  for (const Id id : cameras) {
    const Camera* camera = lookup(node_.show().cameras, id);
    if (camera == nullptr) continue;
    watched[camera->proxy] = *camera;
    wants[camera->venue].push_back({camera->proxy, 0, kForever, Priority::kProxy, kTileLife});
  }
  shared_.watched.publish(std::move(watched));
  asker_.ask(now, std::move(wants));
}

}  // namespace framelock
