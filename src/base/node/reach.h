// A desk that hears nothing of a receiver asks other nodes whether they still reach its site.
#pragma once

#include <vector>

#include "time/time.h"
#include "wire/id.h"

namespace framelock {

/// Topic::kReachRequest.
struct ReachRequest {
  MonoTime asked;  ///< By the desk's clock.
  Id site{};
};

/// Topic::kReach.
struct Reach {
  ReachRequest request;
  bool is_reached = false;    ///< Whether any node of that site, but for a desk, answers the sender.
  std::vector<Id> receivers;  ///< Those of its receivers that do.
};

}  // namespace framelock
