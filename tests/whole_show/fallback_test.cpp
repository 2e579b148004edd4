// A source dies under an output that has a fallback.
#include "schedule/fallback.h"

#include <gtest/gtest-spi.h>

#include "router/router.h"
#include "whole_show/studio.h"

namespace framelock::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

const Id kSafe = id_of("safe");
const Id kGuarded = id_of("safe/out1");

/// A second production, whose output is cut to `cameras` before the events begin.
struct Guarded : Studio {
  Guarded(const std::string& fallback, const std::string& events,
          const std::vector<std::string>& cameras = {"v1/cam2"}, double mbps = 0.1)
      : Studio(events,
               fmt::format(R"(, {{ name = "safe", outputs = 1, layers = {}, fallback = [{}] }})",
                           cameras.size(), fallback),
               mbps) {
    take(cameras);
  }

  Answer command(Action action) {
    return submit(
        {.operator_name = "anna", .sender = "anna", .production = kSafe, .action = std::move(action)});
  }
  void take(const std::vector<std::string>& cameras) {
    Sources sources;
    std::ranges::transform(cameras, std::back_inserter(sources), id_of);
    EXPECT_EQ(command(Take{{{kGuarded, sources}}}).result, Result::kAck);
  }

  const drill::Stream& handed_on() const { return record.streams.at({kGuarded, id_of("a/receiver")}); }
  std::string on_air() const {
    std::string names;
    for (const drill::Layer& layer : handed_on().layers_of(handed_on().rows.back()))
      names += (names.empty() ? "" : "+") + show->name_of(layer.camera);
    return handed_on().rows.back().picture ? names : "a repeat";
  }
  std::ptrdiff_t repeats_since(ShowTime time) const {
    return std::ranges::count_if(handed_on().rows,
                                 [&](const auto& row) { return row.at >= time && !row.picture; });
  }
  std::vector<AsRun> fallbacks() {
    std::vector<AsRun> log = as_run(0, 100).value();
    std::erase_if(log, [](const AsRun& cut) { return cut.cause != AsRun::Cause::kFallback; });
    return log;
  }
  std::set<std::string> alarms() {
    std::set<std::string> kinds;
    for (const auto& [node, bytes] : statuses()) {
      for (const Status status = decode<Status>(bytes).value(); const Alarm& alarm : status.alarms)
        kinds.insert(alarm.kind);
    }
    return kinds;
  }
};

std::string off(int camera, double at_s, double for_s = 100) {
  return fmt::format(R"({{ at_s = {}, for_s = {}, do = "camera_off", camera = "v1/cam{}" }},)", at_s, for_s,
                     camera);
}
std::string killed(const std::string& node, double at_s, double for_s = 100) {
  return fmt::format(R"({{ at_s = {}, for_s = {}, do = "kill", node = "{}" }},)", at_s, for_s, node);
}

/// Heavy loss has the venue shed its idle cameras, and then the one on air dies.
void expect_while_shed(const std::string& fallback, const std::string& chosen) {
  Guarded studio(
      fallback,
      off(2, 1) +
          R"({ at_s = 0.3, for_s = 3, do = "loss", site = "v1", loss = 0.3, loss_burst = 1, one_way = true })",
      {"v1/cam2"}, 40);
  studio.world.run_for(2s);
  ASSERT_THAT(studio.alarms(), Contains("congested"));
  studio.world.run_for(2s);
  EXPECT_EQ(studio.on_air(), chosen);
  EXPECT_EQ(studio.fallbacks().size(), 1);
}

TEST(Fallback, PassesOverACameraThatIsShed) { expect_while_shed(R"("v1/cam4", "bars")", "still/bars"); }

TEST(Fallback, GoesToACameraThatIsShedForWantOfAnother) { expect_while_shed(R"("v1/cam4")", "v1/cam4"); }

