// Machines whose crystals stand still, as a virtual machine's may while it is moved.
#include "clock/clock_rig.h"

namespace framelock {
namespace {

using Names = std::vector<std::string>;
using testing::HasSubstr;

constexpr std::array kLengths{5ms, 10ms, 19ms, 30ms, 38ms, 45ms, 300ms, 20'000ms};
constexpr std::array kTimekeepers{"london/r1", "london/r2", "madrid/r1", "madrid/r2", "oslo/r1"};

/// London's first router is the senior timekeeper.
struct Paused : ClockRig {
  explicit Paused(auto&&... show) : ClockRig(show...) {
    start("london/r1");
    world.run_for(4s);
    for (sim::Machine* each : machines()) {
      if (each->node() == nullptr) start(each->config().name);
    }
    world.run_for(20s);
  }

  /// A guest's agent puts its host clock right afterwards, if it has one.
  void pause(const Names& names, Duration length, bool has_agent = true) {
    constexpr double kNearlyStill = -999'999;
    for (const std::string& name : names) {
      machine(name).pause();
      machine(name).set_drift(kNearlyStill);
    }
    world.run_for(length);
    for (const std::string& name : names) {
      machine(name).set_drift(0);
      if (has_agent) machine(name).step_clock(length);
      machine(name).resume();
    }
  }

  /// The worst error in ms of any node but those, which must all stay on air.
  double worst_but(const Names& names, Duration span) {
    double worst = 0;
    for (Duration done{}; done < span; done += 100ms) {
      world.run_for(100ms);
      for (const sim::Machine* each : machines()) {
        if (each->node() == nullptr || std::ranges::count(names, each->config().name) > 0) continue;
        worst = std::max(worst, each->node()->timebase().locked ? std::abs(error_ms(*each)) : 1e9);
      }
    }
    return worst;
  }
};

TEST(ClockPauses, OneMachineMovesNoOtherAndComesBack) {
  for (const char* name : {"london/r1", "oslo/r1", "v1"}) {
    Paused rig;
    for (const Duration length : kLengths) {
      SCOPED_TRACE(fmt::format("{} for {} ms", name, to_ms(length)));
      rig.pause({name}, length);
      EXPECT_LT(rig.worst_but({name}, length < 40ms ? 3s + length * 500 : 4s), 2);
      EXPECT_THAT(rig.watch(5s), StaysWithin(2ms));
    }
  }
}

TEST(ClockPauses, TheCrystalsOutvoteTheSeniorThoughItsHostStoodStillToo) {
  Paused rig;
  rig.set_clocks("madrid", 60s);
  rig.pause({"london/r1"}, 30ms, false);
  EXPECT_LT(rig.worst_but({"london/r1"}, 20s), 2);
  EXPECT_THAT(rig.watch(5s), StaysWithin(2ms));
}

TEST(ClockPauses, ThePausedNodeSlewsBackAndSaysHowFarOutItIs) {
  Paused rig;
  rig.pause({"london/r1"}, 30ms);
  EXPECT_THAT(rig.watch(3s), StaysWithin(31ms));
  EXPECT_NEAR(rig.metric("london/r1", "clock_error_seconds") * 1000, -rig.error_ms(rig.machine("london/r1")),
              2);
  EXPECT_THAT(rig.alarms("london/r1", "clock_slewing"), HasSubstr("behind"));
  EXPECT_EQ(rig.metric("london/r1", "clock_sources"), 4);
  EXPECT_EQ(rig.alarms("london/r2") + rig.alarms("madrid/r1") + rig.alarms("v1"), "");
}

TEST(ClockPauses, EveryTimekeeperInTurn) {
  const Names all(kTimekeepers.begin(), kTimekeepers.end());
  for (const Duration apart : {300ms, 1000ms, 3000ms}) {
    SCOPED_TRACE(to_ms(apart));
    Paused rig;
    for (const std::string& name : all) {
      rig.pause({name}, 30ms);
      EXPECT_LT(rig.worst_but(all, apart), 3);
    }
    EXPECT_LT(rig.worst_but(all, 20s), 3);
    EXPECT_THAT(rig.watch(5s), StaysWithin(3ms));
  }
}

TEST(ClockPauses, EveryTimekeeperOfOneHubInTurnWhileTheShowIsApartFromItsHosts) {
  const Names all{"london/r1", "london/r2", "london/r3"};
  for (const Duration length : {10ms, 30ms, 39ms, 300ms}) {
    for (const Duration apart : {500ms, 600ms, 700ms, 800ms, 1000ms, 1500ms, 3000ms}) {
      SCOPED_TRACE(fmt::format("{} ms, {} ms apart", to_ms(length), to_ms(apart)));
      Paused rig(small_show());
      rig.set_clocks("london", 20ms);
      rig.world.run_for(10s);
      const double before = rig.error_ms(rig.machine("london/r1"));
      for (const std::string& name : all) {
        rig.pause({name}, length);
        rig.world.run_for(apart);
      }
      // It steers toward its hosts meanwhile, by 0.1 ms a second.
      EXPECT_LT(rig.worst_but(all, 23s), before + 5);
      for (const sim::Machine* each : rig.machines())
        EXPECT_NEAR(rig.error_ms(*each), before + 2.7, 2) << each->config().name;
    }
  }
}

TEST(ClockPauses, MostTimekeepersInTurnThoughTheirHostsLoseThatTimeToo) {
  const Names paused{"london/r1", "london/r2"};
  for (const Duration length : {10ms, 30ms, 60ms, 300ms}) {
    for (const Duration apart : {1500ms, 3000ms, 6000ms}) {
      for (const bool is_third_dead : {false, true}) {
        SCOPED_TRACE(fmt::format("{} ms, {} ms apart, {}", to_ms(length), to_ms(apart), is_third_dead));
        Paused rig(small_show());
        if (is_third_dead) rig.machine("london/r3").kill();
        rig.world.run_for(5s);
        for (const std::string& name : paused) {
          rig.pause({name}, length, false);
          EXPECT_LT(rig.worst_but(paused, apart), 2);
        }
        // It steers toward its hosts meanwhile, by 0.1 ms a second.
        EXPECT_LT(rig.worst_but(paused, 10s), 3);
      }
    }
  }
}

TEST(ClockPauses, MostTimekeepersAtOnceAreOutvotedByTheHosts) {
  const Names most{"london/r1", "london/r2", "madrid/r1"};
  Paused rig;
  rig.pause(most, 30ms);
  EXPECT_LT(rig.worst_but(most, 20s), 2);
  EXPECT_THAT(rig.watch(5s), StaysWithin(2ms));
}

TEST(ClockPauses, OfTwoTimekeepersTheOneThatLostTimeGivesWay) {
  Paused rig;
  for (const char* name : {"london/r2", "madrid/r2", "oslo/r1"}) rig.machine(name).kill();
  rig.world.run_for(5s);
  rig.pause({"london/r1"}, 30ms, false);
  EXPECT_LT(rig.worst_but({"london/r1"}, 20s), 2);
  EXPECT_THAT(rig.watch(5s), StaysWithin(2ms));
}

TEST(ClockPauses, ACrystalThatLeapsAheadIsOutvotedToo) {
  Paused rig;
  rig.machine("london/r1").set_drift(30e6);
  rig.world.run_for(1ms);
  rig.machine("london/r1").set_drift(0);
  EXPECT_LT(rig.worst_but({"london/r1"}, 20s), 2);
  EXPECT_THAT(rig.watch(5s), StaysWithin(2ms));
}

}  // namespace
}  // namespace framelock
