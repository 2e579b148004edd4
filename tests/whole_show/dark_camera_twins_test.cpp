// A dark camera, while one of two twin receivers is dead or sick.
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "drill/file/drill_file.h"
#include "sim/show/play.h"

namespace framelock::sim {
namespace {

TEST(DarkCameraAtTwins, GivesRepeatsWithNoGapWhicheverFailsFirst) {
  spdlog::set_level(spdlog::level::off);
  for (const char* fault :
       {R"("kill")", R"("isolate")", R"("loss", loss = 0.3)", R"("delay", extra_ms = 100)"}) {
    for (const double at : {0.5, 1.1, 1.2, 2.0}) {
      const Outcome outcome = play(drill::parse_drill(fmt::format(
          R"(duration_s = 4
          video = {{ mbps = 0.1, sound_channels = 2 }}
          venue = [{{ name = "v1", cameras = 1 }}]
          hub = [{{ name = "a", receivers = 2 }}]
          production = [{{ name = "home", outputs = 1 }}]
          operators = {{ per_minute = 0 }}
          event = [{{ at_s = 1, for_s = 2, do = "camera_off", camera = "v1/cam1", excuses = ["v1/cam1"] }},
                   {{ at_s = {}, for_s = 1.5, node = "a/receiver", do = {} }}])",
          at, fault)));
      EXPECT_TRUE(outcome.passed()) << fault << " at " << at << '\n' << outcome.to_string();
      EXPECT_GE(outcome.verdict.excused_repeats, 100);
    }
  }
}

}  // namespace
}  // namespace framelock::sim
