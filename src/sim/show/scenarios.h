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
  kPowerCut,       ///< Every node dies amid a burst. Pictures must be back 4 s after the power is.
  kGray,           ///< One router or hub is slow, lossy or flapping, which must cost no more than its death.
  kColdTakes,      ///< One fault of any kind amid a burst of takes of cold cameras.
  kSharedCameras,  ///< A venue's trouble is too much for one production's delay, and fits in another's.
  kGrayStorm,      ///< A storm with gray faults among the others.
  kLeases,        ///< Warm takes in one hub, while its routers and receivers stop, restart and lose the time.
  kDeadSources,   ///< Cameras and venues die under outputs with fallbacks, and now and then a router too.
  kSickMachines,  ///< One machine's network half works. If it is a twin or a router, that must cost nothing.
  kSickStorm,     ///< A storm with sick machines among the other faults.
  kOverload,      ///< One port or one node's workers get more than they can take. All is well 200 ms after.
  kSlices,     ///< One fault at a time, or a storm, with a delay so short that frames must leave in slices.
  kCascades,   ///< One fault at a time, or a storm, while productions take each other's outputs.
  kFollowers,  ///< One fault at a time, or a storm, while outputs follow another and are also cut by
               ///< themselves.
  kLines,      ///< Stated capacities and their policers, with one fault, bit errors or a passing policer.
};

inline const std::map<std::string, Scenario> kScenarios{{"single", Scenario::kSingle},
                                                        {"storm", Scenario::kStorm},
                                                        {"far-hubs", Scenario::kFarHubs},
                                                        {"power-cut", Scenario::kPowerCut},
                                                        {"gray", Scenario::kGray},
                                                        {"cold-takes", Scenario::kColdTakes},
                                                        {"shared-cameras", Scenario::kSharedCameras},
                                                        {"dead-sources", Scenario::kDeadSources},
                                                        {"gray-storm", Scenario::kGrayStorm},
                                                        {"leases", Scenario::kLeases},
                                                        {"sick-machines", Scenario::kSickMachines},
                                                        {"overload", Scenario::kOverload},
                                                        {"sick-storm", Scenario::kSickStorm},
                                                        {"slices", Scenario::kSlices},
                                                        {"cascades", Scenario::kCascades},
                                                        {"followers", Scenario::kFollowers},
                                                        {"lines", Scenario::kLines}};

std::string draw_drill(Scenario scenario, std::uint64_t seed);

}  // namespace framelock::sim
