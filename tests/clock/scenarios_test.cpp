// One short scenario for each way in which time goes wrong. Every link has a drill's jitter and loss.
// London and Madrid have two timekeepers each (r1 and r2), and Oslo has one.
#include <gtest/gtest-spi.h>

#include "clock/clock_rig.h"
#include "node/time_note.h"

namespace framelock {
namespace {

using Kind = NetworkEvent::Kind;
using testing::HasSubstr;

std::string with_host_clock_at_v1() {
  return replaced(rig_show(), "name = \"v1\"", "name = \"v1\"\nclock = \"host\"");
}

TEST(Clock, PowerReturnsEverywhere) {
  ClockRig rig(replaced(rig_show(), "[20, 40, 60, 80]", "80"));
  rig.start_site();
  EXPECT_LT(rig.lock(), 1s);
  EXPECT_THAT(rig.watch(20s), StaysWithin(1ms));
  EXPECT_EQ(rig.alarms("v1") + rig.alarms("london/r1"), "");
}

TEST(Clock, HostsAreAMinuteOffAndDrift) {
  ClockRig rig;
  rig.set_clocks("london", -60s, 200);
  rig.set_clocks("v1", 60s, -200);
  rig.set_clocks("v2", -2500ms, 100);
  rig.start_site();
  EXPECT_LT(rig.lock(), 1s);
  EXPECT_THAT(rig.watch(60s), StaysWithin(1ms));
  EXPECT_THAT(rig.alarms("london/r1", "host_clock"),
              HasSubstr("behind the timekeepers' time, and is not followed"));
}

TEST(Clock, OneHubIsMissingAtTheStart) {
  ClockRig rig;
  for (const auto* site : {"madrid", "oslo", "v1"}) rig.start_site(site);
  EXPECT_LT(rig.lock(), 1s);
  EXPECT_THAT(rig.watch(5s), StaysWithin(1ms));
}

TEST(Clock, AHubStartsAlone) {
  ClockRig rig;
  rig.start_site("oslo");
  EXPECT_LT(rig.lock(), 3500ms);
  EXPECT_THAT(rig.watch(5s), StaysWithin(1ms));
}

TEST(Clock, NoTimekeeperMeansNoLock) {
  ClockRig rig;
  for (const auto* name : {"v1", "london/r3", "london/desk", "london/receiver"}) rig.start(name);
  rig.world.run_for(10s);
  for (const auto* name : {"v1", "london/r3", "london/desk", "london/receiver"}) {
    EXPECT_THAT(rig.alarms(name, "clock_unlocked"), HasSubstr("off the air"));
  }
}

TEST(Clock, AHubIsLostAndComesBackWithAWrongClock) {
  for (const auto* hub : {"london", "madrid", "oslo"}) {
    ClockRig rig;
    rig.settle();
    for (sim::Machine* each : rig.machines(hub)) each->kill();
    EXPECT_THAT(rig.watch(20s), StaysWithin(1ms)) << hub;
    rig.set_clocks(hub, -1h, 200);
    rig.start_site(hub);
    EXPECT_LT(rig.lock(), 1s);
    EXPECT_THAT(rig.watch(20s), StaysWithin(1ms)) << hub;
  }
}

TEST(Clock, ATrueHubIsLostWhileAnotherIsWrong) {
  ClockRig rig;
  rig.set_clocks("madrid", 60s, 200);
  rig.settle(60s);
  for (sim::Machine* each : rig.machines("london")) each->kill();
  EXPECT_THAT(rig.watch(60s), StaysWithin(1ms));
}

TEST(Clock, EveryTimekeeperRestartsWhileDesksStayOnAir) {
  ClockRig rig;
  rig.settle();
  for (sim::Machine* each : rig.machines()) {
    if (each->config().role != Role::kRouter) continue;
    each->step_clock(10s);
    each->start<BareNode>(rig.show);
  }
  EXPECT_LT(rig.lock(), 1s);
  EXPECT_THAT(rig.watch(3s), StaysWithin(1ms));
}

TEST(Clock, ATimekeeperRestartsWhileOnlyAFarDeskIsOnAir) {
  ClockRig rig(small_show() + hub_text("madrid", 2, 0));
  rig.start_site();
  rig.world.run_for(20s);
  for (sim::Machine* each : rig.machines("london")) each->kill();
  rig.set_clocks("london", 10s);
  rig.start("london/r1");
  EXPECT_LT(rig.lock(), 2500ms);
  EXPECT_THAT(rig.watch(3s), StaysWithin(2ms));
}

TEST(Clock, AHostClockStepsOnAir) {
  ClockRig rig;
  rig.settle();
  rig.set_clocks("v1", 900ms);
  rig.set_clocks("london", -5s);
  EXPECT_THAT(rig.watch(20s), StaysWithin(1ms));
}

TEST(Clock, ATimeDaemonSlewsAHostOnAir) {
  for (const double ppm : {83'333, 5000, 400}) {
    ClockRig rig;
    rig.settle();
    rig.machine("v1").slew_clock(300ms, ppm);
    for (sim::Machine* each : rig.machines("london")) each->slew_clock(-300ms, ppm);
    EXPECT_THAT(rig.watch(20s), StaysWithin(1ms)) << ppm;
  }
}

TEST(Clock, KeepsUpWithHostsWhoseDaemonsCorrectBadCrystals) {
  ClockRig rig;
  for (sim::Machine* each : rig.machines()) {
    each->set_drift(-200);
    each->slew_clock(1h, 200);
  }
  rig.settle(40s);
  EXPECT_THAT(rig.watch(30s), StaysWithin(1ms));
}

TEST(Clock, AHostTakesUtcForTai) {
  ClockRig rig(with_host_clock_at_v1());
  rig.set_clocks("v1", -37s);
  rig.start_site();
  EXPECT_LT(rig.lock(), 1s);
  EXPECT_THAT(rig.watch(5s), StaysWithin(1ms));
  EXPECT_THAT(rig.alarms("v1", "host_clock"), HasSubstr("UTC may have been taken for TAI"));
}

TEST(Clock, EveryHostStepsALeapSecond) {
  ClockRig rig;
  rig.settle();
  rig.set_clocks("", -1s);
  EXPECT_THAT(rig.watch(60s, "", "london/r1"), StaysWithin(1ms));
  EXPECT_NEAR(rig.error_ms(rig.machine("v1")), -6, 1) << "it steers at 100 ppm";
  EXPECT_THAT(rig.alarms("london/r1", "host_clock"), HasSubstr("leap second"));
}

TEST(Clock, MostHostsSmearALeapSecond) {
  ClockRig rig;
  rig.settle();
  rig.set_clocks("london", 0s, -11.6);
  rig.set_clocks("madrid", 0s, -11.6);
  EXPECT_THAT(rig.watch(300s, "", "london/r1"), StaysWithin(1ms));
  EXPECT_NEAR(rig.error_ms(rig.machine("v1")), -3.48, 0.5);
}

TEST(Clock, ADriftChangesSuddenly) {
  ClockRig rig;
  rig.settle(60s);
  rig.set_clocks("v1", 0s, 200);
  EXPECT_THAT(rig.watch(30s), StaysWithin(4ms));
  EXPECT_THAT(rig.watch(30s), StaysWithin(1ms));
}

TEST(Clock, OneDirectionGetsSlowerForGood) {
  ClockRig rig;
  rig.set_clocks("v1", 0s, 100);
  rig.settle(5s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 60ms});
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("oslo"), .one_way = true, .extra = 60ms});
  EXPECT_THAT(rig.watch(600s), StaysWithin(1ms));
}

