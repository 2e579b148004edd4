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

TEST(LeavingSources, StayRefusedAfterAPeersPauseOrACutLink) {
  EXPECT_EQ(accepted_while_one_is_late("a/r1", fault("pause", "a/r3", 5)), 0);
  EXPECT_EQ(accepted_while_one_is_late("a/r1", fault("isolate", "a/r1", 5)), 0);
}

TEST(LeavingSources, StayRefusedUntilTheOneRouterThatReloadedGoesBack) {
  Studio studio;
  reload(studio, "a/r3", without_camera_4(studio));
  studio.world.run_for(5s);
  EXPECT_EQ(previews_accepted(studio), 0);
  reload(studio, "a/r3", studio.show);
  studio.world.run_for(1s);
  EXPECT_EQ(previews_accepted(studio), 20);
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
