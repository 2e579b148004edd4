// Random drills. Each is an ordinary drill file, so one that fails can be read, edited and run on real nodes.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace framelock::sim {

enum class Scenario : std::uint8_t {
  kSingle,   ///< One fault at a time, which must cost nothing, or only the pictures of the venue that has it.
  kStorm,    ///< Faults on top of each other, which may cost time. The show must then recover.
  kFarHubs,  ///< Hubs 80 ms apart, and a router or hub that is killed, paused or isolated amid a burst.
  kPowerCut,  ///< Every node dies amid a burst. Pictures must be back 4 s after the power is.
};

inline const std::map<std::string, Scenario> kScenarios{{"single", Scenario::kSingle},
                                                        {"storm", Scenario::kStorm},
                                                        {"far-hubs", Scenario::kFarHubs},
                                                        {"power-cut", Scenario::kPowerCut}};

std::string draw_drill(Scenario scenario, std::uint64_t seed);

}  // namespace framelock::sim
