// What a schedule keeps when it has run on clocks that were ahead, and an order winds it back.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "studio.h"

namespace framelock::sim {
namespace {

/// A test begins while the show runs an hour ahead.
class WindBack : public testing::Test {
 protected:
  WindBack() { studio.world.run_for(8s); }

  void restart_on_the_right_time() {
    studio.world.run_for(30s);
    ASSERT_FALSE(studio.view().live);
    studio.desk().post([&](MonoTime now) { studio.desk().order_start(now, kHome); });
    studio.world.run_for(5s);
  }

  Studio studio{fmt::format(R"({{ at_s = 2, for_s = 1, do = "kill", {0} }},
                               {{ at_s = 2.5, for_s = 18, do = "clock_step", ms = 3600000, {0} }},
                               {{ at_s = 20, for_s = 1, do = "kill", {0} }})",
                            R"(node = ["a", "v1", "a/desk", "b/desk", "a/receiver"])")};
};

TEST_F(WindBack, ABookingThatAiredAfterTheLastCommandStaysOnAirAndIsNotBookedAgain) {
  const FrameNumber booked = studio.press(Take{to(2)}).frame + 100;
  ASSERT_EQ(studio.press(Take{to(3), booked, booked, true}).result, Result::kAck);
  restart_on_the_right_time();
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam3");
  EXPECT_FALSE(studio.view().view->outputs.at(kOutput).cuts.contains(booked));
}

TEST_F(WindBack, APreviewFromBeforeCanBeTakenAndChanged) {
  ASSERT_EQ(studio.press(Preview{to(2)}).result, Result::kAck);
  restart_on_the_right_time();
  const Answer take = studio.press(Take{{{kOutput, {}}}});
  ASSERT_EQ(take.result, Result::kAck);
  EXPECT_EQ(studio.shown(take.frame), "v1/cam2");
  EXPECT_EQ(studio.press(Preview{to(3)}).result, Result::kAck);
}

}  // namespace
}  // namespace framelock::sim
