#pragma once

#include "desk/desk.h"

namespace framelock {

/// Every node's Status.
class StatusRound {
 public:
  explicit StatusRound(Node& node) : node_(node) {}

  void gather(MonoTime now, std::function<void(const Statuses&)> done);
  void on_status(Id from, Bytes status);
  MonoTime poll(MonoTime now);

 private:
  Node& node_;
  Statuses statuses_;
  std::size_t missing_ = 0;
  MonoTime next_try_;
  MonoTime expires_;
  std::vector<std::function<void(const Statuses&)>> waiting_;
};

}  // namespace framelock
