#pragma once

#include "plan/findings.h"

namespace framelock {

/// Adds a mistake for each port, store or SDP file that two things on one machine would both use, for lamps
/// that two desks would work differently, and for a file's path that only a shell would understand.
void examine_clashes(const Show& show, Findings& findings);

}  // namespace framelock
