#include <gtest/gtest-spi.h>

#include "show/show_file.h"
#include "studio.h"

namespace framelock::sim {
namespace {

const std::vector<std::string> kRouters{"a/r1", "a/r2", "a/r3"};

/// The router asks its peers, as at a reload, and takes the file.
void reload(Studio& studio, const std::string& router, const ShowPtr& next) {
  Node& node = *studio.cluster.machine(id_of(router)).node();
  std::optional<RoutersWord> word;
  node.ask_routers(next, Patience::kBrief, [&](const RoutersWord& said) { word = said; });
  studio.world.run_until([&] { return word.has_value(); }, 5s);
  ASSERT_EQ(word.value().refusal, "");
  node.reload(next);
}

ShowPtr without_camera_4(const Studio& studio) {
  auto lineup = studio.staging.opening();
  std::erase(lineup.cameras, "v1/cam4");
  return parse_show(studio.staging.show_text(lineup));
}

/// Of enough tries for any router to have judged one.
int previews_accepted(Studio& studio) {
  int accepted = 0;
  for (int tries = 0; tries < 20; ++tries)
    accepted += studio.press(Preview{to(4)}).reason == Reason::kUnknownCamera ? 0 : 1;
  return accepted;
}

std::string fault(std::string_view what, std::string_view node, int at_s, int for_s = 3) {
  return fmt::format(R"({{ at_s = {}, for_s = {}, do = "{}", node = "{}" }})", at_s, for_s, what, node);
}

/// The other two take a file without camera 4, and then the fault comes and goes.
int accepted_while_one_is_late(const std::string& late, const std::string& event) {
  Studio studio(event);
  studio.world.run_for(200ms);
  for (const std::string& router : kRouters) {
    if (router != late) reload(studio, router, without_camera_4(studio));
  }
  studio.world.run_for(11s);
  return previews_accepted(studio);
}

TEST(LeavingSources, KnownBugStayRefusedAfterAPeersPauseOrACutLink) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(accepted_while_one_is_late("a/r1", fault("pause", "a/r3", 5)), 0),
                          "accepted");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(accepted_while_one_is_late("a/r1", fault("isolate", "a/r1", 5)), 0),
                          "accepted");
}

TEST(LeavingSources, KnownBugStayRefusedUntilTheOneRouterThatReloadedGoesBack) {
  Studio studio;
  reload(studio, "a/r3", without_camera_4(studio));
  studio.world.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(previews_accepted(studio), 0), "accepted");
  reload(studio, "a/r3", studio.show);
  studio.world.run_for(1s);
  EXPECT_EQ(previews_accepted(studio), 20);
}

TEST(LeavingSources, KnownBugStayRefusedAfterAReloadOfTheUnchangedFile) {
  Studio studio;
  for (const char* router : {"a/r2", "a/r3"}) reload(studio, router, without_camera_4(studio));
  studio.world.run_for(5s);
  ASSERT_EQ(previews_accepted(studio), 0);
  studio.cluster.machine(id_of("a/r1")).node()->reload(studio.show);
  studio.world.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(previews_accepted(studio), 0), "accepted");
}

TEST(LeavingSources, DoNotStopAFallbackWhileOnlyTheThirdRouterHasReloaded) {
  Studio studio(R"({ at_s = 5, for_s = 60, do = "camera_off", camera = "v1/cam2" })",
                R"(, { name = "safe", outputs = 1, fallback = ["v1/cam4", "bars"] })");
  const Id safe = id_of("safe");
  const Id output = id_of("safe/out1");
  const Take take{{{output, {id_of("v1/cam2")}}}};
  ASSERT_EQ(
      studio.submit({.operator_name = "anna", .sender = "anna", .production = safe, .action = take}).result,
      Result::kAck);
  reload(studio, studio.show->name_of(studio.show->productions.at(safe).routers.at(2)),
         without_camera_4(studio));
  studio.world.run_for(8s);
  const drill::Stream& stream = studio.record.streams.at({output, id_of("a/receiver")});
  ASSERT_TRUE(stream.rows.back().picture);
  EXPECT_NE(stream.layers_of(stream.rows.back())[0].camera, id_of("v1/cam2"));
}

TEST(LeavingSources, ComeBackIfTheOneRouterThatReloadedDies) {
  Studio studio(R"({ at_s = 4, for_s = 60, do = "kill", node = "a/r3" })");
  reload(studio, "a/r3", without_camera_4(studio));
  studio.world.run_for(8s);
  EXPECT_EQ(previews_accepted(studio), 20);
}

TEST(LeavingSources, KnownBugAreRefusedByARouterThatRestartedOrMissedTheQuestion) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(accepted_while_one_is_late("a/r1", fault("kill", "a/r1", 5)), 0),
                          "accepted");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(accepted_while_one_is_late("a/r1", fault("isolate", "a/r1", 0, 6)), 0),
                          "accepted");
}

}  // namespace
}  // namespace framelock::sim
