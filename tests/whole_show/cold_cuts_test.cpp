// Cuts to cameras that nobody has asked for, which land on a backlog.
#include <gtest/gtest-spi.h>

#include "show/setting.h"
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

/// No path is longer than 60 ms, so a round trip and 80 ms is 200.
struct ColdShow {
  std::string video = "mbps = 0.5";
  std::string venue = "cameras = 24";
  std::string hubs = R"({ name = "a" })";
  std::string productions = R"({ name = "home", outputs = 4, delay_ms = 600 })";
  std::string events;
  int max_cut_ms = 200;
  std::uint64_t seed = 1;

  Outcome played() const {
    spdlog::set_level(spdlog::level::off);
    return play(drill::parse_drill(fmt::format(R"(
        duration_s = 8
        video = {{ {} }}
        venue = [{{ name = "v1", {} }}]
        hub = [{}]
        production = [{}]
        network = {{ delay_ms = [30, 60] }}
        operators = {{ count = 4, per_minute = 360, remote_share = 0 }}
        event = [{}]
        expect = {{ max_cut_ms = {} }})",
                                               video, venue, hubs, productions, events, max_cut_ms),
                                   "drill", {.seed = seed}));
  }
};

testing::AssertionResult passes(const ColdShow& show) {
  const Outcome outcome = show.played();
  return outcome.passed() ? testing::AssertionSuccess() : testing::AssertionFailure() << outcome.to_string();
}

class ColdCutsDrill : public testing::TestWithParam<double> {};

TEST_P(ColdCutsDrill, PassesWhateverTheDelay) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome = play(drill::parse_drill(read_text_file(SOURCE_DIR "/drills/cold-cuts.toml"),
                                                  "cold-cuts", {.mbps = 0.3, .delay_ms = GetParam()}));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

INSTANTIATE_TEST_SUITE_P(Delays, ColdCutsDrill, testing::Values(400, 900));