TEST(Clock, BothDirectionsGetSlowerByDifferentAmounts) {
  ClockRig rig;
  rig.set_clocks("v1", 0s, 100);
  rig.settle(60s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .extra = 10ms});
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 30ms});
  EXPECT_THAT(rig.watch(60s), StaysWithin(1ms));
}

TEST(Clock, MediaKeepsOneDirectionAtTheTopOfItsJitter) {
  ClockRig rig;
  rig.set_clocks("v1", 0s, 200);
  rig.settle(1500ms);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 4500us});
  EXPECT_THAT(rig.watch(120s), StaysWithin(1ms));
}

TEST(Clock, EveryTimekeeperRestartsInTurnBehindAQueue) {
  ClockRig rig;
  rig.settle();
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 30ms});
  for (const auto* name : {"london/r1", "madrid/r1", "oslo/r1", "london/r2", "madrid/r2"}) {
    rig.start(name);
    EXPECT_THAT(rig.watch(5s, "v1"), StaysWithin(1ms)) << name;
  }
}

TEST(Clock, JitterBurstsOnEveryPath) {
  ClockRig rig;
  rig.set_clocks("v1", 0s, 200);
  rig.settle(5s);
  for (const auto* site : {"v1", "madrid"}) {
    rig.world.impair({.kind = Kind::kJitter, .lasts = 20s, .site = id_of(site), .extra = 150ms});
  }
  EXPECT_THAT(rig.watch(40s), StaysWithin(1ms));
}

