#include "venue/twins/twin_cover.h"

#include <gmock/gmock.h>

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum TwinCover::Twin;

constexpr MonoTime kStart{10s};
constexpr Dispatch kFrame{.frame = 100, .flow = Id{1}, .hub = Id{2}, .version = 7};

/// Its own rows leave at `kStart`.
std::vector<Dispatch> send(TwinCover& cover, const Dispatch& dispatch = kFrame, bool is_in_time = true) {
  cover.watch({dispatch, dispatch.flow, kStart});
  const Sender::Step last{dispatch.flow, dispatch.frame, is_in_time, true};
  return cover.note_steps(kStart, {&last, 1}, [](const TwinCover::Watch&) { return false; });
}

void hear(TwinCover& cover, const Dispatch& dispatch) { cover.hear(kStart, {&dispatch, 1}); }

Dispatch with(Spread spread) {
  Dispatch dispatch = kFrame;
  dispatch.spread = spread;
  return dispatch;
}

TEST(TwinCoverRules, TellsOfAFrameOnlyOnceAllOfItHasLeft) {
  TwinCover cover;
  cover.watch({kFrame, kFrame.flow, kStart});
  const Sender::Step last{kFrame.flow, kFrame.frame, true, true};
  EXPECT_THAT(cover.note_steps(kStart, {&last, 1}, [](const TwinCover::Watch&) { return true; }), IsEmpty());
  EXPECT_THAT(cover.take_overdue(kStart + 1s), IsEmpty());

  TwinCover in_time;
  EXPECT_THAT(send(in_time), ElementsAre(kFrame));
  TwinCover too_late;
  EXPECT_THAT(send(too_late, kFrame, false), IsEmpty());
}

TEST(TwinCoverRules, CoversOnceAndThenDoesAloneUntilTheLinkLapses) {
  TwinCover cover;
  EXPECT_EQ(cover.twin(kStart), kUnheard);
  hear(cover, {.frame = kFrame.frame - 1});
  EXPECT_EQ(cover.twin(kStart), kHeard);
  send(cover);
  EXPECT_THAT(cover.take_overdue(kStart), IsEmpty());
  ASSERT_EQ(cover.wake(), kStart + TwinCover::kGrace);
  EXPECT_THAT(cover.take_overdue(cover.wake()), ElementsAre(kFrame));
  EXPECT_EQ(cover.wake(), kNever);
  EXPECT_EQ(cover.twin(kStart + TwinCover::kLinkLapse), kSilent);
  EXPECT_EQ(cover.twin(kStart + TwinCover::kLinkLapse + 1ms), kUnheard);
}

bool covers(const Dispatch& own, const Dispatch& word) {
  TwinCover cover;
  hear(cover, word);
  send(cover, own);
  return !cover.take_overdue(kStart + 1s).empty();
}

TEST(TwinCoverRules, AWordCountsOnlyForTheSamePictureAndHub) {
  EXPECT_FALSE(covers(kFrame, kFrame));
  EXPECT_TRUE(covers(kFrame, {kFrame.frame, kFrame.flow, kFrame.hub, kFrame.version + 1}));
  EXPECT_TRUE(covers(kFrame, {kFrame.frame, kFrame.flow, Id{3}, kFrame.version}));
}

TEST(TwinCoverRules, RowsOnAllPathsDoNotCountOnATwinThatKeepsApart) {
  EXPECT_TRUE(covers(kFrame, with(Spread::kApart)));
  EXPECT_TRUE(covers(kFrame, with(Spread::kApartInTurn)));
  EXPECT_FALSE(covers(with(Spread::kApart), with(Spread::kApartInTurn)));
  EXPECT_FALSE(covers(with(Spread::kApartInTurn), kFrame));
}

Route fitted_to(const Dispatch& word) {
  TwinCover cover;
  hear(cover, word);
  Route route{.own_paths = 2, .covers_two_paths = true};
  cover.fit(route, kFrame.flow, kFrame.hub);
  return route;
}

TEST(TwinCoverRules, TwinsDoNotKeepEachOtherApart) {
  EXPECT_TRUE(fitted_to(with(Spread::kApart)).own_paths.any());
  EXPECT_TRUE(fitted_to(with(Spread::kApartInTurn)).own_paths.none());
}

TEST(TwinCoverRules, PathsAreTakenToFailTogetherOnlyIfBothHaveSeenIt) {
  Dispatch word = kFrame;
  EXPECT_FALSE(fitted_to(word).covers_two_paths);
  word.sees_joint_trouble = true;
  EXPECT_TRUE(fitted_to(word).covers_two_paths);
  EXPECT_FALSE(covers(kFrame, word));
}

}  // namespace
}  // namespace framelock
