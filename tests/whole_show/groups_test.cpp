// A venue whose cameras are sent by several groups of gateways.
#include <gtest/gtest-spi.h>

#include "show/setting.h"
#include "sim/show/play.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

/// Cameras 1 and 3 are the venue's own, and 2 and 4 are in v1/group2.
drill::Drill grouped(int gateways) {
  return drill::parse_drill(fmt::format(R"(
      video = {{ mbps = 0.1, sound_channels = 2 }}
      venue = [{{ name = "v1", cameras = 4, groups = 2, gateways = {} }}]
      hub = [{{ name = "a" }}, {{ name = "b", routers = 0 }}]
      network = {{ delay_ms = 40, loss = 0 }}
      production = [{{ name = "home", outputs = 1 }}])",
                                        gateways));
}

std::string moved_to_group(const std::string& text, int camera) {
  const std::string name = fmt::format(R"({{ name = "cam{}")", camera);
  return replaced(text, name, name + R"(, group = "group2")");
}

TEST(Groups, AreCutBetweenAndOutliveATwinOfEach) {
  Studio studio(grouped(2));
  const FrameNumber first = studio.leaving_in(0s);
  stop(studio, {"v1/g1", "v1/group2-g2"});
  for (const int camera : {2, 3, 4, 1})
    EXPECT_EQ(studio.shown(studio.press(Take{to(camera)}).frame), fmt::format("v1/cam{}", camera));
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Groups, OfWhichOneIsDeadCostOnlyItsCameras) {
  Studio studio(grouped(1));
  const FrameNumber first = studio.leaving_in(0s);
  stop(studio, {"v1/group2"});
  studio.world.run_for(4s);
  const Answer alive = studio.press(Take{to(3)});
  EXPECT_FALSE(alive.warnings.venue_down);
  EXPECT_EQ(studio.shown(alive.frame), "v1/cam3");
  EXPECT_EQ(repeats_from(studio, first), 0);
  EXPECT_TRUE(studio.press(Preview{to(2)}).warnings.venue_down);
}

TEST(Groups, TakeOverACameraOnlyWhileNothingUsesIt) {
  Studio studio(grouped(1));
  const FrameNumber first = studio.leaving_in(0s);
  EXPECT_THAT(apply_text(studio, moved_to_group(text_at(studio), 1)).objections,
              testing::Contains("v1/cam1 is on air on home/out1, so it cannot move to another group yet"));
  ASSERT_EQ(apply_text(studio, moved_to_group(text_at(studio), 3)).result, ApplyResult::kApplied);
  const FrameNumber cut = studio.press(Take{to(3)}).frame;
  EXPECT_EQ(studio.shown(cut), "v1/cam3");
  stop(studio, {"v1/g1"});
  EXPECT_EQ(studio.shown(cut + 100), "v1/cam3");
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Groups, KnownBugKeepTheProgrammeCleanOnAShortLineThatTheyShare) {
  spdlog::set_level(spdlog::level::off);
  std::int64_t repeats = 0;
  for (std::uint64_t seed = 1; seed <= 3 && repeats == 0; ++seed) {
    drill::Drill drill =
        drill::parse_drill(read_text_file(SOURCE_DIR "/drills/thin-path.toml"), "thin-path", {.seed = seed});
    drill.venues.at(0).groups = 2;
    repeats = play(drill).verdict.repeats;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats, 0), "repeats");
}

}  // namespace
}  // namespace framelock::sim
