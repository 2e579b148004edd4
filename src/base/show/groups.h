// A venue that outgrows one gateway is split into groups of cameras, each with a gateway or twins of its own.
//
// A group is a Site, with the sources that it sends, and is what their flows name. The venue's own Site is
// the group of the sources that name no other. Cameras and sounds still belong to the venue, and a production
// that uses a venue uses all its groups. So the media plane knows only groups, and an operator only venues.
#pragma once

#include "show/show.h"

namespace framelock {

inline constexpr int kMaxVenueGroups = 32;

/// Each of those venues, followed by its groups.
std::vector<Id> with_groups(const Show& show, const std::vector<Id>& venues);

/// The venue that a group is part of. Any other site is its own.
Id venue_of(const Show& show, Id site);

/// The group whose gateways send that camera or sound.
const Site& group_of(const Show& show, Id source);

/// Whether other gateways would send that source. Those cannot go on from the frame numbers of the old ones.
bool changes_group(const Show& running, const Show& next, Id source);

}  // namespace framelock
