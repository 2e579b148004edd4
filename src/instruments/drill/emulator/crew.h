// The threads that serve some forwarders. Waking a thread for a tick costs as much as forwarding ten small
// packets, so one does all that it can, and calls others only while it cannot keep up.
#pragma once

#include <poll.h>

#include <thread>

#include "drill/emulator/forwarder.h"

namespace framelock {

class ForwarderCrew {
 public:
  /// Returns once it is forwarding.
  ForwarderCrew(Wiring& wiring, const CrewWork& duty, std::uint64_t seed);

  /// Any thread may call this.
  void count(EmulatorReport& report, LatenessTotals& lateness) const;

 private:
  struct alignas(64) Post {
    std::unique_ptr<Forwarder> forwarder;
    std::mutex turn;
    std::atomic<MonoTime> rests_until{};  ///< It has been served in the tick that ends then.
  };

  void lead(const std::stop_token& stop);
  void help(const std::stop_token& stop, std::size_t rank);
  /// Serves each post that no other thread has, and returns when the next round is due.
  MonoTime make_round(std::size_t rank, bool alone);
  void call_helper();

  Duration long_round_;
  std::vector<Post> posts_;
  std::vector<pollfd> watched_;  ///< The posts whose packets cannot wait to be read.
  /// Of each helper, by rank, which is 0 for the leader. An int, since only that waits on a futex of its own.
  std::vector<std::atomic<int>> at_work_;
  bool real_time_ = true;
  std::vector<std::jthread> threads_;
};

}  // namespace framelock
