#pragma once

#include <functional>
#include <thread>

#include "io/fail_alone.h"
#include "node/channel.h"

namespace framelock {

/// Runs slow jobs in order, at the priority of the thread that made it. Its destructor waits for them all.
class SideThread {
 public:
  SideThread() = default;
  ~SideThread() { post({}); }

  /// Any thread may call it.
  void post(std::function<void()> job) {
    jobs_.post(std::move(job));
    has_jobs_ = true;
    has_jobs_.notify_one();
  }

 private:
  void run() {
    while (true) {
      has_jobs_.wait(false);
      has_jobs_ = false;
      for (const auto& job : jobs_.take()) {
        if (!job) return;
        run_or_fail_alone(job);
      }
    }
  }

  Mailbox<std::function<void()>> jobs_;
  std::atomic<bool> has_jobs_ = false;
  std::jthread thread_{[this] { run(); }};
};

}  // namespace framelock
