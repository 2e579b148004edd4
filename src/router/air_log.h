#pragma once

#include "node/status.h"
#include "router/air_plan.h"

namespace framelock {

/// Counts what became of each output's frames at one replica, and says why any were not pictures.
class AirLog {
 public:
  void add(MonoTime now, const Aired& aired);
  void report(MonoTime now, const Show& show, Status& status) const;

 private:
  struct Tally {
    std::array<std::uint64_t, 4> frames{};  ///< By Airing.
    Id missing_camera{};
    MonoTime missing_until;
  };
  std::map<Id, Tally> outputs_;
};

}  // namespace framelock
