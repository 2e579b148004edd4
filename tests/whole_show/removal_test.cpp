#include "studio.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string verdict(Studio& studio, const std::string& node, const ShowPtr& next, bool is_starting = false) {
  std::optional<std::string> refusal;
  studio.cluster.machine(id_of(node)).node()->set_undecided(is_starting);
  studio.cluster.machine(id_of(node)).node()->judge_removal(next, [&](std::string text) {
    refusal = std::move(text);
  });
  studio.world.run_until([&] { return refusal.has_value(); }, 5s);
  return refusal.value();
}

/// What a node makes of a show file that lacks this camera.
std::string verdict(Studio& studio, const std::string& node, int camera, bool is_starting = false,
                    bool drops_output = false) {
  const auto next = std::make_shared<Show>(*studio.show);
  next->cameras.erase(to(camera).at(kOutput).front());
  if (drops_output) next->outputs.erase(kOutput);
  return verdict(studio, node, next, is_starting);
}

TEST(CameraRemoval, IsRefusedEverywhereUntilNothingShowsIt) {
  Studio studio;
  const FrameNumber later = studio.leaving_in(1h);
  const Answer booking = studio.press(Take{to(2), later, later, true});
  studio.press(Preview{to(3)});
  for (const std::string node : {"v1", "a/r1", "a/r3", "b/desk"}) {
    EXPECT_THAT(verdict(studio, node, 1), StartsWith("v1/cam1 is on air on home/out1")) << node;
    EXPECT_THAT(verdict(studio, node, 1, true), HasSubstr(R"(give it id = "cam1")"));
    EXPECT_THAT(verdict(studio, node, 2), StartsWith("v1/cam2 is booked"));
    EXPECT_THAT(verdict(studio, node, 3), StartsWith("v1/cam3 is on preview"));
    EXPECT_EQ(verdict(studio, node, 4), "");
    EXPECT_EQ(verdict(studio, node, 1, false, true), "");
  }
  studio.press(Cancel{booking.key.id});
  studio.shown(studio.press(Take{to(3)}).frame);
  EXPECT_EQ(verdict(studio, "v1", 1), "");
  EXPECT_EQ(verdict(studio, "v1", 2), "");
}

TEST(CameraRemoval, FromOneProductionIsRefusedWhileThatOneShowsIt) {
  Studio studio("",
                R"(, { name = "away", outputs = 1, delay_ms = 400, venues = ["v1"], cascade = ["home/out1"] },
               { name = "third", outputs = 1, delay_ms = 400, cascade = ["home/out1"] })");
  const Id away = id_of("away");
  const auto take = [&](Id production, const char* output, const char* source) {
    studio.submit({.operator_name = "anna",
                   .sender = "anna",
                   .production = production,
                   .action = Take{{{id_of(output), {id_of(source)}}}}});
    studio.world.run_for(1s);
  };
  const auto next = std::make_shared<Show>(*studio.show);
  next->productions.at(away).venues = {id_of("v1")};
  take(id_of("third"), "third/out1", "home/out1");
  take(away, "away/out1", "home/out1");
  for (const std::string node : {"a/receiver", "a/r1", "b/desk"})
    EXPECT_THAT(verdict(studio, node, next), StartsWith("home/out1 is on air on away/out1")) << node;

  // As after a start of the whole show on that file.
  Node* const router = studio.cluster.machine(id_of("a/r1")).node();
  router->reload(next);
  studio.world.run_for(100ms);
  EXPECT_THAT(router->status(studio.world.machine(id_of("a/r1")).now()).alarms,
              testing::Contains(testing::Field(&Alarm::kind, "camera_removed")).Times(1));

  take(away, "away/out1", "v1/cam2");
  EXPECT_EQ(verdict(studio, "a/r2", next), "");
}

TEST(CameraRemoval, SilentRoutersRefuseAReloadButNotAStart) {
  Studio studio(R"({ at_s = 1, for_s = 60, do = "kill", node = "a" })");
  studio.world.run_for(2s);
  EXPECT_THAT(verdict(studio, "v1", 4), HasSubstr("the routers of home do not say"));
  EXPECT_EQ(verdict(studio, "v1", 1, true), "");
}

}  // namespace
}  // namespace framelock::sim
