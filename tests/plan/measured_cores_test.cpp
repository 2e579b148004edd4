// What `check` expects of the drills, against what they took on a quiet EPYC without AVX-512
// (journal/where-the-time-goes.md).
#include <gtest/gtest.h>

#include "drill/file/drill_file.h"
#include "drill/plan/staging.h"
#include "plan/machines.h"
#include "show/setting.h"

namespace framelock {
namespace {

struct Measured {
  std::string drill;
  double mbps = 0;
  std::optional<Role> role;  ///< Empty for all nodes.
  double cores = 0;
  double most_ratio = 0;
};

TEST(MeasuredCores, AreNearWhatCheckExpects) {
  // Where every camera is carried, the file says all that there is to do. Otherwise `check` allows for a
  // different camera on every program and preview, which the drills' operators do not choose.
  constexpr double kCarried = 1.2;
  constexpr double kOnDemand = 2;
  for (const Measured& run : std::vector<Measured>{{"every-camera", 200, Role::kRouter, 9.0, kCarried},
                                                   {"every-camera", 240, Role::kRouter, 10.0, kCarried},
                                                   {"every-camera", 200, Role::kVenue, 12.0, kCarried},
                                                   {"every-camera", 240, Role::kVenue, 13.4, kCarried},
                                                   {"every-camera", 200, {}, 22.2, kCarried},
                                                   {"768-flows", 110, {}, 13.5, kCarried},
                                                   {"768-flows", 150, {}, 17.8, kCarried},
                                                   {"kestrel", 300, Role::kRouter, 4.4, kOnDemand},
                                                   {"kestrel", 300, Role::kVenue, 2.3, 3.5},
                                                   {"kestrel", 300, {}, 8.4, 2.4},
                                                   {"long-haul", 300, {}, 12.1, kOnDemand},
                                                   {"uhd", 900, {}, 15.0, kOnDemand},
                                                   {"busy-hosts", 300, {}, 20, kOnDemand},
                                                   {"many-matches", 60, {}, 22.7, kOnDemand}}) {
    const drill::Drill drill = drill::parse_drill(read_text_file(SOURCE_DIR "/drills/" + run.drill + ".toml"),
                                                  run.drill, {.mbps = run.mbps});
    const drill::Staging staging(drill);
    const ShowPtr show = staging.whole_show(staging.opening());
    double busy = 0;
    double advised = 0;
    for (const auto& [id, machine] : estimate_machines(*show, traffic_range(*show))) {
      if (run.role && show->nodes.at(id).role != run.role) continue;
      busy += machine.busy_cores;
      advised += machine.usual_cores;
    }
    SCOPED_TRACE(testing::Message() << run.drill << " at " << run.mbps << ", which took " << run.cores);
    EXPECT_GT(busy, 0.9 * run.cores);
    EXPECT_LT(busy, run.most_ratio * run.cores);
    EXPECT_GT(advised, 1.8 * run.cores);
  }
}

}  // namespace
}  // namespace framelock
