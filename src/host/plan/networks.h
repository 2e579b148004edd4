#pragma once

#include "plan/findings.h"

namespace framelock {

/// Adds what the file shows to be wrong with its addresses, interfaces and carriers.
void examine_networks(const Show& show, Findings& findings);

}  // namespace framelock
