#include <gtest/gtest-spi.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "show/show_file.h"
#include "show/shows.h"
#include "studio.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

Node& node_of(Studio& studio, const std::string& name) { return *studio.cluster.machine(id_of(name)).node(); }

/// A show that stands for another file, for the test to change.
std::shared_ptr<Show> edited(const Studio& studio) {
  auto next = std::make_shared<Show>(*studio.show);
  ++next->digest;
  return next;
}

std::shared_ptr<Show> without(const Studio& studio, int camera) {
  auto next = edited(studio);
  next->cameras.erase(to(camera).at(kOutput).front());
  return next;
}

RoutersWord ask(Studio& studio, const std::string& node, const ShowPtr& next) {
  std::optional<RoutersWord> word;
  node_of(studio, node).ask_routers(next, Patience::kBrief, [&](const RoutersWord& said) { word = said; });
  studio.world.run_until([&] { return word.has_value(); }, 5s);
  return word.value();
}

std::string verdict(Studio& studio, const std::string& node, const ShowPtr& next) {
  return ask(studio, node, next).refusal;
}

/// What a node makes of a show file that lacks this camera.
std::string verdict(Studio& studio, const std::string& node, int camera) {
  return verdict(studio, node, without(studio, camera));
}

TEST(CameraRemoval, IsRefusedEverywhereUntilNothingShowsIt) {
  Studio studio;
  const FrameNumber later = studio.leaving_in(1h);
  const Answer booking = studio.press(Take{to(2), later, later, true});
  studio.press(Preview{to(3)});
  for (const std::string node : {"v1", "a/r1", "a/r3", "b/desk"}) {
    EXPECT_THAT(verdict(studio, node, 1), StartsWith("v1/cam1 is on air on home/out1")) << node;
    EXPECT_THAT(verdict(studio, node, 1), HasSubstr(R"(give it id = "cam1")"));
    EXPECT_THAT(verdict(studio, node, 2), StartsWith("v1/cam2 is booked"));
    EXPECT_THAT(verdict(studio, node, 3), StartsWith("v1/cam3 is on preview"));
  }
  const auto with_its_output = without(studio, 1);
  with_its_output->outputs.erase(kOutput);
  for (const std::string node : {"a/r1", "a/r3", "b/desk"}) {
    EXPECT_EQ(verdict(studio, node, 4), "");
    EXPECT_EQ(verdict(studio, node, with_its_output), "");
  }
  studio.press(Cancel{booking.key.id});
  studio.shown(studio.press(Take{to(3)}).frame);
  EXPECT_EQ(verdict(studio, "a/r1", 1), "");
  EXPECT_EQ(verdict(studio, "a/r1", 2), "");
}

TEST(CameraRemoval, RefusesATakeBetweenTheRoutersConsentAndTheReload) {
  for (const std::string router : {"a/r1", "a/r2", "a/r3"}) {
    Studio studio;
    ASSERT_EQ(verdict(studio, router, 4), "");
    EXPECT_EQ(studio.press(Take{to(4)}).reason, Reason::kUnknownCamera) << router;
    EXPECT_EQ(studio.press(Preview{to(4)}).reason, Reason::kUnknownCamera);
    EXPECT_EQ(studio.press(Take{to(2)}).reason, Reason::kNone);
  }
}

TEST(CameraRemoval, ThatTwoRoutersHaveTakenIsRefusedAtTheThirdHoweverLateItReloads) {
  for (const std::string late : {"a/r1", "a/r2", "a/r3"}) {
    Studio studio;
    auto lineup = studio.staging.opening();
    std::erase(lineup.cameras, "v1/cam4");
    const ShowPtr next = parse_show(studio.staging.show_text(lineup));
    for (const std::string router : {"a/r1", "a/r2", "a/r3"}) {
      if (router == late) continue;
      ASSERT_EQ(verdict(studio, router, next), "");
      node_of(studio, router).reload(next);
    }
    studio.world.run_for(10s);
    for (int tries = 0; tries < 20; ++tries)
      ASSERT_EQ(studio.press(Preview{to(4)}).reason, Reason::kUnknownCamera) << late;
  }
}

TEST(CameraRemoval, ThatIsRefusedOrPutBackHoldsUpNoTake) {
  Studio studio;
  const auto next = without(studio, 4);
  next->cameras.erase(to(1).at(kOutput).front());
  ASSERT_NE(verdict(studio, "a/r1", next), "");
  EXPECT_EQ(studio.press(Take{to(4)}).reason, Reason::kNone);
  ASSERT_EQ(verdict(studio, "a/r1", 3), "");
  for (const std::string router : {"a/r1", "a/r2", "a/r3"}) node_of(studio, router).reload(studio.show);
  EXPECT_EQ(studio.press(Take{to(3)}).reason, Reason::kNone);
}

TEST(CameraRemoval, AndATakeAtAboutTheSameTimeNeverBothGoThrough) {
  std::set<bool> outcomes;
  for (Duration lag = -20ms; lag < 200ms; lag += 10ms) {
    Studio studio;
    std::optional<RoutersWord> word;
    studio.world.after(20ms + lag, [&] {
      node_of(studio, "a/r1").ask_routers(without(studio, 4), Patience::kBrief, [&](const RoutersWord& said) {
        word = said;
      });
    });
    studio.world.run_for(20ms);
    const bool is_taken = studio.press(Take{to(4)}).reason == Reason::kNone;
    studio.world.run_until([&] { return word.has_value(); }, 5s);
    EXPECT_FALSE(is_taken && word.value().refusal.empty()) << lag.count();
    outcomes.insert(is_taken);
  }
  EXPECT_EQ(outcomes.size(), 2) << "the race was not met";
}

