// Which routers of a hub may hold shares of a group's frames (docs/internals/media.md).
#pragma once

#include "show/show.h"

namespace framelock {

/// Routers of one hub, by group of cameras. Under Id{} may be those of all groups, which serve for a group
/// that only another version of the show uses.
using RoutersByGroup = std::map<Id, std::vector<Id>>;

/// That group's routers, or those of all groups if it has none of its own.
const std::vector<Id>& routers_for(const RoutersByGroup& routers, Id group);

/// Those that carry pictures for the productions that use each group, in the hub's order. They are its
/// holders, since what they get from the venue need not cross the LAN. A group that the hub does not use is
/// left out.
RoutersByGroup users_at(const Show& show, Id hub);

/// The hub's other routers, in the order in which they make up a group's three holders: other zones
/// first. A drained router is left out.
std::vector<Id> reserves_at(const Show& show, Id hub, Id group, const std::vector<Id>& carriers);

}  // namespace framelock
