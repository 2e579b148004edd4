// How many threads a plan needs, and what each of them does.
#pragma once

#include "drill/emulator/wiring.h"

namespace framelock {

struct Share {
  std::vector<const Front*> fronts;
  std::size_t held_bytes = 0;  ///< Expected to be on their way at once, at worst.
  Duration shortest_delay = Duration::max();
};

/// Under load, control ports get threads of their own, so that a clock's probe never waits behind media.
std::vector<Share> share_out(const Wiring& wiring, int cores);

}  // namespace framelock
