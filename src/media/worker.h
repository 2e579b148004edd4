// What the media threads of every role have in common.
#pragma once

#include "media/admission.h"
#include "media/lag_watch.h"
#include "media/worker_kit.h"

namespace framelock {

class MediaWorker : public Actor {
 public:
  /// Any thread may call these.
  const Counters& counters() const { return kit_.counters; }
  void wake() { kit_.port.wake(); }
  /// It has had a lasting queue, now or a moment ago. Its frames may well be in time.
  bool is_overloaded(MonoTime now) const { return now - last_behind_.load() < 2 * kBeat; }
  WorkerLoad load() const;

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
  virtual void on_run(MonoTime now, const PacketRun& run) = 0;
  virtual void on_keepalive(MonoTime /*now*/, const Packet& /*packet*/, const Address& /*from*/) {
    kit_.counters.add(Count::kForged);
  }
  virtual MonoTime on_poll(MonoTime now) = 0;

  /// For each poll of a worker whose node sheds flows: how long the work that it is doing has waited, and
  /// how much longer that is than its frames can spare.
  void note_lag(MonoTime now, Duration lag, Duration excess);
  /// It, or a node that sends to it, has stood still for so long. What was put off comes all at once.
  void expect_catching_up(MonoTime now, Duration stop);

  WorkerKit kit_;

 private:
  struct SharedQueue {
    std::atomic<Duration> age{};
    std::atomic<double> shortfall{};

    void store(StandingQueue queue) {
      age.store(queue.age, std::memory_order_relaxed);
      shortfall.store(queue.shortfall, std::memory_order_relaxed);
    }
    StandingQueue load() const { return {age, shortfall}; }
  };

  bool prepare(MonoTime now);

  const Latest<Timebase>& shared_timebase_;
  std::shared_ptr<const Timebase> timebase_;
  StandstillWatch standstill_watch_;
  LagWatch lag_watch_;
  LagWatch excess_watch_;
  OverflowWatch overflow_watch_;
  // What those have found, for the control thread.
  SharedQueue late_;
  SharedQueue too_late_;
  std::atomic<MonoTime> last_behind_{};
  std::atomic<Duration> last_lag_{};
  std::atomic<Duration> last_spared_{};
  std::atomic<Duration> time_too_late_{};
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

  std::vector<WorkerLoad> loads() const {
    std::vector<WorkerLoad> all;
    for (const auto& worker : workers) all.push_back(worker->load());
    return all;
  }

  std::uint64_t sum(Count count) const {
    std::uint64_t total = 0;
    for (const auto& worker : workers) total += worker->counters()[count];
    return total;
  }

  void report(Status& status) const {
    for (std::size_t count = 0; count < kCountNames.size(); ++count) {
      status.add("media_" + std::string(kCountNames[count]) + "_total", {},
                 static_cast<double>(sum(static_cast<Count>(count))));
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
