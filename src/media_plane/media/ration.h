// Deals out a frame whose rows have been counted out to its paths beforehand.
#pragma once

#include "media/protection.h"

namespace framelock {

inline bool has_ration(const Route& route) {
  return std::ranges::any_of(route.lanes, [&](const Lane& lane) { return route.ration.at(lane.path) > 0; });
}

/// As `allot_rows`, for a route that has a ration. If some of its paths have since been left out, the others
/// still carry the whole frame.
std::vector<RowShare> allot_ration(const Route& route, const Shape& shape, std::uint64_t turn);

}  // namespace framelock
