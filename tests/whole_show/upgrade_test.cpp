// The first start after an upgrade from a release that had no eras.
#include "migration/origins.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;

class FirstEra : public testing::Test {
 protected:
  FirstEra() { stop(studio, kRouters); }

  /// Their stores are as a migration leaves them, with camera 2 on air.
  void migrate(const Names& routers, FrameNumber tick = 1000) {
    schedule::Ledger ledger;
    ledger.state.rate = studio.show->rate;
    ledger.begin(migration::with_origin({.number = 2}, 7), tick);
    ledger.next += 10;
    ledger.state.outputs[kOutput].cuts = {{0, {{id_of("v1/cam2")}}}};
    for (const std::string& router : routers)
      studio.cluster.disk(id_of(router)).contents.schedules[kHome].snapshot = encode(ledger);
  }
  /// The catalogue has routers of its own.
  void found_with(const Names& routers) {
    start(studio, routers);
    ShowFile file = studio.cluster.engineer().first_version().file;
    file.pins.catalogue = {id_of("a/r4"), id_of("a/r5"), id_of("a/r6")};
    studio.cluster.engineer().sign(file);
    studio.desk().apply(file, [](const ApplyAnswer& /*answer*/) {});
    studio.world.run_for(20s);
    EXPECT_FALSE(studio.view().live);
  }
  void order() {
    studio.desk().post([this](MonoTime now) { studio.desk().order_start(now, kHome); });
  }
  void move() {
    const std::string text =
        replaced(text_at(studio), "output = [", "routers = [\"a/r4\", \"a/r5\", \"a/r6\"]\noutput = [");
    ASSERT_EQ(apply_text(studio, text).result, ApplyResult::kApplied);
  }
  void expect_schedule_kept() {
    studio.world.run_for(20s);
    EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam2");
  }

  Studio studio{"", "", 0.1, 0, "", "", 6, false};
};

TEST_F(FirstEra, OnOneStoreAndTwoEmptyOnesNeedsAnOrder) {
  migrate({"a/r1"});
  found_with(kRouters);
  EXPECT_THAT(alarms(studio, "a/r1", "start_needs_order"), HasSubstr("Only one of its routers"));
  order();
  expect_schedule_kept();
}

TEST_F(FirstEra, WindsNoScheduleBackWithoutAnOrder) {
  migrate(kRouters, studio.leaving_in(1h));
  found_with(kRouters);
  EXPECT_THAT(alarms(studio, "a/r1", "schedule_ahead"), HasSubstr("ahead of show time"));
  order();
  expect_schedule_kept();
}

TEST_F(FirstEra, OfAProductionThatIsMovedFirstKeepsWhatTwoOldRoutersHave) {
  migrate(kRouters);
  found_with({"a/r1", "a/r2"});
  move();
  expect_schedule_kept();
}

TEST_F(FirstEra, OfAProductionThatIsMovedFirstWaitsForItsOldRouters) {
  migrate(kRouters);
  found_with({});
  move();
  studio.world.run_for(10s);
  EXPECT_FALSE(studio.view().live);
  start(studio, kRouters);
  expect_schedule_kept();
}

}  // namespace
}  // namespace framelock::sim
