#pragma once

#include <cerrno>
#include <map>

#include "wire/port.h"

namespace framelock {

/// Tells a send that failed because its path is down from one that is merely lost.
class Refusals {
 public:
  void note_success(const Batch& batch) {
    if (!runs_.empty()) runs_.erase({batch.path, batch.peer});
  }

  /// Whether the next send is sure to fail too.
  bool shows_path_down(MonoTime now, const Batch& batch, int error) {
    // A full queue is congestion, which the peer sees as loss.
    if (error == EAGAIN || error == ENOBUFS || error == ENOMEM) return false;
    // The others tell of a route or an interface. This is a firewall's verdict on one packet, as from a rate
    // rule or a full table of connections.
    if (error != EPERM) return true;
    if (runs_.size() > kMostRuns) runs_.clear();
    Run& run = runs_.try_emplace({batch.path, batch.peer}, Run{now}).first->second;
    run.sends = std::min(run.sends + 1, kLeastSends);
    return run.sends == kLeastSends && now - run.began >= kLeastTime;
  }

 private:
  static constexpr int kLeastSends = 8;
  /// Over a period at any frame rate, so that it is not just the end of one burst.
  static constexpr Duration kLeastTime = 50ms;
  static constexpr std::size_t kMostRuns = 16'384;

  /// Of refusals, with no success between them.
  struct Run {
    MonoTime began;
    int sends = 0;
  };

  std::map<std::pair<Path, Address>, Run> runs_;
};

}  // namespace framelock
