// Whether the routers that have answered a search of the as-run log have all of it between them.
#pragma once

#include "desk/desk.h"

namespace framelock {

using ClaimsByRouter = std::map<Id, AsRunClaims>;

/// The productions of which cuts that match may be missing, in an answer that was asked for at that time.
std::vector<std::string> doubted_productions(const Show& show, const AsRunQuery& query, ShowTime asked,
                                             const ClaimsByRouter& answers);
/// Names those that a result has as `missing`, and says why.
std::string explain_doubts(const Show& show, const AsRunResult& result);

}  // namespace framelock
