// What a desk is asked of the as-run log, and what it finds.
#pragma once

#include "as_run/row.h"
#include "show/show.h"

namespace framelock {

struct AsRunRequest {
  AsRunQuery query;      ///< Its `most` may be any number.
  std::set<Id> silent;   ///< Routers that are not to be waited for again.
  bool partial = false;  ///< Whether a production whose routers are all silent may be left out.
  /// By production. Rows of earlier eras are those of an earlier production of its name, and are left out.
  std::map<std::string, std::uint64_t> least_eras;
};

struct AsRunResult {
  std::vector<AsRun> cuts;           ///< Oldest first.
  bool more = false;                 ///< Whether others match, further on in the order of reading.
  std::set<Id> silent;               ///< The routers that did not answer.
  std::vector<std::string> missing;  ///< The productions that are left out.
  std::string failure;               ///< Why there are no cuts, if some may have been missing.
};

/// Names the productions that a result has as `missing`, and says why.
std::string explain_doubts(const Show& show, const AsRunResult& result);

}  // namespace framelock
