// The schedule, rebuilt from nothing but the answers that operators got, and the fallbacks in the as-run log.
#pragma once

#include <set>

#include "drill/judge/terms.h"

namespace framelock::drill {

class AsAcked {
 public:
  /// A switch that was answered `unknown`, or never, and the frames on which it may have landed.
  struct Maybe {
    const Switch* take = nullptr;
    Range<FrameNumber> frames;
  };

  /// What is in force, and the frame from which it has been.
  struct InForce {
    const Switch* take = nullptr;  ///< Null before the first switch.
    FrameNumber since = 0;
    std::span<const Id> cameras;
    bool is_fallback = false;
  };

  /// Keeps pointers into `show` and `record`.
  AsAcked(const Show& show, const Terms& terms, const Record& record);

  InForce at(Id output, FrameNumber frame) const;
  /// The source itself, or for a cascade the camera that is in force on that output.
  Id camera_behind(Id source, FrameNumber frame) const;
  /// The first cut after that frame, or null.
  const Switch* next_after(Id output, FrameNumber frame) const;
  /// The first switch that was acknowledged for exactly this frame of the output, or null.
  const Switch* landing(Id output, FrameNumber frame) const;
  const std::vector<Maybe>& maybes(Id output) const { return outputs_.at(output).maybes; }

 private:
  struct Timeline {
    std::span<const Id> initial;
    std::map<FrameNumber, const Switch*> cuts;
    std::set<const Switch*> fallbacks;
    std::vector<Maybe> maybes;
  };
  std::map<Id, Timeline> outputs_;
};

}  // namespace framelock::drill
