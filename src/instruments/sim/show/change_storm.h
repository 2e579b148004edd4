// Random shows that are founded and then keep changing, while operators cut, book and lock, hubs are cut off
// for long, the power fails, and routers come back on old, empty, copied and foreign disks.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace framelock::sim {

struct ChangeStormOutcome {
  std::vector<std::string> complaints;          ///< Each begins with its kind.
  std::vector<std::string> story;               ///< Its commands, applies and faults.
  std::map<std::string, std::uint64_t> counts;  ///< Of each kind of thing that happened.
};

/// One seed in four has no fault and forces nothing, and must then lose no frame.
ChangeStormOutcome play_change_storm(std::uint64_t seed);

}  // namespace framelock::sim
