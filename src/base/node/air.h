// What viewers are getting of an output, as those who hand it on say. The schedule says only what they
// should.
#pragma once

#include <map>
#include <string>
#include <vector>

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

/// Which of a flow's last 32 frames a receiver has missed.
struct Misses {
  /// A stray repeat is a matter for an alarm, and not for a director's monitor.
  static constexpr int kMissesOfAFailure = 5;

  FrameNumber newest = 0;
  std::uint32_t missed = 0;  ///< A bit for each frame, the newest lowest.

  bool is_failing() const;
  /// Those that both are known to have missed.
  Misses shared_with(const Misses& other) const;
};

/// An output of which a twin has missed too many frames. The other twin may have sent them.
struct FailingLeg {
  std::vector<Misses> flows;
  Air otherwise;  ///< What its air is but for those.
};

/// Topic::kAir. It answers Topic::kAirRequest, whose body is `asked`.
struct AirReport {
  MonoTime asked;  ///< By the desk's clock.
  Airs outputs;
  std::map<Id, FailingLeg> legs;
};

}  // namespace framelock
