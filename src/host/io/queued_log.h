#pragma once

#include <memory>
#include <string>
#include <thread>

namespace framelock {

/// While it lives, a thread of its own writes the log, so that a hung disk or a full pipe holds nobody up.
/// Lines that find the queue full are dropped, and a later line counts them. Construct it while the process
/// has one thread, and after `hold_signals`.
class QueuedLog {
 public:
  static constexpr std::size_t kMostBytes = 4 << 20;

  /// `name` is in each line.
  explicit QueuedLog(const std::string& name, int descriptor = 2);
  /// Waits about 2 s at most for what is still queued.
  ~QueuedLog();
  QueuedLog(const QueuedLog&) = delete;
  QueuedLog& operator=(const QueuedLog&) = delete;

 private:
  class Sink;
  std::shared_ptr<Sink> sink_;  ///< Shared with the thread, which may never come back from a write.
  std::thread writer_;
};

/// Writes on a thread of its own, for which nobody waits.
void write_aside(int descriptor, std::string text);

}  // namespace framelock
