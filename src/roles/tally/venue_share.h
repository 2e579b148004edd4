// What routers tell a venue's gateway, so that it can light its own lamps and learn nothing else.
#pragma once

#include "tally/lamps.h"

namespace framelock {

/// Topic::kTallyRequest. It asks for a report now, and for each change during the next kTallyLife.
struct TallyRequest {
  Id production{};
  MonoTime sent;       ///< By the gateway's clock.
  std::set<Id> hears;  ///< The productions whose lamps it can work out.
};

/// Topic::kTally. It is sent only by a router whose ticks are being committed on time.
struct TallyReport {
  Id production{};
  MonoTime asked;             ///< Echoed, so that a report that was held up does not pass for a fresh one.
  FrameNumber committed = 0;  ///< A report with a higher value is newer.
  Routing routing;
  std::optional<TallyRequest> twin;  ///< The last from the gateway's twin, while that stands.
};

/// A report is believed for this long after it was asked for. That covers a round trip and a lost request or
/// two.
inline constexpr Duration kTallyLife = 1s;

/// The productions that can show the venue's cameras and sounds, at first hand or through a cascade.
std::set<Id> productions_showing(const Show& show, Id venue);

/// Keeps only the venue's own sources, and the outputs of `showing`. A cut between two others leaves no
/// trace.
Routing share_of(const Show& show, Id venue, const std::set<Id>& showing, const Routing& routing);

}  // namespace framelock