TEST(Clock, ANodeStartsDuringABurstAndWaitsItOut) {
  ClockRig rig;
  rig.settle(10s);
  rig.world.impair(
      {.kind = Kind::kJitter, .lasts = 1s, .site = id_of("v1"), .one_way = true, .extra = 130ms});
  rig.start("v1");
  EXPECT_LT(rig.lock(), 2500ms);
  EXPECT_THAT(rig.watch(10s), StaysWithin(2ms));
}

TEST(Clock, ANodeStartsBehindAQueueAndWaitsItOut) {
  ClockRig rig;
  rig.set_clocks("v1", 60s);
  rig.settle(3s);
  rig.world.impair({.kind = Kind::kDelay, .lasts = 3s, .site = id_of("v1"), .one_way = true, .extra = 100ms});
  rig.start("v1");
  EXPECT_LT(rig.lock(), 4500ms);
  EXPECT_THAT(rig.watch(10s), StaysWithin(1ms));
}

TEST(Clock, ANodeWithATrueHostStartsBehindAQueueThatStays) {
  for (const Duration queue : {20ms, 100ms}) {
    ClockRig rig;
    rig.settle(3s);
    rig.world.impair(
        {.kind = Kind::kDelay, .lasts = 400s, .site = id_of("v1"), .one_way = true, .extra = queue});
    rig.start("v1");
    EXPECT_LT(rig.lock(), 8s);
    EXPECT_THAT(rig.watch(420s, "v1"), StaysWithin(2ms)) << to_ms(queue);
  }
}

TEST(Clock, ATimekeeperThatStartsFirstOnAWrongClockIsOverruledBeforeAllHaveLocked) {
  for (const Duration error : {-3600'000ms, 300ms, 3600'000ms}) {
    for (const Duration apart : {0ms, 200ms, 5000ms}) {
      SCOPED_TRACE(fmt::format("{} ms out, {} ms apart", to_ms(error), to_ms(apart)));
      ClockRig rig(small_show());
      rig.machine("london/r2").step_clock(error);
      for (const auto* name : {"london/r2", "london/desk", "v1"}) rig.start(name);
      rig.world.run_for(5s);
      rig.start("london/r1");
      rig.world.run_for(apart);
      rig.start("london/r3");
      const auto is_locked = [&](const char* name) { return rig.node(name).timebase().locked; };
      const std::array routers{"london/r1", "london/r2", "london/r3"};
      EXPECT_LT(rig.world.run_until([&] { return std::ranges::all_of(routers, is_locked); }, 10s), 2s);
      for (const auto* name : routers) EXPECT_NEAR(rig.error_ms(rig.machine(name)), 0, 1) << name;
      rig.world.run_for(3s);
      EXPECT_THAT(rig.watch(3s), StaysWithin(2ms));
    }
  }
}

