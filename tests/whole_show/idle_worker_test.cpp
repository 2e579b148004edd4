#include <gtest/gtest.h>

#include "drill/file/drill_file.h"
#include "sim/show/play.h"

namespace framelock::sim {
namespace {

/// A cold camera's first frame may go only to the hub's other routers, so that no packet wakes the worker
/// that must fetch it. The other replica would hide the miss.
TEST(IdleWorker, FetchesTheFirstFrameOfACut) {
  const Outcome outcome = play(drill::parse_drill(R"(
    duration_s = 20
    video = { mbps = 0.1 }
    venue = [{ name = "v1", cameras = 24 }]
    hub = [{ name = "a", routers = 3, workers = 8 }]
    production = [{ name = "home", outputs = 1, survive = "router", delay_ms = 80 }]
    network = { protection = "duplicate", paths = 2, delay_ms = [2, 10], loss = 0 }
    operators = { per_minute = 600, zipf = 0 })"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_EQ(outcome.verdict.least_replica_share, 1);
}

}  // namespace
}  // namespace framelock::sim
