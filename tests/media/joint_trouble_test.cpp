#include "media/joint_trouble.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr JointTrouble::Passage kCalm{60ms};
constexpr JointTrouble::Passage kSpiked{110ms, true};
constexpr JointTrouble::Passage kOut{Duration::max(), true};
constexpr MonoTime kNow(1h);
constexpr ShowTime kSent(1000h);
constexpr JointTrouble::OnTheWay kOnTheWay{kSent, kSent + 200ms};

JointTrouble after(const std::vector<JointTrouble::Passage>& passages, int intervals = 1) {
  JointTrouble trouble;
  for (int interval = 0; interval < intervals; ++interval) trouble.add(kNow, kOnTheWay, passages, {});
  return trouble;
}

TEST(JointTrouble, CountsOnlyWhereAnotherCopyWouldHaveSavedTheFrame) {
  EXPECT_TRUE(after({kOut, kCalm, kOut}).has_exceeded(kNow, {}, 180ms));
  EXPECT_TRUE(after({kSpiked, kCalm, kOut}).has_exceeded(kNow, {}, 100ms));
  EXPECT_FALSE(after({kSpiked, kCalm, kOut}).has_exceeded(kNow, {}, 180ms));
  EXPECT_FALSE(after({kCalm, kCalm, kOut}).has_exceeded(kNow, {}, 180ms));
  EXPECT_FALSE(after({kOut, kOut, kOut}).has_exceeded(kNow, {}, 180ms));
}

TEST(JointTrouble, IsForgottenInTimeOrIfItLasts) {
  EXPECT_TRUE(after({kOut, kCalm, kOut}, 4).has_exceeded(kNow + 4min, {}, 180ms));
  EXPECT_FALSE(after({kOut, kCalm, kOut}, 4).has_exceeded(kNow + 6min, {}, 180ms));
  EXPECT_FALSE(after({kOut, kCalm, kOut}, 4).has_exceeded(kNow + 2s, kNow + 1s, 180ms));
  EXPECT_FALSE(after({kOut, kCalm, kOut}, 8).has_exceeded(kNow, {}, 180ms));
}

TEST(JointTrouble, WhatWasOnItsWayInAStandstillIsTakenBack) {
  for (const auto& [begin, stays] :
       {std::pair(-151ms, true), {-149ms, false}, {199ms, false}, {201ms, true}}) {
    JointTrouble trouble = after({kOut, kCalm, kOut});
    trouble.take_back({{{kSent + begin, kSent + begin + 150ms}}});
    EXPECT_EQ(trouble.has_exceeded(kNow, {}, 180ms), stays) << begin.count();
  }
}

TEST(JointTrouble, ALongStandstillDoesNotMakeItForgetRealTrouble) {
  JointTrouble trouble = after({kOut, kCalm, kOut});
  for (int interval = 0; interval < 8; ++interval)
    trouble.add(kNow + 3s, {kSent + 2s, kSent + 3s}, {{kOut, kCalm, kOut}}, {{{kSent + 2s, kSent + 3s}}});
  EXPECT_TRUE(trouble.has_exceeded(kNow + 4s, {}, 180ms));
  EXPECT_FALSE(trouble.has_exceeded(kNow + 4s, kNow + 1s, 180ms));
}

}  // namespace
}  // namespace framelock