TEST(Clock, OneWrongHostOfThreeRoutersThatStartAloneIsOverruledBeforeAllHaveLocked) {
  // One, two and three of them are timekeepers.
  for (const auto& routers : {std::array{"oslo/r1", "oslo/r2", "oslo/r3"},
                              {"london/r1", "london/r2", "london/r3"},
                              {"london/r1", "london/r3", "london/r2"},
                              {"oslo/r1", "london/r1", "london/r2"}}) {
    for (const Duration error : {-3600'000ms, 300ms}) {
      for (const auto& waits : {std::array{0s, 0s}, {5s, 0s}, {5s, 8s}}) {
        SCOPED_TRACE(fmt::format("{} is {} ms out, and {} comes after {} and {} s", routers[0], to_ms(error),
                                 routers[2], waits[0].count(), waits[1].count()));
        ClockRig rig;
        rig.machine(routers[0]).step_clock(error);
        for (const auto* name : {routers[0], "oslo/desk", "london/desk", "v1"}) rig.start(name);
        for (const int next : {1, 2}) {
          rig.world.run_for(waits.at(next - 1));
          rig.start(routers.at(next));
        }
        const auto is_locked = [&](const char* name) { return rig.node(name).timebase().locked; };
        EXPECT_LT(rig.world.run_until([&] { return std::ranges::all_of(routers, is_locked); }, 10s), 6s);
        const auto is_right = [&](const char* name) { return std::abs(rig.error_ms(rig.machine(name))) < 2; };
        EXPECT_GE(std::ranges::count_if(routers, is_right), 2) << "a schedule starts on their median";
        rig.world.run_for(500ms);
        for (const auto* name : routers) rig.node(name).confirm_time();
        rig.world.run_for(5s);
        rig.start_site("madrid");
        rig.lock();
        EXPECT_THAT(rig.watch(3s), StaysWithin(3ms));
      }
    }
  }
}

TEST(Clock, ATimeOnWhichAScheduleRunsIsNotOverruled) {
  ClockRig rig;
  rig.set_clocks("london", -60s);
  rig.start_site("london");
  rig.world.run_for(5s);
  rig.node("london/r3").confirm_time();
  rig.world.run_for(2s);
  for (const auto* hub : {"madrid", "oslo"}) rig.start_site(hub);
  EXPECT_LT(rig.lock(), 1500ms);
  EXPECT_THAT(rig.watch(5s, "", "london/r1"), StaysWithin(2ms));
  EXPECT_EQ(rig.metric("london/r1", "clock_locks_total"), 1);
}

TEST(Clock, ANodeStartsWithAQueueOnItsShortestPath) {
  ClockRig rig(replaced(rig_show(), "[20, 40, 60, 80]", "[5, 80, 80, 80]"));
  rig.set_clocks("v1", 60s);
  rig.settle(3s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .paths = {1}, .one_way = true, .extra = 15ms});
  rig.start("v1");
  EXPECT_LT(rig.lock(), 1s);
  EXPECT_THAT(rig.watch(10s), StaysWithin(1500us));
}

TEST(Clock, EveryPathIsLongerThanStatedSoOnlyANodeWithAWrongHostWaits) {
  ClockRig rig;
  rig.set_clocks("v1", 60s, 200);
  rig.world.impair({.kind = Kind::kDelay, .site = NetworkEvent::kAnySite, .extra = 20ms});
  rig.settle(1500ms);
  EXPECT_THAT(rig.watch(1s, "v2"), StaysWithin(1ms));
  EXPECT_THAT(rig.alarms("v1", "clock_unlocked"), HasSubstr("longer than the show file says"));
  EXPECT_LT(rig.lock(), 3500ms);
  EXPECT_THAT(rig.watch(400s), StaysWithin(1ms));
}

