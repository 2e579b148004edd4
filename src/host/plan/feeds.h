#pragma once

#include "plan/findings.h"

namespace framelock {

/// SRT cameras, hand-offs and recorders that could never work.
void examine_feeds(const Show& show, Findings& findings);

}  // namespace framelock
