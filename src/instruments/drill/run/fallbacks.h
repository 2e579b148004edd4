#pragma once

#include "drill/judge/record.h"

namespace framelock::drill {

/// Reads them from the as-run log, through any desk that answers. Throws if none does, and the show has any.
std::vector<Switch> fetch_fallbacks(const Show& show, const std::string& token);

}  // namespace framelock::drill