TEST(Clock, AHubWhoseHostIsALittleWrongMeasuresOneOtherFirst) {
  ClockRig rig(replaced(rig_show(), "[20, 40, 60, 80]", "80"));
  rig.set_clocks("madrid", -28ms);
  rig.world.impair({.kind = Kind::kCut, .lasts = 500ms, .site = id_of("london")});
  rig.start_site();
  EXPECT_LT(rig.lock(), 2s);
  EXPECT_THAT(rig.watch(5s), StaysWithin(1ms));
}

TEST(Clock, ARouteChangesBackAndForthAsATimekeeperRestarts) {
  for (Duration at = 0ms; at < 800ms; at += 100ms) {
    ClockRig rig;
    for (const auto* name : {"london/r1", "oslo/r1", "madrid/r1"}) {
      rig.start(name);
      rig.world.run_for(4s);
    }
    rig.world.impair({.kind = Kind::kDelay,
                      .at = at,
                      .lasts = 1200ms,
                      .site = id_of("london"),
                      .one_way = true,
                      .extra = 160ms});
    rig.start("madrid/r1");
    rig.world.run_for(5s);
    EXPECT_THAT(rig.watch(10s), StaysWithin(1ms)) << to_ms(at);
  }
}

TEST(Clock, EveryRouteLengthensAsEveryTimekeeperRestarts) {
  for (Duration at = 0ms; at < 600ms; at += 20ms) {
    ClockRig rig(replaced(rig_show(), "[20, 40, 60, 80]", "20"));
    rig.settle(3s);
    rig.world.impair({.kind = Kind::kDelay, .at = at, .site = id_of("v1"), .extra = 60ms});
    for (sim::Machine* each : rig.machines()) {
      if (each->config().role == Role::kRouter) each->start<BareNode>(rig.show);
    }
    EXPECT_THAT(rig.watch(4s, "v1"), StaysWithin(2ms)) << to_ms(at);
  }
}

TEST(Clock, TheLastWordOfEveryTimekeeperComesOverARouteThatHasJustLengthened) {
  for (Duration at = 100ms; at < 500ms; at += 20ms) {
    ClockRig rig(small_show() + "[network]\npaths = 2\ndelay_ms = [30, 60]\n");
    rig.settle(3s);
    rig.world.impair({.kind = Kind::kDelay, .at = at, .site = id_of("v1"), .extra = 80ms});
    for (const auto* name : {"london/r1", "london/r2", "london/r3"}) {
      rig.start(name);
      rig.world.after(1100ms, [&rig, name] { rig.machine(name).kill(); });
    }
    EXPECT_THAT(rig.watch(4s, "v1"), StaysWithin(2ms)) << to_ms(at);
  }
}

TEST(Clock, OnePathIsLopsidedFromTheStart) {
  ClockRig rig(rig_show() +
               "[[link]]\nbetween = [\"v1\", \"*\"]\npaths = 3\ndelay_ms = 75\nreturn_delay_ms = 45\n");
  rig.settle(1s);
  EXPECT_THAT(rig.watch(20s), StaysWithin(1ms));
}

TEST(Clock, EveryPathIsLopsidedSoTheErrorIsHalfOfThatAndWithinTheBound) {
  ClockRig rig(rig_show() + "[[link]]\nbetween = [\"v1\", \"*\"]\ndelay_ms = 75\nreturn_delay_ms = 60\n");
  rig.settle();
  EXPECT_NEAR(rig.error_ms(rig.machine("v1")), 7.5, 0.5);
  EXPECT_NEAR(rig.metric("v1", "clock_bound_seconds"), 0.0675, 0.003);
}

TEST(Clock, AReceiverAgreesWithItsOwnHubHoweverLopsidedTheRest) {
  ClockRig rig(rig_show() + "[[link]]\nbetween = [\"madrid\", \"*\"]\ndelay_ms = 75\nreturn_delay_ms = 60\n");
  rig.settle();
  EXPECT_THAT(rig.watch(20s, "madrid", "madrid/r1"), StaysWithin(300us));
}

