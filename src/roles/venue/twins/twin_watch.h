#pragma once

#include <set>

#include "media/route.h"
#include "time/timebase.h"
#include "venue/twins/twin_stream.h"

namespace framelock {

/// What a gateway knows of its twin. All of it comes by way of the routers, which hear both: twins share no
/// key and no link, and what counts is whether the twin reaches a hub.
class TwinWatch {
 public:
  /// Returns whether the parts that this gateway sends may have changed.
  bool take(MonoTime now, const NodeConfig& router, TwinNews news);
  /// The twin cannot be counted on for these flows. Returns whether that is a change.
  bool distrust(const std::set<Id>& flows) { return std::exchange(distrusted_, flows) != flows; }

  /// Whether the twin is sending its part of the flow to that hub.
  bool shares(MonoTime now, Id hub, const Flow& flow) const;
  /// Of the routers' words it takes the nearest to the gateway's time, as one clock may be wrong.
  TwinStanding standing(MonoTime now, const Timebase& timebase) const;
  /// The latest that any router has passed on.
  const SourceStatus& status() const { return latest_; }

 private:
  struct Heard {
    Id hub{};
    TwinNews news;
    MonoTime lapses;
  };

  std::map<Id, Heard> heard_;  ///< By router.
  SourceStatus latest_;
  std::set<Id> distrusted_;
};

}  // namespace framelock
