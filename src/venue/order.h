// What a venue's control thread has decided to send, for its workers to carry out.
#pragma once

#include <map>

#include "media/gaps.h"
#include "media/route.h"
#include "media/wants.h"

namespace framelock {

struct Order {
  Want want;
  Route route;
};

struct VenuePlan {
  ShowPtr show;
  /// How long frames are kept, for late requests and resends.
  Duration history{};
  std::map<Id, std::vector<Order>> orders;  ///< By stream, the most urgent first.
};

struct Resend {
  Gaps gaps;
  Order order;
};

}  // namespace framelock
