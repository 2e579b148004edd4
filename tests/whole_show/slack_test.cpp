// The two ways to have frames at the receiver early: deciding cuts sooner, and leases.
#include <gtest/gtest-spi.h>

#include "show/setting.h"
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

constexpr FrameNumber kLeaseFrames = 4;

Outcome play_hiccups(std::uint64_t seed, std::optional<Duration> slack) {
  spdlog::set_level(spdlog::level::off);
  drill::Drill drill = drill::parse_drill(read_text_file(SOURCE_DIR "/drills/hiccups.toml"), "hiccups",
                                          {.mbps = 0.5, .seed = seed});
  drill.productions.at(0).slack = slack;
  return play(drill);
}

TEST(Slack, CarriesTwinsThroughAStopOfTheLanAtACutInSound) {
  spdlog::set_level(spdlog::level::off);
  std::string stops;
  for (int stop = 0; stop < 12; ++stop) {
    stops += fmt::format(
        R"({{ at_s = {}, for_s = 0.06, do = "isolate", node = ["hub/receiver", "hub/receiver2"] }},)",
        1 + 0.503 * stop);
  }
  const Outcome outcome = play(drill::parse_drill(R"(
    duration_s = 8
    video = { mbps = 0.2, sound_channels = 2 }
    venue = [{ name = "v1", cameras = 6 }]
    hub = [{ name = "hub", receivers = 2 }]
    production = [{ name = "world", outputs = 3, survive = "router", slack_ms = 80 }]
    network = { delay_ms = 40 }
    operators = { count = 6, per_minute = 1500, remote_share = 0 }
    event = [)" + stops + "]"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

class Hiccups : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Hiccups, PassOnLeases) {
  const Outcome outcome = play_hiccups(GetParam(), std::nullopt);
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

TEST_P(Hiccups, CostNoFrameWith80MsOfSlack) {
  const Outcome outcome = play_hiccups(GetParam(), 80ms);
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_EQ(outcome.verdict.repeats, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Hiccups, testing::Values(1, 2, 3, 4));

TEST(NoSlack, LetsHiccupsCostManyFrames) { EXPECT_GT(play_hiccups(1, 0ms).verdict.repeats, 100); }

TEST(Leases, KeepAWarmCutAsQuickAsWithout) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome = play(drill::parse_drill(R"(
      duration_s = 10
      video = { mbps = 0.1 }
      venue = [{ name = "v1", cameras = 8 }]
      hub = [{ name = "a" }]
      production = [{ name = "home", outputs = 4, layers = 2, carry = "all" }]
      operators = { count = 4, per_minute = 1200, salvo_share = 0.3 }
      expect = { max_cut_ms = 52 })"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

/// Camera 2 is warm.
struct WarmStudio : Studio {
  ShowTime began = world.now();  ///< The zero of the events.

  explicit WarmStudio(const std::string& events = "") : Studio(events) {
    press(Preview{to(2)});
    world.run_for(1s);
  }

  /// How many frames after the one that is leaving a take of it lands.
  FrameNumber frames_to_cut() {
    const FrameNumber leaving = leaving_in(0ms);
    return press(Take{to(2)}).frame - leaving;
  }
};

TEST(Leases, ACutWithdrawsTheCopiesThatWereSentAhead) {
  WarmStudio studio;
  const FrameNumber cut = studio.press(Take{to(2)}).frame;
  EXPECT_EQ(studio.shown(cut - 1), "v1/cam1");
  for (FrameNumber frame = cut; frame <= cut + kLeaseFrames; ++frame)
    EXPECT_EQ(studio.shown(frame), "v1/cam2");

  const Id replica = studio.show->outputs.at(kOutput).replicas[0];
  const drill::Stream& copies = studio.record.streams.at({kOutput, id_of("a/receiver"), replica});
  const auto is_withdrawn = [&](const drill::Row& row) {
    return row.frame >= cut && row.leased && copies.layers_of(row)[0].camera == id_of("v1/cam1");
  };
  EXPECT_EQ(std::ranges::count_if(copies.rows, is_withdrawn), kLeaseFrames);
}

/// Its sound would fade from a camera that was no longer on air.
TEST(Leases, ACutWithdrawsTheFirstFrameOfABookingThatFollowsIt) {
  WarmStudio studio;
  const FrameNumber booked = studio.leaving_in(1s);
  ASSERT_EQ(studio.press(Take{to(3), booked, booked, true}).result, Result::kAck);
  studio.world.run_until(studio.show->productions.at(kHome).due(studio.show->rate, booked - 1) - 45ms);
  ASSERT_EQ(studio.press(Take{to(2)}).frame, booked - 1);
  EXPECT_EQ(studio.shown(booked), "v1/cam3");

  const Id replica = studio.show->outputs.at(kOutput).replicas[0];
  const drill::Stream& copies = studio.record.streams.at({kOutput, id_of("a/receiver"), replica});
  EXPECT_EQ(std::ranges::count(copies.rows, booked, &drill::Row::frame), 2);
}

TEST(Leases, AReceiverThatCannotAnswerPlaysOutItsLeaseBeforeTheCut) {
  WarmStudio studio(R"({ at_s = 2, for_s = 0.3, do = "isolate", node = "a/receiver" })");
  studio.world.run_until(studio.began + 2001ms);
  const FrameNumber leaving = studio.leaving_in(0ms);
  EXPECT_GT(studio.frames_to_cut(), kLeaseFrames + 1);
  EXPECT_EQ(studio.shown(leaving + kLeaseFrames), "v1/cam1");
  const auto is_slow = [](const Alarm& alarm) { return alarm.kind == "cuts_slow"; };
  Machine& router = studio.world.machine(id_of("a/r1"));
  EXPECT_TRUE(std::ranges::any_of(router.node()->status(router.now()).alarms, is_slow));
}

TEST(Leases, KnownBugRideOutAStopOfTheRoutersJustAfterACut) {
  const auto repeats_after = [](Duration wait) {
    WarmStudio studio;
    const auto& routers = studio.show->productions.at(kHome).routers;
    const FrameNumber first = studio.leaving_in(0ms);
    studio.desk().post([&](MonoTime now) {
      studio.desk().submit(
          now, {.operator_name = "anna", .sender = "anna", .production = kHome, .action = Take{to(2)}},
          [](const Answer& /*answer*/) {});
    });
    studio.world.run_for(wait);
    for (const Id router : routers) studio.world.machine(router).pause();
    studio.world.run_for(60ms);
    for (const Id router : routers) studio.world.machine(router).resume();
    int repeats = 0;
    for (FrameNumber frame = first; frame < first + 50; ++frame)
      repeats += studio.shown(frame) == "nothing" ? 1 : 0;
    return repeats;
  };
  ASSERT_EQ(repeats_after(500ms), 0);
  int repeats = 0;
  for (Duration wait = 5ms; wait <= 45ms; wait += 5ms) repeats += repeats_after(wait);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats, 0), "repeats");
}

/// Its routers get their turns only now and then.
struct StrainedStudio : WarmStudio {
  void strain_for(Duration span, Duration wait = 12ms) {
    for (; span > 0ns; span -= wait) {
      for (const Id router : show->productions.at(kHome).routers) world.machine(router).pause();
      world.run_for(wait);
      for (const Id router : show->productions.at(kHome).routers) world.machine(router).resume();
      world.run_for(1ms);
    }
  }
};

TEST(Leases, RoutersThatKeepWaitingForCoresMakeSlowCutsUntilThatEnds) {
  StrainedStudio studio;
  studio.strain_for(300ms);
  EXPECT_GT(studio.frames_to_cut(), kLeaseFrames);
  studio.world.run_for(500ms);
  EXPECT_LE(studio.frames_to_cut(), 2);
}

TEST(Leases, StrainedRoutersStillMakeAQuickCutForATakeThatAcceptsNoOther) {
  for (Duration phase = 0ms; phase < 20ms; phase += 1ms) {
    StrainedStudio studio;
    studio.world.run_for(phase);
    studio.strain_for(300ms);
    const FrameNumber frame = studio.leaving_in(40ms);
    EXPECT_EQ(studio.press(Take{to(2), frame, frame, true}).result, Result::kAck) << to_ms(phase);
  }
}

TEST(Leases, OneStallOfTheRoutersSlowsNoCut) {
  StrainedStudio studio;
  studio.strain_for(35ms, 35ms);
  studio.world.run_for(100ms);
  EXPECT_LE(studio.frames_to_cut(), 2);
}

TEST(Leases, AFewStallsInARowSlowACutOnlyInABurst) {
  for (const bool is_burst : {false, true}) {
    StrainedStudio studio;
    studio.desk().post([&](MonoTime now) {
      for (int take = 0; is_burst && take < 7; ++take) {
        studio.desk().submit(
            now, {.operator_name = "bo", .sender = "bo", .production = kHome, .action = Take{to(1)}},
            [](const Answer&) {});
      }
    });
    studio.world.run_for(200ms);
    studio.strain_for(72ms);
    EXPECT_EQ(studio.frames_to_cut() > kLeaseFrames, is_burst);
  }
}

TEST(Leases, CutsAreQuickAgainWhileAReceiverIsDeadAndOnceItIsBack) {
  WarmStudio studio(R"({ at_s = 2, for_s = 2, do = "kill", node = "a/receiver" })");
  for (const Duration at : {3s, 6s}) {
    studio.world.run_until(studio.began + at);
    EXPECT_LE(studio.frames_to_cut(), 2);
  }
  Machine& router = studio.world.machine(id_of("a/r1"));
  const Status status = router.node()->status(router.now());
  EXPECT_EQ(std::ranges::find(status.metrics, "schedule_lease_holders", &Metric::name)->value, 1);
}

}  // namespace
}  // namespace framelock::sim
