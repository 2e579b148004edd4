#pragma once

#include "access/page_folder.h"
#include "io/service_thread.h"
#include "node/node.h"

namespace framelock {

/// Answers desks from a router's folder of pages. It has a thread of its own, so that a slow disk holds up no
/// take. Construct it before the node's threads start, and destroy it after they stop.
class PageKeeper {
 public:
  explicit PageKeeper(Node& node);
  ~PageKeeper() { thread_.stop(); }

  /// For the control thread.
  void on_message(const Message& message);

 private:
  Node& node_;
  PageFolder folder_;
  std::atomic<int> waiting_ = 0;
  ServiceThread thread_;
};

}  // namespace framelock
