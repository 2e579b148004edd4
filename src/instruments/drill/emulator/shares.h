// How a plan's fronts are divided, so that several threads can work at once.
#pragma once

#include "drill/emulator/wiring.h"
#include "io/priority.h"

namespace framelock {

/// What one thread at a time works on.
struct Share {
  std::vector<const Front*> fronts;
  std::size_t held_bytes = 0;  ///< Expected to be on their way at once, at worst.
  Duration shortest_delay = Duration::max();
};

/// The work of one crew. A network does not slow down when its hosts are busy, so it has an urgency.
struct CrewWork {
  std::vector<Share> shares;
  std::size_t most_threads = 1;
  Urgency urgency = Urgency::kOrdinary;
  Duration long_round{};  ///< A thread whose round of the shares has taken this long calls a helper.
};

/// Under load, control ports get a crew of their own, so that a clock's probe never waits behind media.
std::vector<CrewWork> share_out(const Wiring& wiring, int cores);

}  // namespace framelock