TEST(Clock, ANodeIsCutOffAndCoasts) {
  ClockRig rig;
  rig.set_clocks("v1", 0s, 200);
  rig.settle(60s);
  rig.world.impair({.kind = Kind::kCut, .lasts = 60s, .site = id_of("v1")});
  EXPECT_THAT(rig.watch(59s), StaysWithin(1ms));
  EXPECT_THAT(rig.alarms("v1", "clock_coasting"), HasSubstr("No timekeeper has given the time"));
  EXPECT_GT(rig.metric("v1", "clock_error_seconds") * 1e3, std::abs(rig.error_ms(rig.machine("v1"))));
  EXPECT_THAT(rig.watch(20s), StaysWithin(1ms));
  EXPECT_EQ(rig.alarms("v1"), "");
}

TEST(Clock, ProcessesAreFrozen) {
  ClockRig rig;
  rig.set_clocks("london", 0s, 200);
  rig.settle(10s);
  for (const Duration frozen : {100ms, 1000ms, 5000ms}) {
    for (const auto* name : {"london/r1", "oslo/r1", "v1"}) rig.machine(name).pause();
    rig.world.after(frozen, [&] {
      for (sim::Machine* each : rig.machines()) each->resume();
    });
    EXPECT_THAT(rig.watch(10s), StaysWithin(1ms));
  }
}

TEST(Clock, AHubThatStartedAloneOnAWrongClockRejoins) {
  ClockRig rig;
  rig.set_clocks("london", -60s);
  rig.world.impair({.kind = Kind::kCut, .lasts = 10s, .site = id_of("london")});
  rig.settle(10s);
  ASSERT_NEAR(rig.error_ms(rig.machine("london/receiver")), -60'000, 1);

  EXPECT_THAT(rig.watch(10s, "v1"), StaysWithin(1ms));
  EXPECT_THAT(rig.watch(5s), StaysWithin(2ms));
  EXPECT_EQ(rig.metric("london/receiver", "clock_locks_total"), 2);
  EXPECT_EQ(rig.metric("madrid/r1", "clock_locks_total"), 1);
}

// London and Madrid are camps of one size, so the one that has been on air longer must win.
TEST(Clock, AHubThatRestartsAloneOnAWrongClockRejoinsWhileAnotherIsLost) {
  for (const Duration error : {-1h, 1h}) {
    ClockRig rig;
    rig.settle();
    for (sim::Machine* each : rig.machines("oslo")) each->kill();
    rig.set_clocks("london", error);
    rig.world.impair({.kind = Kind::kCut, .lasts = 5s, .site = id_of("london")});
    rig.start_site("london");
    EXPECT_THAT(rig.watch(15s, "madrid"), StaysWithin(1ms));
    EXPECT_THAT(rig.watch(5s), StaysWithin(2ms));
  }
}

TEST(Clock, TwoHubsThatStartedApartAtOneMomentAgreeOnOneTime) {
  ClockRig rig;
  rig.set_clocks("london", -60s);
  rig.world.impair({.kind = Kind::kCut, .lasts = 6s, .site = id_of("london")});
  rig.start_site("london");
  rig.start_site("madrid");
  rig.world.run_for(12s);
  EXPECT_THAT(rig.watch(5s, "", "madrid/r1"), StaysWithin(2ms));
}

/// v1 keeps its records from run to run.
struct RigWithADisk : ClockRig {
  explicit RigWithADisk(auto&&... show) : ClockRig(show...) { machine("v1").records = &disk; }

  VolatileRecords disk;
};

/// v1's host is out by that much, and its process starts again when its paths have become slower.
struct Restart : RigWithADisk {
  Restart(Duration host_error, Duration extra, bool is_one_way) {
    set_clocks("v1", host_error);
    settle(3s);
    world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = is_one_way, .extra = extra});
    start("v1");
  }
};

