// A retry is known by its client's words, since two desks may take one name for two cameras.
#include <gtest/gtest.h>

#include "machine/fixture.h"

namespace framelock {
namespace {

struct Words : testing::Test, Machine {
  Answer say(std::uint32_t words, int read_as, FrameNumber dated = kStart) {
    JudgedCommand made = judged("anna", take(kOut1, read_as));
    made.command.id.sequence = 1;
    made.command.words = words;
    made.command.dated = dated;
    return apply(made);
  }
};

TEST_F(Words, GetTheFirstAnswerWhateverTheyAreTakenToMean) {
  const Answer first = say(1, 7);
  tick += 50;
  for (const FrameNumber dated : {kStart, FrameNumber{0}}) {
    const Answer again = say(1, 8, dated);
    EXPECT_EQ(again.result, Result::kAck);
    EXPECT_EQ(again.frame, first.frame);
  }
  EXPECT_EQ(on_air(kOut1, kForever), camera(7));
}

TEST_F(Words, GetItThoughOthersThatMeantTheSameWereRefused) {
  const Answer first = say(1, 7);
  EXPECT_EQ(say(2, 8).reason, Reason::kIdReused);
  EXPECT_EQ(say(1, 8).frame, first.frame);
  EXPECT_EQ(say(2, 7).reason, Reason::kIdReused);
}

TEST_F(Words, MayChangeWithANameSoLongAsTheMeaningStays) {
  const Answer first = say(1, 7);
  EXPECT_EQ(say(2, 7), first);
}

TEST_F(Words, WithAnotherDateAreAnotherPress) {
  say(1, 7);
  EXPECT_EQ(say(1, 8, kStart + 1).reason, Reason::kIdReused);
}

TEST_F(Words, WithNoDateAreANewCommandOnceTheNumberIsFree) {
  const Answer first = say(1, 7, 0);
  tick += kAnswerLifeFrames + 1;
  EXPECT_GT(say(1, 8, 0).frame, first.frame);
  EXPECT_EQ(on_air(kOut1, kForever), camera(8));
}

}  // namespace
}  // namespace framelock
