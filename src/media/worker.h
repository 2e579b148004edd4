// What the media threads of every role have in common.
#pragma once

#include "media/counters.h"
#include "media/opener.h"
#include "media/pool.h"
#include "media/sealer.h"
#include "node/node.h"

namespace framelock {

class MediaWorker : public Actor {
 public:
  /// Any thread may call these.
  const Counters& counters() const { return counters_; }
  void wake() { port_.wake(); }

  /// Does nothing until the clock has locked.
  void receive(MonoTime now, const Batch& batch) final;
  MonoTime poll(MonoTime now) final;

 protected:
  MediaWorker(Node& node, int index);

  /// Called before each batch and poll, to pick up what the control thread has published.
  virtual void refresh(MonoTime now) = 0;
  /// Show time has stepped, so frame numbers from before mean nothing.
  virtual void on_relock() = 0;
  virtual void on_packet(MonoTime now, Path path, const Packet& packet) = 0;
  virtual MonoTime on_poll(MonoTime now) = 0;

  Host& host_;
  Port& port_;
  const Id self_;
  const int index_;
  Timebase timebase_;
  Counters counters_;
  Sealer sealer_;
  Opener opener_;

 private:
  bool prepare(MonoTime now);

  const Latest<Timebase>& shared_timebase_;
};

/// A node's pool, given the bytes of frames that it expects to hold at once.
std::shared_ptr<SymbolPool> make_pool(const Show& show, double expected_bytes);

/// The bytes that `mbps` amounts to over `span`.
inline double bytes_in(double mbps, Duration span) { return mbps * 1e6 / 8 * to_seconds(span); }

/// A node's workers, with the memory that they share.
template <class Worker>
struct Crew {
  std::shared_ptr<SymbolPool> pool;
  std::vector<std::unique_ptr<Worker>> workers;

  template <class... Shared>
  Crew(Node& node, double expected_bytes, Shared&... shared) : pool(make_pool(node.show(), expected_bytes)) {
    for (int index = 0; index < node.self().workers; ++index) {
      workers.push_back(std::make_unique<Worker>(node, index, pool, shared...));
    }
  }

  Worker& for_stream(Id stream) const {
    return *workers[static_cast<std::uint32_t>(stream) % workers.size()];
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
    status.add("media_memory_bytes", {}, static_cast<double>(pool->used_bytes()));
    status.add("media_memory_refusals_total", {}, static_cast<double>(pool->refusals()));
  }
};

}  // namespace framelock
