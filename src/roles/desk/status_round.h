#pragma once

#include <deque>

#include "desk/desk.h"

namespace framelock {

/// Every node's Status.
class StatusRound {
 public:
  using Done = std::function<void(const std::shared_ptr<const Statuses>&)>;

  explicit StatusRound(Node& node) : node_(node) {}

  void gather(MonoTime now, Done done);
  void on_status(Id from, Bytes status);
  MonoTime poll(MonoTime now);

 private:
  Node& node_;
  Statuses statuses_;
  std::size_t missing_ = 0;
  std::deque<std::pair<MonoTime, Id>> asks_;  ///< Soonest first.
  MonoTime expires_;
  std::vector<Done> waiting_;
};

}  // namespace framelock
