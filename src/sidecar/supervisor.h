#pragma once

#include "rtp/service.h"

namespace framelock::sidecar {

/// Runs a process for each of the node's jobs, from one thread of low priority. A new version of the show
/// leaves a process alone unless its command has changed.
class Supervisor : public rtp::Service {
 public:
  explicit Supervisor(const rtp::Setup& setup);
};

}  // namespace framelock::sidecar
