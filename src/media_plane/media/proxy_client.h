// Brings cameras' proxies straight from their venues to one node, for as long as it watches them.
#pragma once

#include <set>

#include "media/merger.h"
#include "media/receiver_report.h"
#include "media/subscriber.h"
#include "media/worker.h"

namespace framelock {

/// A whole proxy frame, which is a JPEG file. Frames may be missing, and may pass each other.
struct Tile {
  Id camera{};
  FrameNumber frame = 0;
  Buffer jpeg;
};

class ProxyWorker final : public MediaWorker {
 public:
  struct Watched {
    ShowPtr show;
    std::map<Id, Flow> flows;
  };
  struct Shared {
    Latest<Watched> watched;
    std::function<void(Tile)> on_tile;
  };
  ProxyWorker(Node& node, int index, WorkerCommons& commons, Shared& shared);

 private:
  void refresh(MonoTime now) override;
  void on_relock() override {}
  void on_run(MonoTime now, const PacketRun& run) override;
  MonoTime on_poll(MonoTime now) override;

  Shared& shared_;

  std::shared_ptr<const Watched> watched_;
  Merger merger_;
  FrameWindow window_;
  FrameNumber swept_ = 0;
};

/// For the node's control thread, which passes on its polls, and its messages from venues.
class ProxyClient {
 public:
  explicit ProxyClient(Node& node)
      : node_(node), workers_(node, 0, shared_), subscriber_(node), reporter_(node, workers_.arrived) {}

  Actor& worker(int index) { return *workers_.workers.at(index); }
  /// Set it before the node runs. It is called on a worker's thread, the moment that a tile is whole.
  void on_tile(std::function<void(Tile)> take) { shared_.on_tile = std::move(take); }

  /// Replaces the cameras that are watched. Any that are not in the show are left out.
  void watch(MonoTime now, const std::set<Id>& cameras);

  MonoTime poll(MonoTime now) { return std::min(subscriber_.poll(now), reporter_.poll(now)); }
  void report(Status& status) const { workers_.report(status); }

 private:
  Node& node_;
  ProxyWorker::Shared shared_;
  WorkerPool<ProxyWorker> workers_;
  Subscriber subscriber_;
  ReceiverReporter reporter_;
};

}  // namespace framelock