TEST(Clock, AProcessWithAWrongHostRestartsTrueBehindAQueueThatStays) {
  Restart rig(60s, 100ms, true);
  for (int run = 0; run < 2; ++run) {
    rig.lock();
    EXPECT_THAT(rig.watch(5s, "v1"), StaysWithin(2ms)) << run;
    rig.start("v1");
  }
}

TEST(Clock, AProcessWhoseHostIsOutByJustWhatItsRouteHasGrownRestartsTrue) {
  Restart rig(20ms, 20ms, false);
  rig.lock();
  EXPECT_THAT(rig.watch(5s, "v1"), StaysWithin(2ms));
}

TEST(Clock, AProcessWithAWrongHostOnAMuchLongerRouteRestartsWithinThreeSeconds) {
  Restart rig(60s, 100ms, false);
  EXPECT_LT(rig.lock(), 3s);
  EXPECT_THAT(rig.watch(5s, "v1"), StaysWithin(2ms));
}

TEST(Clock, AProcessRecallsNoTimeThatAQueueMayHaveGivenIt) {
  RigWithADisk rig;
  rig.set_clocks("v1", 60s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 100ms});
  rig.settle(15s);
  ASSERT_GT(rig.watch(1s, "v1").worst(), 40);
  rig.set_clocks("v1", -60s);
  rig.start("v1");
  rig.lock();
  EXPECT_THAT(rig.watch(1s, "v1"), StaysWithin(2ms));
}

TEST(Clock, AProcessRecallsNoTimeThatTheShowHasLeft) {
  RigWithADisk rig(small_show());
  rig.set_clocks("london", 60s);
  rig.settle(5s);
  for (sim::Machine* each : rig.machines()) each->kill();
  rig.set_clocks("london", -60s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 100ms});
  rig.settle(15s);
  EXPECT_THAT(rig.watch(1s), StaysWithin(2ms));
}

/// The monotonic clock begins again at a boot, so the saved time is out by as long as that last boot lasted.
TEST(Clock, AProcessRecallsNoTimeFromBeforeABootOrThatIsDamaged) {
  for (const bool is_damaged : {false, true}) {
    RigWithADisk rig;
    rig.settle(3s);
    rig.machine("v1").kill();
    Timebase saved = TimeNote(rig.disk).read().value();
    saved.show_origin -= 5s;
    rig.disk.put(TimeNote::kRecord, is_damaged ? Buffer(9, 0xff) : encode(saved), {});
    rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 100ms});
    rig.start("v1");
    rig.lock();
    EXPECT_THAT(rig.watch(1s, "v1"), StaysWithin(2ms)) << is_damaged;
  }
}

// See journal/bug-first-clock-to-boot-sets-the-time.md.
TEST(KnownBug, AShowThatBeganOnAWrongTimeFollowsItsHostsOnceTheyAreRight) {
  ClockRig rig(small_show());
  rig.set_clocks("london", 60s);
  rig.settle(5s);
  rig.set_clocks("london", -60s);
  rig.world.run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(rig.watch(1s).worst(), 2), "worst");
}

/// v1 cannot know the time, so its error must cover the truth, under an alarm, for as long as that lasts.
void expect_doubt_is_told(ClockRig& rig) {
  for (const Duration wait : {1s, 330s}) {
    rig.world.run_for(wait);
    const double error = std::abs(rig.error_ms(rig.machine("v1")));
    ASSERT_GT(error, 10);
    EXPECT_GT(rig.metric("v1", "clock_error_seconds") * 1000, error - 2);
    EXPECT_THAT(rig.alarms("v1", "clock_in_doubt"), HasSubstr("slower than the show file says"));
    EXPECT_EQ(rig.metric("v1", "clock_locks_total"), 1);
  }
}

TEST(Clock, ANodeWithAWrongHostThatStartsBehindAQueueTellsOfItsDoubt) {
  ClockRig rig;
  rig.set_clocks("v1", 60s);
  rig.settle(3s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .one_way = true, .extra = 100ms});
  rig.start("v1");
  rig.lock();
  expect_doubt_is_told(rig);
}

