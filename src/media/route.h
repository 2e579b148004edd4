// Which rows of a frame go where.
#pragma once

#include "link/health.h"
#include "media/shape.h"
#include "show/show.h"

namespace framelock {

/// One path to one worker of one node.
struct Lane {
  Id peer{};
  Path path = kLan;
  Address address;
};

/// The lanes that carry one copy of a stream.
struct Route {
  std::vector<Lane> lanes;
  Duration quickest{};  ///< The delay of its best lane.
};

/// The paths to `peer` that are up, and quick enough to arrive within `budget`.
Route route_to(const NodeConfig& peer, const LinkHealth& link, Id stream, Duration budget);

struct Leg {
  Lane lane;
  Rows rows = 0;
};

std::vector<Leg> allot_rows(const Route& route, const Shape& shape);

}  // namespace framelock
