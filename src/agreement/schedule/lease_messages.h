// What a production's routers and its receivers say to each other about leases.
#pragma once

#include <set>

#include "schedule/machine.h"

namespace framelock {

/// The schedule as it stood after one committed tick. It is final up to that tick. The listed holder may also
/// go by it for the `reach` frames that follow.
struct Lease {
  FrameNumber generation = 0;  ///< Its first tick.
  FrameNumber tick = 0;
  FrameNumber reach = 0;
  HolderIncarnation holder = kNoHolder;  ///< As the recipient is listed.
  /// By output, what it shows from each frame on. It says nothing of frames before the first.
  std::map<Id, std::map<FrameNumber, Sources>> cuts;
};

/// Asks a holder to play none of these outputs' frames from `tick` on by an earlier tick's lease.
struct Hold {
  FrameNumber tick = 0;
  std::set<Id> outputs;
};

/// Topic::kLease, from router to receiver.
struct LeaseMessage {
  Id production{};
  std::variant<Lease, Hold> what;
};

/// Topic::kHolder, from receiver to router. Without a promise, it asks to be listed.
struct HolderMessage {
  Id production{};
  HolderIncarnation incarnation = kNoHolder;
  std::optional<Hold> promise;
};

}  // namespace framelock