TEST(Clock, ADoubtEndsWhenTheQueueDrains) {
  ClockRig rig;
  rig.set_clocks("v1", 60s);
  rig.settle(3s);
  rig.world.impair({.kind = Kind::kDelay, .lasts = 15s, .site = id_of("v1"), .one_way = true, .extra = 40ms});
  rig.start("v1");
  rig.world.run_for(14s);
  ASSERT_NE(rig.alarms("v1", "clock_in_doubt"), "");
  rig.world.run_for(25s);
  EXPECT_THAT(rig.watch(1s, "v1"), StaysWithin(2ms));
  EXPECT_EQ(rig.alarms("v1", "clock_in_doubt"), "");
  EXPECT_LT(rig.metric("v1", "clock_error_seconds"), 2e-3);
}

// Its probes are those of ANodeWithATrueHostStartsBehindAQueueThatStays.
TEST(Clock, ANodeWhoseHostIsOutByJustWhatItsRouteHasGrownTellsOfItsDoubt) {
  ClockRig rig;
  rig.set_clocks("v1", 20ms);
  rig.settle(3s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .extra = 20ms});
  rig.start("v1");
  rig.lock();
  expect_doubt_is_told(rig);
}

TEST(KnownBug, ANodeWithAWrongHostOnAMuchLongerRouteLocksWithinThreeSeconds) {
  ClockRig rig;
  rig.set_clocks("v1", 60s);
  rig.settle(3s);
  rig.world.impair({.kind = Kind::kDelay, .site = id_of("v1"), .extra = 100ms});
  rig.start("v1");
  const Duration wait = rig.lock();
  ASSERT_LT(wait, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(wait, 3s), "wait");
}

TEST(HostClock, StepsOfTheTimekeepersHostsMoveShowTimeOnlyGently) {
  for (const Duration step : {-1000ms, 45ms}) {
    ClockRig rig;
    const auto show = std::make_shared<Show>(*rig.show);
    for (auto& [id, node] : show->nodes) node.clock = node.timekeeper ? ClockSource::kHost : node.clock;
    rig.show = show;
    rig.settle();
    for (const auto* hub : {"london", "madrid", "oslo"}) rig.set_clocks(hub, step);
    EXPECT_THAT(rig.watch(10s), StaysWithin(2ms)) << to_ms(step);
  }
}

TEST(HostClock, IsFollowedOverLopsidedPathsWithAnAlarm) {
  ClockRig rig(with_host_clock_at_v1() +
               "[[link]]\nbetween = [\"v1\", \"*\"]\ndelay_ms = 80\nreturn_delay_ms = 40\n");
  rig.settle(1s);
  EXPECT_THAT(rig.watch(10s, "v1"), StaysWithin(10us));
  EXPECT_THAT(rig.alarms("v1", "host_clock"), HasSubstr("still followed"));
}

TEST(HostClock, IsFollowedExactlyWhateverTheCrystal) {
  ClockRig rig(with_host_clock_at_v1());
  rig.machine("v1").set_drift(-50);
  rig.machine("v1").slew_clock(1h, 50);
  rig.settle();
  EXPECT_THAT(rig.watch(10s, "v1"), StaysWithin(10us));
}

TEST(HostClock, IsDroppedOnceTheProbesProveItWrong) {
  ClockRig rig(with_host_clock_at_v1());
  rig.settle();
  rig.set_clocks("v1", 900ms);
  EXPECT_THAT(rig.watch(10s), StaysWithin(1ms));
  EXPECT_THAT(rig.alarms("v1", "host_clock"), HasSubstr("not followed"));
}

TEST(HostClock, NeedsNoTimekeeperButDoesNotStep) {
  ClockRig rig(with_host_clock_at_v1());
  rig.start("v1");
  EXPECT_LT(rig.lock(), 3500ms);
  rig.set_clocks("v1", 900ms);
  EXPECT_THAT(rig.watch(10s), StaysWithin(10us));
}

}  // namespace
}  // namespace framelock
