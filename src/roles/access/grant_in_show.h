// A token is for productions, and not for their names. A later production may take the name of one that has
// ended, and is then another team's.
#pragma once

#include "access/grant.h"
#include "wire/id.h"

namespace framelock {

struct Show;

/// Ties a new token to the productions that have its names, or else to the next that take them. `endings`
/// are as in Show.
void bind_to_productions(Grant& grant, const std::map<Id, std::uint32_t>& endings);

/// The grant without the names that later productions have taken. One that has only ended stays, since its
/// team may still read its log.
Grant grant_in(const Show& show, Grant grant);

/// Whether `grant_in` has taken that name out.
inline bool has_lost_name(const Grant& grant, const std::string& production) {
  return grant.endings.contains(production) && !grant.may_see(production);
}

/// As AsRunRequest::least_eras. Only a token for the whole show reads the log of an earlier namesake.
std::map<std::string, std::uint64_t> least_eras_for(const Show& show, const Grant& grant);

}  // namespace framelock
