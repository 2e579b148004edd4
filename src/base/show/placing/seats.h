// The show as it runs: the file's, with the routers that have the seats in place of those that it wants.
#pragma once

#include <functional>

#include "show/show.h"

namespace framelock {

using Routers = std::array<Id, 3>;

inline bool is_among(const Routers& routers, Id router) { return std::ranges::count(routers, router) > 0; }

/// The catalogue's seats, as those of a production that has no outputs. Its id is kReservedId.
Production catalogue_of(const Show& show);

/// `seats` is by production, or kReservedId for the catalogue. The seat of a router that has left the show
/// counts as that of one which the file wants. Returns `file` itself if nothing differs.
ShowPtr with_seats(const ShowPtr& file, const std::map<Id, Routers>& seats);

/// Those that have a seat, or may get one under this file.
std::vector<Id> possible_routers(const Production& production);

/// With whom a start is made: each seat's router that is here, since it may have the schedule, and wanted
/// routers that are here in place of the rest.
Routers starters_of(const Production& production, const std::function<bool(Id)>& is_here);

/// The routers that may take the seat of that dead one, the best first.
std::vector<Id> spares_for(const Show& show, const Production& production, Id dead);

/// A receiver at that site has this window for the output, unless the file sets one.
Duration default_window(const Show& show, const Output& output, Id site);

/// What an order costs while two or three of the seats' routers are away. It begins with its verb.
std::string_view loss_by_order(std::size_t routers_away);

/// Such as "a/r1, a/r2 and a/r3".
std::string list_names(const Show& show, std::span<const Id> nodes);

}  // namespace framelock
