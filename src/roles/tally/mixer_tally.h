// What a vision mixer outside the show has on air, on its way from a desk to the routers.
#pragma once

#include "tally/lamps.h"

namespace framelock {

/// Topic::kMixerTally. It is sent at each change and repeated, and lapses after kTallyLife.
struct MixerTally {
  Id production{};
  MonoTime sent;  ///< By the desk's clock.
  Lamps outputs;  ///< Those of the production that this desk's mixers have lit.
};

/// Red outranks green, which outranks off.
inline Lamp brighter(Lamp one, Lamp other) { return one == Lamp::kRed || other == Lamp::kOff ? one : other; }

}  // namespace framelock
