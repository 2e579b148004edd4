#pragma once

#include "rtp/service.h"
#include "time/timebase.h"

namespace framelock::sidecar {

/// Runs a process for each of the node's jobs, from one thread of low priority. A new version of the show
/// leaves a process alone unless its command has changed.
class Supervisor : public rtp::Service {
 public:
  Supervisor(const rtp::Setup& setup, const Latest<Timebase>& timebase);
};

}  // namespace framelock::sidecar
