#pragma once

#include <vector>

#include "media/worker_kit.h"

namespace framelock {

/// Collects packets of several small frames, so that those for one lane leave in one batch.
class Outbox {
 public:
  explicit Outbox(WorkerKit& kit) : kit_(kit) {}

  /// Copies the encryptor's batch. All that go to other sites in one flush must bear the same time.
  void add(const Lane& lane) { add(lane, kit_.encryptor.batch(lane.path, lane.address)); }
  /// Or these packets.
  void add(const Lane& lane, const Batch& batch);
  void flush();

 private:
  struct Sack {
    Lane lane;
    std::size_t packet_bytes = 0;
    Buffer bytes;
  };

  WorkerKit& kit_;
  std::vector<Sack> sacks_;  ///< Those past `used_` are kept for their memory.
  std::size_t used_ = 0;
};

}  // namespace framelock
