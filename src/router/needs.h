// Which frames of which cameras a production's cut list calls for.
#pragma once

#include "router/router_plan.h"

namespace framelock {

bool makes(const Output& output, Id router);
/// Whether it makes any of the production's outputs.
bool is_replica(const Show& show, const Production& production, Id router);

/// The replicas in one hub that make a production's carried cameras whole. There are none for coded frames,
/// since shares are only put together for air.
class Mergers {
 public:
  Mergers(const Show& show, const Production& production, Id hub, const std::vector<Id>& out_of_reach);
  Id of(Id camera) const;

 private:
  std::vector<Id> replicas_;
};

/// The frames that one output airs, as far as they lie between `oldest` and `horizon`.
std::vector<Subscription> frames_on_air(const Show& show, const Output& output, const OutputCuts& cuts,
                                        Duration delay, FrameNumber oldest, FrameNumber horizon);

/// All that must be on its way to a replica for every camera that the schedule counts as warm.
std::vector<Subscription> frames_kept_warm(const Show& show, const Production& production,
                                           const CutList& cut_list, FrameNumber oldest, FrameNumber horizon,
                                           Id hub, const std::vector<Id>& out_of_reach);

/// When to fetch those frames, given the paths from their venue.
Need time_need(const Show& show, const Subscription& frames, Id output, const LinkHealth& venue);

/// Null if the output has no cameras at that frame.
const Cut* cut_at(const OutputCuts& output, FrameNumber frame);

}  // namespace framelock
