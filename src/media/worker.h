// What the media threads of every role have in common.
#pragma once

#include "media/worker_kit.h"

namespace framelock {

class MediaWorker : public Actor {
 public:
  /// Any thread may call these.
  const Counters& counters() const { return kit_.counters; }
  void wake() { kit_.port.wake(); }

  /// Does nothing until the clock has locked.
  void receive(MonoTime now, const Batch& batch) final;
  MonoTime poll(MonoTime now) final;

 protected:
  MediaWorker(Node& node, int index, WorkerCommons& commons)
      : kit_(node, index, commons), shared_timebase_(node.shared_timebase()) {}

  /// Called before each batch and poll, to pick up what the control thread has published.
  virtual void refresh(MonoTime now) = 0;
  /// Show time has stepped, so frame numbers from before mean nothing.
  virtual void on_relock() = 0;
  virtual void on_packet(MonoTime now, const Packet& packet) = 0;
  virtual void on_keepalive(MonoTime /*now*/, const Packet& /*packet*/, const Address& /*from*/) {
    kit_.counters.add(Count::kForged);
  }
  virtual MonoTime on_poll(MonoTime now) = 0;

  WorkerKit kit_;

 private:
  bool prepare(MonoTime now);

  const Latest<Timebase>& shared_timebase_;
  std::shared_ptr<const Timebase> timebase_;
  StandstillWatch standstill_watch_;
  MonoTime latest_;  ///< Batches come with the time of their arrival, which may be before the last poll.
};

/// A node's pool, given the bytes of frames that it expects to hold at once.
/// The rate at which a flow fills a pool. Each frame takes whole pages, so a small one takes far more than
/// its bytes.
double pooled_mbps(const Show& show, double mbps);
std::shared_ptr<SymbolPool> make_pool(const Show& show, double expected_bytes);

/// A node's workers, with the memory that they share.
template <class Worker>
struct WorkerPool : WorkerCommons {
  std::vector<std::unique_ptr<Worker>> workers;

  template <class... Shared>
  WorkerPool(Node& node, double expected_bytes, Shared&... shared)
      : WorkerCommons{make_pool(node.show(), expected_bytes)} {
    for (int index = 0; index < node.self().workers; ++index) {
      workers.push_back(std::make_unique<Worker>(node, index, *this, shared...));
    }
  }

  Worker& for_frame(const Show& show, Id flow, FrameNumber frame) const {
    return *workers[worker_for_frame(placed_as(show, flow), frame, static_cast<int>(workers.size()))];
  }

  void wake() const {
    for (const auto& worker : workers) worker->wake();
  }

  void report(Status& status) const {
    for (std::size_t count = 0; count < kCountNames.size(); ++count) {
      std::uint64_t sum = 0;
      for (const auto& worker : workers) sum += worker->counters()[static_cast<Count>(count)];
      status.add("media_" + std::string(kCountNames[count]) + "_total", {}, static_cast<double>(sum));
    }
    for (std::size_t index = 0; index < workers.size(); ++index) {
      const Counters& counters = workers[index]->counters();
      status.add("worker_packets_total", {{"thread", std::to_string(index + 1)}},
                 static_cast<double>(counters[Count::kPacketsSent] + counters[Count::kPacketsMerged]));
    }
    status.add("media_memory_bytes", {}, static_cast<double>(pool->used_bytes()));
    status.add("media_memory_refusals_total", {}, static_cast<double>(pool->refusals()));
  }
};

}  // namespace framelock
