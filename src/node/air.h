// What viewers are getting of an output, as those who hand it on say. The schedule says only what they
// should.
#pragma once

#include <map>
#include <string>

#include "time/rate.h"
#include "time/time.h"
#include "wire/id.h"

namespace framelock {

struct Air {
  /// From best to worst. A desk says kUnheard when the fault may as well be on its own side.
  enum class State : std::uint8_t { kOnAir, kUnheard, kSilent, kFrozen, kAbsent };

  State state = State::kOnAir;
  std::string cause;
  FrameNumber frozen_on = 0;  ///< The frame that is being repeated, if that is known.
  /// Viewers at another receiver or destination fare better, and have the picture.
  bool is_partial = false;

  bool operator==(const Air&) const = default;
};

/// By output.
using Airs = std::map<Id, Air>;

/// Topic::kAir. It answers Topic::kAirRequest, whose body is `asked`.
struct AirReport {
  MonoTime asked;  ///< By the desk's clock.
  Airs outputs;
};

}  // namespace framelock
