#pragma once

#include "drill/emulator/front.h"

namespace framelock::drill {

/// Adds up a thread's time in the layer, for as long as it lasts. That is taken off the node's cores, so in
/// doubt it counts nothing.
class Stopwatch {
 public:
  explicit Stopwatch(std::atomic<std::int64_t>& total_ns) : total_ns_(total_ns) {}
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() {
    lap();
    total_ns_ += spent_.count();
  }

  MonoTime lap_began() const { return since_; }
  void lap() {
    const MonoTime now = emulator_time();
    if (const Duration length = now - std::exchange(since_, now); length < kLongestLap) spent_ += length;
  }
  /// For a system call that the node would have made without the layer.
  auto leave_out(const auto& call) {
    lap();
    const auto result = call();
    since_ = emulator_time();
    return result;
  }

 private:
  /// In a longer lap the thread may have lost its core.
  static constexpr Duration kLongestLap = 50us;

  std::atomic<std::int64_t>& total_ns_;
  MonoTime since_ = emulator_time();
  Duration spent_{};
};

}  // namespace framelock::drill