/// Until then a director may still cut to the camera, and the routers may yet refuse the file.
TEST(CameraRemoval, WaitsAtGatewaysAndReceiversUntilTwoRoutersHaveTakenIt) {
  Studio studio;
  const ShowPtr next = without(studio, 4);
  const ShowPtr renumbered = edited(studio);
  node_of(studio, "a/r1").reload(renumbered);
  int followers = 0;
  for (const std::string node : {"v1", "a/receiver"}) {
    const RoutersWord word = ask(studio, node, next);
    EXPECT_THAT(word.refusal, HasSubstr("the routers of home have not taken it yet")) << node;
    EXPECT_TRUE(word.is_old_on_air);
    node_of(studio, node).ask_routers(next, Patience::kUntilTaken, [&](const RoutersWord& said) {
      followers += said.is_taken ? 1 : 0;
    });
  }
  studio.world.run_for(5s);
  EXPECT_EQ(followers, 0);
  node_of(studio, "a/r2").reload(renumbered);
  studio.world.run_for(1s);
  EXPECT_EQ(followers, 2);
  for (const std::string node : {"v1", "a/receiver", "a/r3"})
    EXPECT_TRUE(ask(studio, node, next).is_taken) << node;
}

TEST(CameraRemoval, RoutersAreAskedAboutAFileThatEndsEveryProduction) {
  Studio studio;
  const auto next = edited(studio);
  next->productions.clear();
  next->outputs.clear();
  EXPECT_TRUE(ask(studio, "v1", next).is_old_on_air);
  const ShowPtr renumbered = edited(studio);
  for (const std::string router : {"a/r1", "a/r2"}) node_of(studio, router).reload(renumbered);
  studio.world.run_for(1s);
  EXPECT_TRUE(ask(studio, "v1", next).is_taken);
}

TEST(CameraRemoval, AnIdleVenueAsksTheRoutersThatTheNewFileGivesIt) {
  Studio studio("", "", 0.1, 0, R"(, { name = "v2", cameras = 1 })");
  const auto idle = std::make_shared<Show>(*studio.show);
  std::erase(idle->productions.at(kHome).venues, id_of("v2"));
  ++idle->digest;
  node_of(studio, "v2").reload(idle);
  studio.world.run_for(1s);
  EXPECT_TRUE(ask(studio, "v2", studio.show).is_taken);
}

TEST(CameraRemoval, CoversAFormatThatABookedCameraWouldLack) {
  Studio studio;
  const FrameNumber later = studio.leaving_in(1h);
  studio.press(Take{to(2), later, later, true});
  const auto next = edited(studio);
  const VideoFormat format = VideoFormat::parse("jpeg 640x360");
  next->outputs.at(kOutput).format = format;
  next->cameras.at(id_of("v1/cam1")).source = RtpSource{{.format = format}};
  EXPECT_EQ(verdict(studio, "a/r1", next),
            "v1/cam2 is booked on home/out1, so their formats cannot differ yet");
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
  const auto next = edited(studio);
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

TEST(OutputRemoval, KnownBugANodeHasAWordToSayOfItsBookings) {
  Studio studio;
  const auto next = edited(studio);
  next->outputs.erase(kOutput);
  const FrameNumber later = studio.leaving_in(1h);
  ASSERT_EQ(studio.press(Take{to(2), later, later, true}).result, Result::kAck);
  studio.world.run_for(200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(verdict(studio, "a/r1", next), HasSubstr("booking")), "booking");
}

/// What a router logs as it takes that file.
std::string log_of_reload(Studio& studio, const std::string& router, const ShowPtr& next) {
  std::ostringstream text;
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_mt>(text)));
  node_of(studio, router).reload(next);
  studio.world.run_for(100ms);
  spdlog::set_default_logger(usual);
  return text.str();
}

TEST(OutputRemoval, EachRouterThatEndsItLogsItsLockAndBookings) {
  Studio studio;
  const FrameNumber later = studio.leaving_in(1h);
  ASSERT_EQ(studio.press(Take{to(2), later, later, true}).result, Result::kAck);
  ASSERT_EQ(studio.press(Lock{.output = kOutput, .locked = true}).result, Result::kAck);
  studio.world.run_for(200ms);
  EXPECT_THAT(log_of_reload(studio, "a/r1", edited(studio)), testing::Not(HasSubstr("home/out1")));
  const ShowPtr next =
      parse_show(replaced(studio.staging.show_text(studio.staging.opening()), "out1", "other"));
  const std::string loss = fmt::format(
      "home/out1 has left the show file, and loses the lock of anna, and the booking of anna for frame {}",
      later);
  for (const std::string router : {"a/r1", "a/r2"})
    EXPECT_THAT(log_of_reload(studio, router, next), HasSubstr(loss)) << router;
}

TEST(CameraRemoval, SilenceIsNoConsent) {
  Studio studio(R"({ at_s = 1, for_s = 60, do = "kill", node = "a" })");
  studio.world.run_for(2s);
  EXPECT_THAT(verdict(studio, "b/desk", 4), HasSubstr("the routers of home do not say"));
  const RoutersWord word = ask(studio, "v1", without(studio, 4));
  EXPECT_THAT(word.refusal, HasSubstr("the routers of home have not"));
  EXPECT_FALSE(word.is_taken || word.is_old_on_air);
}

}  // namespace
}  // namespace framelock::sim
