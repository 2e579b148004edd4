// Check 1 for twin receivers, which are judged together.
#include "drill/stage.h"

namespace framelock::drill {
namespace {

class JudgeTwins : public Stage {
 protected:
  JudgeTwins() {
    Drill with_twins = drill;
    with_twins.hubs[0].receivers = 2;
    show = *Staging(with_twins).whole_show(Lineup());
    air();
    for (const auto& [key, stream] : Record(record).streams) {
      if (key.receiver == receiver) record.streams[{key.output, twin, key.from}] = stream;
    }
  }

  void repeat_picture(const StreamKey& leg, FrameNumber frame, std::uint32_t age) {
    row(leg, frame).picture = false;
    row(leg, frame).print.age = age;
  }

  const Id twin = id_of("london/receiver2");
  const StreamKey second{out1, twin};
};

TEST_F(JudgeTwins, AFrameIsThereIfEitherHandedItOn) {
  drop(viewed(out1), 100, 200);
  drop(second, 200, 300);
  EXPECT_TRUE(passes());
  EXPECT_EQ(verdict().pictures, 2 * kFrames);
  drop(second, 199, 200);
  EXPECT_TRUE(fails(kPlayout, "never handed on (1 missing"));
}

TEST_F(JudgeTwins, ARepeatCountsOnceWhetherOneOrBothSentIt) {
  repeat(out1, 100, 102);
  row(second, 100).picture = false;
  drop(second, 101, 102);
  EXPECT_EQ(verdict().repeats, 2);
  EXPECT_EQ(verdict().checks[kPlayout].failures, 0);
}

TEST_F(JudgeTwins, FailsARepeatBesideAPictureEvenIfOneWasIsolated) {
  repeat(out1, 100, 101);
  happen(EventKind::kIsolate, 90, 120, {receiver});
  EXPECT_TRUE(fails(kPlayout, "a picture at one twin and a repeat at the other"));
  EXPECT_EQ(verdict().repeats, 0);
}

TEST_F(JudgeTwins, FailsOtherBytesOrOtherNumbers) {
  row(second, 100).print.bytes = 7;
  EXPECT_TRUE(fails(kPlayout, "other bytes at one twin"));
  row(second, 100).print = {.numbering = 7};
  EXPECT_TRUE(fails(kPlayout, "other sequence numbers at one twin"));
  row(viewed(out1), 100).print = {.numbering = 7};
  EXPECT_TRUE(passes());
}

TEST_F(JudgeTwins, FailsRepeatsOfDifferentPictures) {
  terms.expect.max_repeats = 1;
  for (const StreamKey& leg : {viewed(out1), second}) repeat_picture(leg, 100, 1);
  EXPECT_TRUE(passes());
  repeat_picture(second, 100, 23);
  EXPECT_TRUE(fails(kPlayout, "repeats frame 89955000099 at one twin and frame 89955000077 at the other"));
}

TEST_F(JudgeTwins, FailsARepeatThatGoesBackThoughTheOtherLegIsSilent) {
  terms.expect.max_repeats = 1;
  drop(viewed(out1), 100, 101);
  drop(second, 99, 100);
  repeat_picture(second, 100, 2);
  EXPECT_TRUE(fails(kPlayout, "goes back to frame 89955000098, after the picture of frame 89955000099"));
  repeat_picture(second, 100, 1);
  EXPECT_TRUE(passes());
}

TEST_F(JudgeTwins, AGapCountsAsRepeatsOnlyWhileTwoFaultsAreInForce) {
  for (const StreamKey& leg : {viewed(out1), second}) drop(leg, 100, 103);
  happen(EventKind::kKill, 90, 120, {twin});
  happen(EventKind::kBurst, 90, 120, {});
  happen(EventKind::kPause, 50, 99, {r1});
  EXPECT_TRUE(fails(kPlayout, "never handed on (3 missing"));
  happen(EventKind::kPause, 100, 120, {r1, r2});
  EXPECT_TRUE(fails(kExpected, "3 repeats have no excuse"));
  terms.incidents.back().excuses = {id_of("world")};
  EXPECT_TRUE(passes());
  EXPECT_EQ(verdict().excused_repeats, 3);
}

TEST_F(JudgeTwins, ADarkCameraExcusesNoGapThoughOneTwinIsDead) {
  for (const StreamKey& leg : {viewed(out1), second}) drop(leg, 100, 103);
  happen(EventKind::kKill, 90, 120, {twin});
  happen(EventKind::kCameraOff, 95, 120, {id_of("v1/cam1")}, {id_of("world")});
  EXPECT_TRUE(fails(kPlayout, "never handed on (3 missing"));
}

TEST_F(JudgeTwins, AHubThatDiesIsOneFaultAndEachTwinIsOne) {
  for (const StreamKey& leg : {viewed(out1), second}) drop(leg, 100, 103);
  happen(EventKind::kPause, 90, 120, {r1, r2}, {id_of("world")});
  EXPECT_TRUE(fails(kPlayout, "never handed on (3 missing"));
  terms.incidents.back().subjects = {receiver, twin};
  EXPECT_TRUE(passes());
}

TEST_F(JudgeTwins, FailsEitherForALateFrameThoughTheOtherWasOnTime) {
  row(second, 100).at += 11ms;
  EXPECT_TRUE(fails(kPlayout, "at london/receiver2 was handed on +11.00 ms"));
}

}  // namespace
}  // namespace framelock::drill
