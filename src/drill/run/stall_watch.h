#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "drill/judge/record.h"
#include "io/descriptor.h"

namespace framelock::drill {

/// A real-time thread on each core, which the product's own load cannot delay. When one wakes late, the
/// machine itself has stopped that core.
class StallWatch {
 public:
  StallWatch();

  using Sync = std::function<int(int descriptor)>;

  /// From now on it also syncs a nameless file in that folder ten times a second.
  void watch_disk(const std::filesystem::path& folder, Sync sync = fsync);

  /// Without the right to real-time priority, load can pass for a stall.
  bool real_time() const { return real_time_; }
  /// Those since the last call, merged over the cores.
  std::vector<Span> take_stalls();
  /// Those since the last call. Each is the part of a sync that came after its first 50 ms.
  std::vector<Span> take_slow_syncs();

 private:
  void watch_core(const std::stop_token& stop);
  void watch_syncs(const std::stop_token& stop, const Descriptor& probe, const Sync& sync);

  bool real_time_ = true;
  std::mutex mutex_;
  std::vector<Span> stalls_;
  std::vector<Span> slow_syncs_;
  std::vector<std::jthread> threads_;
};

}  // namespace framelock::drill
