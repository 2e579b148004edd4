#pragma once

#include "media/subscription.h"
#include "node/node.h"

namespace framelock {

/// Tells each of a venue's twin gateways what a router knows of the other. For the control thread.
class TwinRelay {
 public:
  explicit TwinRelay(Node& node) : node_(node) {}

  void take(MonoTime now, Id gateway, const SourceStatus& status);
  MonoTime poll(MonoTime now);

 private:
  struct Gateway {
    SourceStatus status;
    MonoTime status_lapses;
    bool is_current = false;  ///< The link has not failed since, so the status is of the same process.
    MonoTime up_since = kNever;
    Duration delay{};
    double throughput = 0;  ///< In paths that lose nothing.
    TwinNews told;
    MonoTime next_telling;
  };

  void tell(MonoTime now, Id id, Id twin_id);

  Node& node_;
  std::map<Id, Gateway> gateways_;
  MonoTime next_;
};

}  // namespace framelock
