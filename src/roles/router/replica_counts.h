#pragma once

#include "node/status.h"
#include "router/router_plan.h"

namespace framelock {

/// Counts what became of each output's frames at one replica, and says why any were not pictures.
class ReplicaCounts {
 public:
  void add(MonoTime now, const SendOutcome& aired);
  void report(MonoTime now, const Show& show, Status& status) const;

 private:
  struct Counts {
    std::array<std::uint64_t, 5> frames{};  ///< By SendResult.
    FrameNumber first_picture = kForever;
    Id missing_camera{};
    MonoTime missing_until;
  };
  std::map<Id, Counts> outputs_;
};

}  // namespace framelock
