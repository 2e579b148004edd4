// A token is for productions, and not for their names. A later production may take the name of one that has
// ended, and is then another team's.
#pragma once

#include "access/grant.h"
#include "wire/id.h"

namespace framelock {

struct Pins;
struct Show;

/// Ties a new token to the productions that have its names, or else to the next that take them.
void bind_to_productions(Grant& grant, const Pins& in_force);

/// The grant without the names that later productions have taken. One that has only ended stays, since its
/// team may still read its log.
Grant grant_in(const Show& show, Grant grant);

/// Whether later productions have taken all of its names, so that it opens nothing.
bool has_lost_all(const Show& show, const Grant& issued);

/// By name, where earlier productions may have had it: the least Production::added that is the token's own.
/// Only a token for the whole show reads the log and the incidents of the earlier ones.
std::map<std::string, std::uint64_t> least_additions(const Show& show, const Grant& grant);
/// The same as eras, for AsRunRequest.
std::map<std::string, std::uint64_t> least_eras(const Show& show, const Grant& grant);

/// Whether `grant_in` has taken that name out.
inline bool has_lost_name(const Grant& grant, const std::string& production) {
  return grant.endings.contains(production) && !grant.may_see(production);
}

}  // namespace framelock
