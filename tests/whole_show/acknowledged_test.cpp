// What a client has been told stays true, whichever desk it turns to and whatever file is applied.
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

}  // namespace
}  // namespace framelock::sim
