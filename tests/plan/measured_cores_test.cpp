// What `check` advises for the drills, against what their nodes took on a quiet EPYC without AVX-512
// (journal/the-whole-load.md).
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "drill/file/drill_file.h"
#include "drill/plan/staging.h"
#include "plan/machines.h"
#include "show/setting.h"

namespace framelock {
namespace {

/// The cores that are advised for all the nodes of that role, over those that they `took`.
double margin(const std::string& name, double mbps, Role role, double took) {
  const drill::Drill drill =
      drill::parse_drill(read_text_file(SOURCE_DIR "/drills/" + name + ".toml"), name, {.mbps = mbps});
  const drill::Staging staging(drill);
  const ShowPtr show = staging.whole_show(staging.opening());
  double advised = 0;
  for (const auto& [id, machine] : estimate_machines(*show, traffic_range(*show))) {
    if (show->nodes.at(id).role == role) advised += machine.usual_cores;
  }
  EXPECT_GT(advised, 1.25 * took) << name << ", " << role_name(role);
  return advised / took;
}

TEST(MeasuredCores, AreAtLeastHalfOfTheAdvice) {
  EXPECT_LE(margin("every-camera", 300, Role::kVenue, 12.9), 2);
  EXPECT_LE(margin("every-camera", 300, Role::kRouter, 10.1), 2);
  EXPECT_LE(margin("every-camera", 300, Role::kReceiver, 1.4), 2);
  EXPECT_LE(margin("long-haul", 300, Role::kRouter, 5.5), 2);
}

TEST(MeasuredCores, KnownBugAreAtLeastHalfOfTheAdviceWithCopiesAndSlices) {
  for (const double each :
       {margin("768-flows", 200, Role::kVenue, 7.8), margin("768-flows", 200, Role::kRouter, 11.2),
        margin("long-haul", 300, Role::kVenue, 3.2), margin("uhd", 1500, Role::kVenue, 6.1),
        margin("uhd", 1500, Role::kRouter, 12.8)}) {
    EXPECT_LT(each, 4.5);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(each, 2), "each");
  }
}

}  // namespace
}  // namespace framelock
