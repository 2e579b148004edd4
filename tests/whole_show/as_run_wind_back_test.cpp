// The as-run log of a schedule that ran on clocks which were ahead, and has been wound back.
#include <fmt/format.h>

#include "as_run_rig.h"
#include "desk/api/as_run_text.h"

namespace framelock::sim {
namespace {

using testing::SizeIs;

constexpr Duration kAhead = 5min;

/// The show starts again on clocks that are ahead, and has one cut. It then starts on right ones, by
/// an order. a/r3 lives through that, paused.
class WoundBackLog : public testing::Test {
 protected:
  WoundBackLog() {
    studio.world.run_for(8s);
    ahead = studio.press(Take{to(2)}).frame;
    studio.world.run_for(30s);
    EXPECT_FALSE(studio.view().live);
    studio.desk().post([&](MonoTime now) { studio.desk().order_start(now, kHome); });
    studio.world.run_for(10s);
    EXPECT_GT(ahead, studio.leaving_in(kAhead - 1min));
  }

  Studio studio{fmt::format(R"({{ at_s = 2, for_s = 1, do = "kill", node = ["a", {0}] }},
                               {{ at_s = 2.5, for_s = 18, do = "clock_step", ms = {1}, node = ["a", {0}] }},
                               {{ at_s = 19.9, for_s = 6, do = "pause", node = "a/r3" }},
                               {{ at_s = 20, for_s = 1, do = "kill", node = ["a/r1", "a/r2", {0}] }})",
                            R"("v1", "a/desk", "b/desk", "a/receiver")", kAhead / 1ms)};
  FrameNumber ahead = 0;
  const AsRunQuery annas{{.operators = {"anna"}}};
};

TEST_F(WoundBackLog, ARouterThatLivedThroughItLogsTheNextCut) {
  kill(studio, "a/r2");
  studio.shown(studio.press(Take{to(3)}).frame);
  kill(studio, "a/r1");
  EXPECT_THAT(fetch(studio, annas).cuts, SizeIs(2));
}

TEST_F(WoundBackLog, ARouterThatLivedThroughItDoesNotVouchForTimeToCome) {
  kill(studio, "a/r1");
  kill(studio, "a/r2");
  studio.world.run_for(5s);
  EXPECT_THAT(fetch(studio, annas, true).missing, testing::ElementsAre("home"));
}

TEST_F(WoundBackLog, CutsThatAreDatedAheadAreCopiedToNewDisks) {
  for (const std::string& router : kRouters) replace_disk(studio, router, studio.show);
  EXPECT_THAT(fetch(studio, annas).cuts, SizeIs(1));
}

TEST_F(WoundBackLog, ACutOnTheFrameOfOneThatIsDatedAheadIsLoggedAfterIt) {
  ASSERT_EQ(studio.press(Take{to(3), ahead, ahead, true}).result, Result::kAck);
  studio.world.run_for(kAhead);
  const std::vector<AsRun> cuts = fetch(studio, annas).cuts;
  ASSERT_THAT(cuts, SizeIs(2));
  EXPECT_EQ(cuts.back().frame(), ahead);
  EXPECT_EQ(cuts.back().sources.at(0).name, "v1/cam3");

  // A router that makes the row again, from the schedule, makes the same one.
  restart(studio, kRouters, studio.show);
  replace_disk(studio, "a/r1", studio.show);
  EXPECT_EQ(fetch(studio, annas).cuts, cuts);
}

TEST_F(WoundBackLog, ARowThatIsDatedAheadNeverPassesForWhatIsOnAir) {
  studio.shown(studio.press(Take{to(3)}).frame);
  studio.world.run_for(kAhead);
  for (const FrameNumber frame : {ahead, kForever}) {
    const AsRunQuery last{.search = {.outputs = {name_of_the_day("home/out1")}, .last_frame = frame},
                          .most = 1};
    EXPECT_EQ(fetch(studio, last).cuts.at(0).sources.at(0).name, "v1/cam3");
  }
  EXPECT_THAT(fetch(studio, annas).cuts, SizeIs(2));
}

TEST_F(WoundBackLog, TwoRoutersVouchForItAfterAnOrderlyStop) {
  studio.shown(studio.press(Take{to(3)}).frame);
  studio.world.run_for(10s);
  stop_in_order(studio, kRouters);
  for (const std::string router : {"a/r1", "a/r2"}) start(studio, router, studio.show);
  studio.world.run_for(10s);
  EXPECT_THAT(fetch(studio, annas).cuts, SizeIs(2));
}

TEST_F(WoundBackLog, ARowThatIsDatedAheadKeepsItsFrameButComesBeforeThoseThatAiredAfterIt) {
  const FrameNumber last = studio.press(Take{to(3)}).frame;
  studio.shown(last);
  EXPECT_EQ(fetch(studio, {}).cuts.back().frame(), last);
  const std::vector<AsRun> cuts = fetch(studio, annas).cuts;
  ASSERT_THAT(cuts, testing::ElementsAre(testing::Property(&AsRun::frame, ahead),
                                         testing::Property(&AsRun::frame, last)));
  EXPECT_THAT(as_run_json({cuts[0]}, ""), testing::HasSubstr(R"("dated_ahead":true)"));
  EXPECT_THAT(as_run_json({cuts[1]}, ""), testing::Not(testing::HasSubstr("dated_ahead")));
}

}  // namespace
}  // namespace framelock::sim
