#pragma once

#include "access/page_sync.h"
#include "io/service_thread.h"
#include "node/node.h"

namespace framelock {

/// Runs a router's PageSync. It has a thread of its own, so that a slow disk holds up no take. Construct it
/// before the node's threads start, and destroy it after they stop.
class PageKeeper {
 public:
  explicit PageKeeper(Node& node);
  ~PageKeeper() { thread_.stop(); }

  /// For the control thread.
  void on_message(const Message& message);
  /// Runs the job on its own thread, unless too many are waiting.
  void use(std::function<void(PageSync&)> job) {
    enqueue([this, job = std::move(job)] { job(sync_); });
  }

 private:
  void poll(MonoTime now);
  void enqueue(std::function<void()> job);
  void send(Id to, const PageMessage& message);

  Node& node_;
  PageSync sync_;
  std::string last_failure_;
  std::atomic<int> waiting_ = 0;
  ServiceThread thread_;
};

}  // namespace framelock