/// A router may choose a camera before it hears that the venue has shed it.
TEST(Fallback, KnownBugIsAsQuickThoughItsVenueIsSqueezedJustThen) {
  const auto repeats = [](double dies_at_s, double squeezed_at_s = 1.5) {
    Guarded studio(
        R"("v1/cam4", "bars")",
        off(2, dies_at_s) +
            fmt::format(R"({{ at_s = {}, for_s = 3, do = "limit", site = "v1", mbps = 30, one_way = true }})",
                        squeezed_at_s),
        {"v1/cam2"}, 40);
    const ShowTime start = studio.world.now();
    studio.world.run_for(2500ms);
    // Those until the fallback, and none that the squeeze costs afterwards.
    const auto& rows = studio.handed_on().rows;
    const auto first =
        std::ranges::find_if(rows, [&](const auto& row) { return row.at >= start && !row.picture; });
    return std::find_if(first, rows.end(), [](const auto& row) { return row.picture; }) - first;
  };
  const std::ptrdiff_t usual = repeats(0.8) + 1;
  ASSERT_LE(repeats(0.1), usual);
  std::ptrdiff_t most = 0;
  // Steps of a frame can miss the race, so the squeeze is moved too.
  for (const double squeezed_at_s : {1.51, 1.55, 1.5, 1.53}) {
    for (int step = 0; step < 15 && most <= usual + 1; ++step)
      most = repeats(0.46 - step * 0.02, squeezed_at_s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(most, usual + 1), "most");
}

TEST(Fallback, IsOneCutOnOneFrameOfBothReplicasAndStaysWhenTheCameraReturns) {
  Guarded studio(R"("v1/cam4")", off(2, 1, 3));
  const ShowTime start = studio.world.now();
  studio.command(Lock{kGuarded});
  studio.world.run_for(6s);

  const std::vector<AsRun> log = studio.fallbacks();
  ASSERT_EQ(log.size(), 1U);
  EXPECT_EQ(log[0].operator_name, kFallbackOperator);
  EXPECT_EQ(log[0].sources.at(0).name, "v1/cam4");
  for (const Id replica : studio.show->outputs.at(kGuarded).replicas) {
    const drill::Stream& copies = studio.record.streams.at({kGuarded, id_of("a/receiver"), replica});
    const auto first = std::ranges::find_if(copies.rows, [&](const drill::Row& row) {
      return row.picture && copies.layers_of(row)[0].camera == id_of("v1/cam4") && row.at > start + 1s;
    });
    EXPECT_EQ(first->frame, log[0].frame());
  }
  // A cold cut would take a further 13 frames.
  EXPECT_THAT(studio.repeats_since(start), testing::AllOf(testing::Ge(50), testing::Le(60)));
  EXPECT_EQ(studio.on_air(), "v1/cam4");
  EXPECT_THAT(studio.alarms(), Contains("on_fallback"));

  studio.take({"v1/cam2"});
  studio.world.run_for(1s);
  EXPECT_THAT(studio.alarms(), Not(Contains("on_fallback")));
}

TEST(Fallback, AReplicaKnowsWhichStillIsOnAirAndIsToBeMadeFirst) {
  Guarded studio(R"("bars", "black")", off(2, 1, 3));
  const Id replica = studio.show->outputs.at(kGuarded).replicas[0];
  const auto& router = dynamic_cast<Router&>(*studio.cluster.machine(replica).node());
  const FrameNumber frame = studio.leaving_in(1h);
  ASSERT_EQ(studio.command(Take{{{kGuarded, {id_of("v1/cam3")}}}, frame, frame, true}).result, Result::kAck);
  EXPECT_THAT(router.sources_on_air(), Not(Contains(id_of("still/bars"))));
  studio.world.run_for(3s);
  ASSERT_EQ(studio.on_air(), "still/bars");
  EXPECT_THAT(router.sources_on_air(), testing::UnorderedElementsAre(id_of("still/bars"), id_of("v1/cam1")));
}

TEST(Fallback, IsNotMadeForAShorterGap) {
  Guarded studio(R"("black")", off(2, 1, 0.9) + off(2, 2, 0.9));
  studio.world.run_for(5s);
  EXPECT_THAT(studio.fallbacks(), IsEmpty());
}

// Frames of 10 Mbit/s come in shares, which a replica must fetch.
TEST(Fallback, IsNotMadeWhileTheReceiverIsAway) {
  Guarded studio(R"("bars")", killed("a/receiver", 0.5, 13), {"v1/cam2"}, 10);
  studio.world.run_for(16s);
  EXPECT_EQ(studio.on_air(), "v1/cam2");
  EXPECT_THAT(studio.fallbacks(), IsEmpty());
}

TEST(Fallback, ReplacesOnlyTheDeadLayer) {
  Guarded studio(R"("bars")", off(3, 1), {"v1/cam2", "v1/cam3"});
  studio.world.run_for(3s);
  EXPECT_EQ(studio.on_air(), "v1/cam2+still/bars");
}

TEST(Fallback, PassesOverADeadCameraAndNeedsNoVenueForAStill) {
  Guarded studio(R"("v1/cam3", "v1/cam4", "black")", off(3, 0) + off(2, 1) + killed("v1", 4));
  studio.world.run_for(3s);
  EXPECT_EQ(studio.on_air(), "v1/cam4");
  studio.world.run_for(3s);
  EXPECT_EQ(studio.on_air(), "still/black");
  EXPECT_EQ(studio.fallbacks().size(), 2U);
}

TEST(Fallback, PassesOverACameraAtTheVenueThatHasJustBeenLost) {
  Guarded studio(R"("v1/cam4", "black")", killed("v1", 1));
  const ShowTime start = studio.world.now();
  studio.world.run_for(5s);
  EXPECT_EQ(studio.on_air(), "still/black");
  EXPECT_EQ(studio.fallbacks().size(), 1U);
  EXPECT_LE(studio.repeats_since(start), 60);
}

TEST(Fallback, ThatIsDeadRaisesAnAlarmAndIsTakenWhenItReturns) {
  Guarded studio(R"("v1/cam4")", off(4, 0, 4) + off(2, 1));
  studio.world.run_for(3s);
  EXPECT_THAT(studio.alarms(), Contains("fallback_dead"));
  EXPECT_THAT(studio.fallbacks(), IsEmpty());
  studio.world.run_for(3s);
  EXPECT_EQ(studio.on_air(), "v1/cam4");
  EXPECT_THAT(studio.alarms(), Not(Contains("fallback_dead")));
}

TEST(Fallback, GoesBackUpTheListToOneThatHasReturned) {
  Guarded studio(R"("v1/cam3", "v1/cam4")", off(3, 0, 4) + off(2, 1) + off(4, 5));
  studio.world.run_for(4s);
  ASSERT_EQ(studio.on_air(), "v1/cam4");
  studio.world.run_for(3s);
  EXPECT_EQ(studio.on_air(), "v1/cam3");
}

TEST(Fallback, GoesBackToOneThatWasTriedInVainAsSoonAsItsFramesAreInTime) {
  Guarded studio(
      R"("v1/cam3", "v1/cam4")",
      off(4, 5) + R"({ at_s = 1, for_s = 5, do = "delay", site = "v1", extra_ms = 300, one_way = true })");
  studio.world.run_for(6s);
  ASSERT_EQ(studio.on_air(), "a repeat");
  studio.world.run_for(1500ms);
  EXPECT_EQ(studio.on_air(), "v1/cam3");
  EXPECT_EQ(studio.fallbacks().size(), 3);
}

TEST(Fallback, LetsAnOperatorTakeTheDeadCameraBackUntilItHasLivedAndDiedAgain) {
  Guarded studio(R"("black")", off(2, 1, 19) + off(2, 22));
  studio.world.run_for(3s);
  studio.take({"v1/cam2"});
  studio.world.run_for(15s);
  EXPECT_EQ(studio.on_air(), "a repeat");
  studio.world.run_for(3s);
  EXPECT_EQ(studio.on_air(), "v1/cam2");
  studio.world.run_for(3s);
  EXPECT_EQ(studio.on_air(), "still/black");
}

TEST(Fallback, IsMadeWithAnyOneRouterDead) {
  for (const auto* router : {"a/r1", "a/r2", "a/r3"}) {
    Guarded studio(R"("black")", killed(router, 1) + off(2, 1));
    studio.world.run_for(2600ms);
    EXPECT_EQ(studio.on_air(), "still/black") << router;
  }
}

TEST(Fallback, WaitsLongerAfterAColdStartForVenuesToComeUp) {
  Guarded patient(R"("black")", killed("a", 1, 1) + killed("v1", 1, 7));
  patient.world.run_for(15s);
  EXPECT_EQ(patient.on_air(), "v1/cam2");

  Guarded bereft(R"("black")", killed("a", 1, 1) + killed("v1", 1));
  bereft.world.run_for(15s);
  EXPECT_EQ(bereft.on_air(), "still/black");
}

/// A still needs no capture, so a replica could send it long before a receiver has room for it.
TEST(Fallback, ToAStillAirsThoughTicksAreCommittedLongBeforeCapture) {
  spdlog::set_level(spdlog::level::off);
  const drill::Drill drill = drill::parse_drill(R"(
      video = { mbps = 0.1 }
      venue = [{ name = "v1", cameras = 2 }]
      hub = [{ name = "a" }, { name = "b", routers = 0 }]
      network = { delay_ms = 40, loss = 0 }
      event = [{ at_s = 1, for_s = 100, do = "camera_off", camera = "v1/cam1" }]
      [[production]]
      name = "safe"
      outputs = 1
      survive = "router"
      deliver = ["a", "b"]
      slack_ms = 400
      fallback = "black")");
  const drill::Staging staging(drill);
  World world(staging.network());
  drill::Record record;
  SimCluster cluster(drill, staging, world, record);
  world.run_for(4s);
  cluster.start_events();
  world.run_for(6s);
  for (const auto* receiver : {"a/receiver", "b/receiver"}) {
    const auto last_second = std::span(record.streams.at({kGuarded, id_of(receiver)}).rows).last(50);
    EXPECT_EQ(std::ranges::count(last_second, true, &drill::Row::picture), 50) << receiver;
  }
}

TEST(Fallback, IsNotMadeByAReplicaThatIsCutOffFromTheVenueAndFromItsFellow) {
  for (const std::string also : {"", R"({ at_s = 0, do = "cut", between = ["a", "b"] })"}) {
    spdlog::set_level(spdlog::level::off);
    const drill::Drill drill = drill::parse_drill(R"(
        video = { mbps = 0.1 }
        venue = [{ name = "v1", cameras = 2 }]
        hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
        network = { delay_ms = 40, loss = 0 }
        production = [{ name = "safe", outputs = 1, deliver = ["a", "b"], fallback = "black", fallback_after_ms = 100 }]
        event = [{ at_s = 1, do = "cut", between = ["v1", "b"] }, )" +
                                                  also + "]");
    const drill::Staging staging(drill);
    World world(staging.network());
    drill::Record record;
    SimCluster cluster(drill, staging, world, record);
    world.run_for(4s);
    cluster.start_events();
    world.run_for(6s);
    EXPECT_FALSE(record.streams.at({kGuarded, id_of("b/receiver"), id_of("b/r1")}).rows.back().picture);
    const drill::Stream& home = record.streams.at({kGuarded, id_of("a/receiver")});
    ASSERT_TRUE(home.rows.back().picture);
    EXPECT_THAT(home.layers_of(home.rows.back()),
                ElementsAre(testing::Field(&drill::Layer::camera, id_of("v1/cam1"))));
  }
}

}  // namespace
}  // namespace framelock::sim
