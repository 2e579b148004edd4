// A standby in another hub sends each small frame as up to four copies.
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

/// The long delay gives it many frames to catch up with.
TEST(FarStandby, CatchesUpWithinAPortForSevenCopies) {
  spdlog::set_level(spdlog::level::off);
  for (int seed = 1; seed <= 4; ++seed) {
    const std::string drill = fmt::format(R"(
        seed = {}
        duration_s = 2.5
        video = {{ mbps = 10 }}
        venue = [{{ name = "v1", cameras = 4 }}]
        hub = [{{ name = "a", routers = 1 }}, {{ name = "b", routers = 1 }}, {{ name = "c", routers = 1 }}]
        production = [{{ name = "world", outputs = 4, delay_ms = 800 }}]
        operators = {{ count = 1, per_minute = 0 }}
        event = [{{ at_s = 0, do = "limit", node = "a/receiver", mbps = 280, queue_ms = 10 }},
                 {{ at_s = 1, do = "kill", node = "a/r1" }}])",
                                          seed);
    EXPECT_EQ(play(drill::parse_drill(drill)).verdict.repeats, 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace framelock::sim
