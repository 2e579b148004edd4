// Which sources are on air, and which on preview. Desks and gateways both light their lamps by this.
#pragma once

#include <set>

#include "schedule/view.h"
#include "show/show.h"

namespace framelock {

enum class Lamp : std::uint8_t { kOff, kRed, kGreen };
/// By source. One that is left out is off.
using Lamps = std::map<Id, Lamp>;

/// What an output's picture, or one of its sound levels, carries. A source may be another such flow.
struct Crosspoints {
  std::map<FrameNumber, std::vector<Id>> program;  ///< From each cut on.
  std::vector<Id> preview;
  std::optional<Lamp> at_mixer;  ///< If it goes to a mixer, which then says when viewers see it.

  bool operator==(const Crosspoints&) const = default;
};

/// By flow, as in Show::output_flows.
using Routing = std::map<Id, Crosspoints>;

/// Adds the production's outputs that are on air, or that another production may take.
void add_routing(const Show& show, const Production& production, const View& view, Routing& routing);

/// A source is red from its take until its last frame has left the routers, on an output of `productions`
/// that is on air (at its mixer, if it has one), or on one that such an output is taking on that same frame.
Lamps lit_sources(const Show& show, const std::vector<Id>& productions, const Routing& routing, ShowTime now);

/// These productions, and all whose outputs can reach them through a cascade.
std::set<Id> with_upstream(const Show& show, const std::vector<Id>& productions);

}  // namespace framelock
