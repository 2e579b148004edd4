#pragma once

#include "media/observer.h"
#include "node/status.h"

namespace framelock {

/// Where frames leave a receiver.
class Outlet {
 public:
  virtual ~Outlet() = default;
  /// Called once a period for each output, in order, on that output's worker. It must return quickly.
  /// Numbers are skipped only if the receiver was held up for longer than half a period, or
  /// leaves a frame to its twin.
  virtual void hand_on(const Playout& playout) = 0;
  /// How many packets each layer would leave in. No `layers` stands for black. Any worker may call it.
  virtual PerLayer count_packets(const Show& show, const Output& output,
                                 std::span<const GrainPtr> layers) const = 0;
  /// Adds what has become of the frames since. Any thread may call it.
  virtual void report(Status& /*status*/) const {}
};

}  // namespace framelock