TEST(ColdCuts, AreQuickWithSoundAndUnevenFramesWhileTwinsDieInTurn) {
  EXPECT_TRUE(passes({.video = "mbps = 2, size_spread = 0.5, sound_channels = 2",
                      .venue = "cameras = 24, gateways = 2",
                      .events = R"({ at_s = 1, for_s = 1, do = "kill", node = "v1/g1" },
                                   { at_s = 6, do = "kill", node = "v1/g2" })"}));
}

TEST(ColdCuts, AreQuickForTwoProductionsThatShareCamerasAtDifferentDelays) {
  EXPECT_TRUE(
      passes({.venue = "cameras = 6", .productions = R"({ name = "home", outputs = 2, delay_ms = 300 },
                                        { name = "late", outputs = 2, delay_ms = 900 })"}));
}

TEST(ColdCuts, AreQuickWhenOneRouterMakesNoOutputAndAReplicaDies) {
  EXPECT_TRUE(passes({.productions = R"({ name = "home", outputs = 1, delay_ms = 600 })",
                      .events = R"({ at_s = 4, do = "kill", node = "a/r1" })"}));
}

/// Its backlog must pass over the frames that are left over. About one seed in four has such a take.
TEST(ColdCuts, AreAsQuickToACameraThatHasJustBeenLetGo) {
  ColdShow show{.productions = R"({ name = "home", outputs = 1, delay_ms = 600 })"};
  Duration slowest{};
  for (; show.seed <= 30 && slowest < 250ms; ++show.seed) slowest = show.played().verdict.cut.max;
  EXPECT_LT(slowest, 250ms) << "seed " << show.seed - 1;
}

/// A take that was warm when it was offered can turn cold within so long a lead, and then has no backlog.
TEST(ColdCuts, MostlyGainWithRoutersInThreeHubs) {
  const Outcome outcome =
      ColdShow{.hubs = R"({ name = "a" }, { name = "b" }, { name = "c" })",
               .productions = R"({ name = "home", outputs = 4, delay_ms = 900, survive = "hub" })",
               .max_cut_ms = 1100}
          .played();
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_LT(outcome.verdict.cut.p50, 450ms);
}

/// About every other seed has such a take.
TEST(ColdCuts, KnownBugAllGainWithRoutersInThreeHubs) {
  ColdShow show{.hubs = R"({ name = "a" }, { name = "b" }, { name = "c" })",
                .productions = R"({ name = "home", outputs = 4, delay_ms = 900, survive = "hub" })",
                .max_cut_ms = 1100};
  Duration slowest{};
  for (; show.seed <= 30 && slowest < 700ms; ++show.seed) {
    const drill::Spread cuts = show.played().verdict.cut;
    ASSERT_LT(cuts.p50, 450ms);
    slowest = cuts.max;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowest, 700ms), "slowest");
}

/// Busy operators now and then press so many by chance, and they pass for a burst.
TEST(ColdCuts, KnownBugAllGainWhenThirteenComeWithinAThirdOfASecond) {
  ColdShow show{.max_cut_ms = 1100};
  ASSERT_LT(show.played().verdict.cut.max, 400ms);
  show.events = R"({ at_s = 4, for_s = 0.33, do = "burst", switches = 13 })";
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(show.played().verdict.cut.max, 400ms), "max");
}

/// The request takes 30 ms to the other replica's hub, and 30 from there, even if its best path is lost.
TEST(ColdCuts, DoNotWaitForTheSlowestPathOfAnotherHub) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome = play(drill::parse_drill(R"(
      duration_s = 8
      video = { mbps = 0.5 }
      venue = [{ name = "v1", cameras = 24 }]
      hub = [{ name = "a" }, { name = "b" }, { name = "c" }]
      production = [{ name = "home", outputs = 4, survive = "hub" }]
      network = { delay_ms = 30 }
      link = [{ between = ["v1", "*"], paths = [4], delay_ms = 100 }]
      operators = { count = 1, per_minute = 360, remote_share = 0 }
      event = [{ at_s = 4, do = "cut", site = "v1", paths = [1] }]
      expect = { max_cut_ms = 305 })"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

TEST(ColdCuts, CostNoFrameInBurstsOfJitter) {
  EXPECT_TRUE(passes({.events = R"({ at_s = 1, for_s = 1, do = "jitter", site = "v1", extra_ms = 150 },
                                   { at_s = 3, for_s = 1, do = "jitter", site = "v1", extra_ms = 150 },
                                   { at_s = 5, for_s = 2, do = "jitter", site = "v1", extra_ms = 150 })",
                      .max_cut_ms = 500}));
}

/// From the press until its frame leaves the routers.
Duration time_to_cut(Studio& studio, int camera) {
  const ShowTime pressed = studio.world.now();
  const FrameNumber frame = studio.press(Take{to(camera)}).frame;
  EXPECT_EQ(studio.shown(frame), fmt::format("v1/cam{}", camera));
  return studio.show->productions.at(kHome).due(studio.show->rate, frame) - pressed;
}

TEST(ColdCuts, WaitForAFreshFrameAtTheLatest) {
  Studio usual;
  EXPECT_LT(time_to_cut(usual, 2), 180ms);
  // The backlog is asked for from a frame that this makes too early, and never gets its cushion in time.
  Studio slowed(R"({ at_s = 0.1, do = "delay", site = "v1", one_way = true, extra_ms = 100 })");
  slowed.world.run_for(100ms);
  EXPECT_THAT(time_to_cut(slowed, 2), testing::AllOf(testing::Gt(220ms), testing::Lt(280ms)));
}

// Its link to the venue is probed twice a second, so it still measures slow when its peers hear it again.
TEST(ColdCuts, AreQuickJustAfterOneRouterWasSlow) {
  for (const char* router : {"a/r1", "a/r2", "a/r3"}) {
    Studio studio(
        fmt::format(R"({{ at_s = 10, for_s = 3, do = "delay", node = "{}", extra_ms = 400 }})", router));
    studio.world.run_for(13700ms);
    EXPECT_LT(time_to_cut(studio, 2), 180ms) << router;
  }
}

// The venue's packets are so slow that those for another production still arrive after the take, and then
// stop.
TEST(ColdCuts, DoNotTakeAnotherProductionsLateFramesForTheAnswer) {
  Studio studio(R"({ at_s = 1, do = "delay", site = "v1", one_way = true, extra_ms = 300 })",
                R"(, { name = "late", outputs = 1, delay_ms = 500 })");
  const Id late = id_of("late");
  const Id output = id_of("late/out1");
  const auto take = [&](int camera) {
    return studio.submit({.operator_name = "bob",
                          .sender = "bob",
                          .production = late,
                          .action = Take{{{output, to(camera).at(kOutput)}}}});
  };
  take(3);
  const FrameNumber left_air = studio.leaving_in(1300ms);
  ASSERT_EQ(studio.press(Take{to(2), left_air, left_air}).frame, left_air);
  const auto last_ones_come = studio.show->rate.capture(left_air) + 340ms;
  studio.world.run_until(last_ones_come - 130ms);
  const FrameNumber cut = take(1).frame;
  EXPECT_LT(cut, left_air + 20) << "it was to land before a fresh frame, on a backlog";
  studio.world.run_for(1500ms);
  const auto& rows = studio.record.streams.at({output, id_of("a/receiver")}).rows;
  EXPECT_GT(rows.back().frame, cut + 30);
  for (const drill::Row& row : rows) EXPECT_TRUE(row.picture || row.frame < cut) << row.frame - cut;
}

/// The frames of takes that are pressed at one instant, each by a sender and of a camera.
std::vector<FrameNumber> take_together(Studio& studio,
                                       const std::vector<std::pair<std::string, int>>& takes) {
  std::vector<FrameNumber> frames(takes.size());
  studio.desk().post([&](MonoTime now) {
    for (std::size_t at = 0; at < takes.size(); ++at) {
      const auto& [name, camera] = takes[at];
      studio.desk().submit(
          now, {.operator_name = name, .sender = name, .production = kHome, .action = Take{to(camera)}},
          [&frames, at](const Answer& answer) { frames[at] = answer.frame; });
    }
  });
  studio.world.run_for(1s);
  for (std::size_t at = 0; at < takes.size(); ++at)
    EXPECT_EQ(studio.shown(frames[at]), fmt::format("v1/cam{}", takes[at].second));
  return frames;
}

/// Of the camera that is on air, so none of them waits.
void press_fifty_a_second(Studio& studio, int presses, const Action& action = Take{to(1)}) {
  for (int press = 0; press < presses; ++press) {
    studio.desk().post([&](MonoTime now) {
      studio.desk().submit(now,
                           {.operator_name = "bo", .sender = "bo", .production = kHome, .action = action},
                           [](const Answer&) {});
    });
    studio.world.run_for(20ms);
  }
}

TEST(ColdCuts, AreQuickThoughOperatorsHappenToPressTogether) {
  Studio studio;
  press_fifty_a_second(studio, 10);
  EXPECT_LT(time_to_cut(studio, 2), 180ms);
}

TEST(ColdCuts, FetchNoBacklogWhileABurstLastsAndAreQuickAgainAfterIt) {
  Studio studio;
  press_fifty_a_second(studio, 12);
  EXPECT_GT(time_to_cut(studio, 2), 200ms);
  studio.world.run_for(1s);
  EXPECT_LT(time_to_cut(studio, 3), 180ms);
}

TEST(ColdCuts, TakeNoRetriesForABurst) {
  Studio studio;
  const Press retried{.operator_name = "bo",
                      .sender = "bo",
                      .sequence = 1,
                      .pressed_frame = studio.show->rate.frame_at(studio.world.now()),
                      .production = kHome,
                      .action = Take{to(1)}};
  const Answer first = studio.submit(retried);
  const ShowTime began = studio.world.now();
  for (int retry = 0; retry < 12; ++retry) EXPECT_EQ(studio.submit(retried).frame, first.frame);
  ASSERT_LT(studio.world.now() - began, 300ms);
  EXPECT_LT(time_to_cut(studio, 2), 180ms);
}

TEST(ColdCuts, TakeNoPreviewsForABurst) {
  Studio studio;
  press_fifty_a_second(studio, 12, Preview{to(1)});
  EXPECT_LT(time_to_cut(studio, 2), 180ms);
}

TEST(ColdCuts, FetchNoBacklogOnceTheirDeskSeesABurstInAnyProduction) {
  for (const int others : {5, 6}) {
    Studio studio("", R"(, { name = "away", outputs = 1 })");
    studio.desk().post([&](MonoTime now) {
      const Take take{{{id_of("away/out1"), {id_of("v1/cam1")}}}};
      for (int other = 0; other < others; ++other) {
        studio.desk().submit(
            now, {.operator_name = "bo", .sender = "bo", .production = id_of("away"), .action = take},
            [](const Answer&) {});
      }
    });
    EXPECT_EQ(time_to_cut(studio, 3) > 200ms, others == 6);
    studio.world.run_for(1s);
    EXPECT_LT(time_to_cut(studio, 4), 180ms);
  }
}

TEST(ColdCuts, HoldBackTheirSendersNextTake) {
  Studio studio;
  const FrameNumber latest = studio.leaving_in(200ms);
  EXPECT_THAT(take_together(studio, {{"anna", 2}, {"anna", 1}}), testing::Each(testing::Le(latest)));
}

TEST(WarmCuts, StayWarmThoughTheSameTickCutsTheCameraAway) {
  Studio studio;
  studio.press(Preview{to(2)});
  studio.world.run_for(1s);
  const FrameNumber latest = studio.leaving_in(80ms);
  EXPECT_THAT(take_together(studio, {{"anna", 2}, {"bob", 1}}), testing::Each(testing::Le(latest)));
}

}  // namespace
}  // namespace framelock::sim
