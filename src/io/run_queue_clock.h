#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <utility>

#include "io/descriptor.h"
#include "time/time.h"

namespace framelock {

/// How long the thread that made it has run, and how long it has been ready to while others had its core.
class RunQueueClock {
 public:
  struct Times {
    Duration ran{};
    Duration waited{};
  };

  /// Since the last call. The kernel's Documentation/scheduler/sched-stats.rst gives the file's fields.
  Times take() {
    std::array<char, 80> line{};
    if (pread(file_.get(), line.data(), line.size() - 1, 0) <= 0) return {};
    char* rest = nullptr;
    const Duration ran(std::strtoll(line.data(), &rest, 10));
    const Duration waited(std::strtoll(rest, nullptr, 10));
    return {ran - std::exchange(totals_.ran, ran), waited - std::exchange(totals_.waited, waited)};
  }

 private:
  Descriptor file_{open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  Times totals_;
};

}  // namespace framelock
