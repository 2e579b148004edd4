// What routers say of the two faults that can give a production two histories.
#include "schedule/ledger.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;

TEST(TwoHistories, BothStayersNameARouterThatRanOnACloneAndNoOther) {
  for (const std::string event : {R"(do = "twin", disk = "kept")", R"(do = "twin", disk = "empty")", ""}) {
    SCOPED_TRACE(event);
    Studio studio(event.empty() ? "" : R"({ at_s = 1, for_s = 9, node = "a/r1", )" + event + " }");
    if (event.empty()) {
      stop(studio, {"a/r1"});
      start(studio, {"a/r1"});
    }
    studio.world.run_for(8s);
    for (const char* stayer : {"a/r2", "a/r3"})
      EXPECT_EQ(alarms(studio, stayer, "store_cloned").empty(), !event.ends_with(R"("kept")")) << stayer;
  }
}

TEST(TwoHistories, ARouterThatAloneHeldABookingSaysSoAndKeepsItsCopy) {
  Studio studio;
  Disk& first = studio.cluster.disk(id_of("a/r1"));
  stop(studio, {"a/r2"});
  const Disk::Contents snapshot = first.contents;
  const Disk::Contents desks_snapshot = studio.cluster.disk(id_of("a/desk")).contents;
  const FrameNumber booking = book(studio, to(3));
  studio.world.run_for(2s);
  stop(studio, {"a/r1", "a/r3", "a/desk"});
  first.contents = snapshot;
  studio.cluster.disk(id_of("a/desk")).contents = desks_snapshot;
  start(studio, {"a/r1", "a/r2", "a/desk"});
  studio.world.run_for(10s);
  ASSERT_TRUE(studio.view().live);
  ASSERT_FALSE(studio.view().view->outputs.at(kOutput).cuts.contains(booking));

  start(studio, {"a/r3"});
  studio.world.run_for(4s);
  EXPECT_THAT(alarms(studio, "a/r3", "schedule_forked"), HasSubstr("acknowledged commands"));
  EXPECT_EQ(alarms(studio, "a/r3", "schedule_not_joined") + alarms(studio, "a/r1", "schedule_forked"), "");
  restart(studio, {"a/r3"});
  const Buffer copy = studio.cluster.disk(id_of("a/r3")).get("other-history/home").value();
  EXPECT_TRUE(schedule::Ledger::read(copy).value().state.outputs.at(kOutput).cuts.contains(booking));
}

TEST(TwoHistories, ARouterThatOnlyMissedAStartSaysNothing) {
  Studio studio;
  book(studio, to(3));
  studio.world.run_for(2s);
  stop(studio, kRouters);
  start(studio, {"a/r1", "a/r2"});
  studio.world.run_for(10s);
  ASSERT_TRUE(studio.view().live);
  start(studio, {"a/r3"});
  studio.world.run_for(4s);
  EXPECT_EQ(alarms(studio, "a/r3", "schedule_not_joined") + alarms(studio, "a/r3", "schedule_forked"), "");
}

/// a/r1 and a/r2 are cut off from a/r3 and the second a/r1. All four reach both desks.
TEST(TwoHistories, ACloneBehindAPartitionStartsNoSecondSchedule) {
  const auto schedules_with = [](const std::string& disk) {
    Studio studio(R"({ at_s = 1, for_s = 60, node = "a/r1", do = "twin", disk = ")" + disk + "\" }");
    const auto side_of = [&](const Machine& machine) {
      if (machine.config().role != Role::kRouter) return 0;
      return &machine == &machine_of(studio, "a/r1") || machine.config().name == "a/r2" ? 1 : -1;
    };
    studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
      return std::ranges::none_of(studio.world.machines(), [&](const Machine& other) {
        return side_of(sender) * side_of(other) < 0 &&
               std::ranges::count(other.config().paths, batch.peer, &Endpoint::address) > 0;
      });
    };
    studio.world.run_for(1s);
    restart(studio, {"a/r3"});
    studio.world.run_for(5s);
    studio.world.tap = nullptr;
    EXPECT_EQ(alarms(studio, "a/r3", "store_cloned").empty(), disk == "empty");
    return std::ranges::count_if(Names{"a/r2", "a/r3"}, [&](const std::string& router) {
      Machine& machine = machine_of(studio, router);
      return std::ranges::any_of(machine.node()->status(machine.now()).metrics, [](const Metric& metric) {
        return metric.name == "schedule_on_time" && metric.labels.at("production") == "home" &&
               metric.value == 1;
      });
    });
  };
  ASSERT_EQ(schedules_with("empty"), 1);
  EXPECT_EQ(schedules_with("kept"), 1);
}

}  // namespace
}  // namespace framelock::sim
