// Whether the limits of the paths to a hub leave room for more parity than a Lean gateway sends. To find that
// out by trying would cost frames each time.
#pragma once

#include "media/path_monitor.h"
#include "venue/send_order.h"

namespace framelock {

struct ParityRoom {
  bool lacks_for_spare = false;  ///< Spare protection would overfill more stated lines than it covers.
  bool has_for_lean = false;     ///< Copies need not be bare.
};

/// `orders` are those that are being sent to the hub.
ParityRoom parity_room(const Show& show, const PathMonitor& monitor, Id hub,
                       std::span<const SendOrder> orders);

/// What a copy on this route has when the gateway is not Lean.
Cover full_cover(const Route& route, const Site& hub);

}  // namespace framelock
