#pragma once

#include "media/subscription.h"

namespace framelock {

/// How often a TwinRelay repeats its news to a gateway with that status. One that numbers pictures by arrival
/// needs it often, to keep its lease on them.
Duration twin_news_repeat(const SourceStatus& own);

}  // namespace framelock
