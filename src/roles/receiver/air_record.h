#pragma once

#include "node/air.h"
#include "receiver/receiver_worker.h"

namespace framelock {

/// What a receiver has lately handed on of each flow, and what that makes of each output.
class AirRecord {
 public:
  void note(MonoTime now, const PlayoutOutcome& handed);
  /// `outlet` is the status of where the frames go next.
  Air judge(MonoTime now, const Show& show, const Output& output, const Status& outlet) const;
  /// Empty unless it has missed too many frames of the output's picture or of a sound.
  std::optional<FailingLeg> failing_leg(MonoTime now, const Show& show, const Output& output,
                                        const Status& outlet) const;

 private:
  struct Recent {
    Misses misses;
    PlayoutResult last_miss{};
    FrameNumber last_played = 0;
    MonoTime handed_at;
    MonoTime heard_at;  ///< When it last was anything but silence.
  };

  std::map<Id, Recent> flows_;
};

}  // namespace framelock
