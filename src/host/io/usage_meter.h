// How much of its machine and its paths a node uses.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "node/status.h"
#include "wire/port.h"

namespace framelock {

/// One thread's bytes on one path and in one direction, with their IP and UDP headers. Any thread may read
/// it.
class WireCount {
 public:
  void add(const Batch& batch);
  std::uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> bytes_ = 0;
};

/// Totals since the process began.
struct Usage {
  MonoTime at{};
  Duration cpu_time{};
  std::map<Path, std::uint64_t> sent_bytes, received_bytes;
};

/// Without its bytes.
Usage process_usage();

/// Adds the means between the two.
void report_usage(const Usage& before, const Usage& now, Status& status);

/// Adds the cores and memory that this process may have, and the memory that it has taken.
void report_machine(std::optional<double> quota_cores, Status& status);

}  // namespace framelock
