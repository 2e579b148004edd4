// The routers crash as soon as an unlock has been answered, while the third disk still has the lock.
#include <gtest/gtest-spi.h>

#include "as_run_rig.h"

namespace framelock::sim {
namespace {

/// They start on a file with another production, which could not air the last one's cut.
class LateUnlock : public testing::Test {
 protected:
  LateUnlock() {
    studio.press(Take{to(2)});
    studio.press(Lock{kOutput});
    studio.world.run_for(1s);
    disk_of(studio, "a/r3").holds_up_schedules = true;
    EXPECT_EQ(studio.press(Lock{.output = kOutput, .locked = false}).result, Result::kAck);
    const std::string text = replaced(studio.staging.show_text(studio.staging.opening()), "cam2", "goal");
    restart(studio, kRouters, parse_show(replaced(text, "\"home\"", "\"final\"")));
  }

  Studio studio;
};

TEST_F(LateUnlock, KnownBugAProductionThatCouldNotAirTheLastOnesCutNeedsAnOrder) {
  Machine& machine = studio.cluster.machine(id_of("a/r1"));
  const Status status = machine.node()->status(machine.now());
  const bool waits = std::ranges::count(status.alarms, "start_needs_order", &Alarm::kind) > 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(waits), "waits");
}

}  // namespace
}  // namespace framelock::sim
