#pragma once

#include <deque>
#include <functional>

namespace framelock::sim {

/// The cores of a host, which all its machines' threads share as real-time threads do: first come, first
/// served, except that playout goes ahead.
class Processor {
 public:
  explicit Processor(int cores) : free_cores_(cores) {}

  /// Calls `run` once a core is free, which is then taken until `give_back`.
  void take(bool is_playout, std::function<void()> run) {
    (is_playout ? playout_ : others_).push_back(std::move(run));
    hand_out();
  }
  void give_back() {
    ++free_cores_;
    hand_out();
  }

 private:
  void hand_out() {
    auto& queue = playout_.empty() ? others_ : playout_;
    if (free_cores_ == 0 || queue.empty()) return;
    --free_cores_;
    queue.front()();
    queue.pop_front();
  }

  int free_cores_;
  std::deque<std::function<void()>> playout_;
  std::deque<std::function<void()>> others_;
};

}  // namespace framelock::sim
