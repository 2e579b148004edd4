// What a client has been told stays true, whichever desk it turns to and whatever file is applied.
#include <gtest/gtest-spi.h>

#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

Press dated(const Studio& studio, Action action) {
  return {.operator_name = "anna",
          .sender = "anna/api",
          .pressed_frame = studio.show->rate.frame_at(studio.world.now()),
          .production = kHome,
          .action = std::move(action)};
}

TEST(Acknowledged, ATakeOrBookingIsNotUndoneByItsSendersOlderCommandThroughAnotherDesk) {
  Studio studio;
  const FrameNumber frame = studio.leaving_in(1h);
  const std::vector<std::pair<Action, Action>> older_and_newer{
      {Take{to(2)}, Take{to(3)}}, {CancelAt{frame}, Take{to(3), frame, frame, true}}};
  for (const auto& [older, newer] : older_and_newer) {
    const Press held_up = dated(studio, older);
    studio.world.run_for(200ms);
    ASSERT_EQ(studio.submit(dated(studio, newer)).result, Result::kAck);
    EXPECT_EQ(studio.submit(held_up, "b").reason, Reason::kOvertaken);
  }
}

TEST(Acknowledged, ARetryGetsItsAnswerAfterItsCameraHasBeenRemoved) {
  Studio studio;
  Press press = dated(studio, Take{to(2)});
  press.sequence = 1;
  const Answer first = studio.submit(press);
  ASSERT_EQ(first.result, Result::kAck);
  studio.shown(studio.press(Take{to(3)}).frame);
  ASSERT_EQ(apply_text(studio, without_camera(text_at(studio), 2)).result, ApplyResult::kApplied);
  EXPECT_EQ(studio.submit(press, "b"), first);
  press.sequence = 2;
  EXPECT_EQ(studio.submit(press).result, Result::kRefused);
}

TEST(Acknowledged, ATakeThatHasYetToAirKeepsItsOutputInTheShow) {
  Studio studio;
  const std::string without = text_at(studio);
  apply_text(studio, replaced(without, R"({ name = "out1")", R"({ name = "extra" }, { name = "out1")"));
  const Answer answer =
      studio.press(Take{{{id_of("home/extra"), {id_of("v1/cam3")}}}, studio.leaving_in(900ms)});
  ASSERT_EQ(answer.result, Result::kAck);
  EXPECT_NE(apply_text(studio, without).result, ApplyResult::kApplied);
  studio.world.run_for(1s);
  EXPECT_EQ(apply_text(studio, without).result, ApplyResult::kApplied);
}

TEST(Acknowledged, APreviewBesideAnothersLapsesInAShowThatIsQuiet) {
  Studio studio;
  Press press = dated(studio, Preview{to(2)});
  press.only_own = true;
  studio.submit(press);
  studio.world.run_for(kSidePreviewLife - 1s);
  EXPECT_THAT(studio.view().view->outputs.at(kOutput).side_previews, testing::ElementsAre(id_of("v1/cam2")));
  studio.world.run_for(2s);
  EXPECT_THAT(studio.view().view->outputs.at(kOutput).side_previews, testing::IsEmpty());
}

/// A booking that is decided just as a router adopts the proposal is seen only by the review. Hubs that
/// are far apart leave several ticks for that.
TEST(Acknowledged, ABookingAndTheRemovalOfItsCameraNeverBothGoThrough) {
  std::set<bool> outcomes;
  for (Duration lag = 0ms; lag < 1500ms; lag += 60ms) {
    Studio studio(drill::parse_drill(R"(
        video = { mbps = 0.1 }
        venue = [{ name = "v1", cameras = 4 }]
        hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
        network = { delay_ms = 60, loss = 0 }
        production = [{ name = "home", outputs = 1 }])"));
    studio.world.run_for(2s);
    const FrameNumber frame = studio.leaving_in(1h);
    const auto answer = begin_apply(studio, without_camera(text_at(studio), 2));
    studio.world.run_for(lag);
    const bool is_booked = studio.press(Take{to(2), frame, frame, true}).result == Result::kAck;
    EXPECT_NE(is_booked, await(studio, answer).result == ApplyResult::kApplied) << to_ms(lag);
    outcomes.insert(is_booked);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

/// One router objects to a preview that another has seen replaced, and the other's entry comes first.
TEST(Acknowledged, ABookingOutlastsAnObjectionThatDidNotCount) {
  std::set<bool> outcomes;
  for (Duration lag = 100ms; lag < 320ms; lag += 20ms) {
    Studio studio(drill::parse_drill(R"(
        video = { mbps = 0.1 }
        venue = [{ name = "v1", cameras = 4 }]
        hub = [{ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 }]
        network = { delay_ms = 30, loss = 0 }
        production = [{ name = "home", outputs = 1 }])"));
    studio.world.run_for(3s);
    ASSERT_EQ(studio.press(Preview{to(2)}).result, Result::kAck);
    const FrameNumber frame = studio.leaving_in(1h);
    const auto answer = begin_apply(studio, without_camera(text_at(studio), 2));
    int booked = 0;
    int answered = 0;
    const auto send = [&](const std::string& sender, const Action& action) {
      const Press press{.operator_name = "anna", .sender = sender, .production = kHome, .action = action};
      studio.desk().post([&, press](MonoTime now) {
        studio.desk().submit(now, press, [&, is_booking = press.sender != "anna"](const Answer& given) {
          booked += is_booking && given.result == Result::kAck ? 1 : 0;
          answered += is_booking && given.result != Result::kUnknown ? 1 : 0;
        });
      });
    };
    studio.world.run_for(lag);
    send("anna", Preview{to(3)});
    studio.world.run_for(200ms);
    for (FrameNumber each = frame; each < frame + 8; ++each) {
      send(fmt::format("anna/{}", each), Take{to(2), each, each, true});
      studio.world.run_for(40ms);
    }
    const bool is_applied = await(studio, answer).result == ApplyResult::kApplied;
    studio.world.run_for(2s);
    EXPECT_EQ(answered, 8) << to_ms(lag);
    EXPECT_NE(booked > 0, is_applied) << to_ms(lag);
    outcomes.insert(is_applied);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(Acknowledged, KnownBugARetryGetsItsAnswerAfterItsProductionHasBeenRemoved) {
  Studio studio(R"({ at_s = 2, do = "remove_production", production = "away" })",
                R"(, { name = "away", outputs = 1 })");
  Press press = dated(studio, Take{{{id_of("away/out1"), {id_of("v1/cam3")}}}});
  press.production = id_of("away");
  press.sequence = 1;
  const Answer first = studio.submit(press);
  ASSERT_EQ(first.result, Result::kAck);
  ASSERT_EQ(studio.submit(press, "b"), first);
  studio.world.run_for(5s);
  ASSERT_FALSE(studio.desk().show().productions.contains(press.production));
  const Answer retry = studio.submit(press);
  ASSERT_NE(retry.result, Result::kRefused);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(retry, first), "retry");
}

}  // namespace
}  // namespace framelock::sim
