#include "schedule/lease_holder.h"

#include <gmock/gmock.h>

#include <random>

namespace framelock {
namespace {

using testing::Pointee;

constexpr Id kOld{1};
constexpr Id kNew{2};
const Sources kWide{Id{10}};
const Sources kClose{Id{11}};

class Holder : public testing::Test {
 protected:
  Holder() { holder.hear({.generation = 1}); }

  void hear(FrameNumber tick, std::map<Id, std::map<FrameNumber, Sources>> cuts) {
    holder.hear({1, tick, 4, holder.incarnation(), std::move(cuts)});
  }

  LeaseHolder holder{1};
};

TEST_F(Holder, ALeaseThatLacksAnOutputHidesNoOtherThatHasIt) {
  hear(100, {{kOld, {{90, kWide}}}});
  hear(100, {{kOld, {{90, kWide}}}, {kNew, {{90, kClose}}}});
  hear(101, {{kOld, {{91, kWide}}}});
  EXPECT_THAT(holder.play(kNew, 104), Pointee(kClose));
  EXPECT_EQ(holder.play(kNew, 105), nullptr);
  EXPECT_THAT(holder.play(kOld, 105), Pointee(kWide));
}

TEST_F(Holder, OnlyALeaseOfTheOutputEndsItsHold) {
  hear(100, {{kNew, {{90, kWide}}}});
  ASSERT_EQ(holder.promise({101, {kNew}}).outputs.size(), 1);
  hear(101, {{kOld, {{91, kWide}}}});
  EXPECT_EQ(holder.play(kNew, 101), nullptr);
  hear(101, {{kNew, {{91, kWide}, {101, kClose}}}});
  EXPECT_THAT(holder.play(kNew, 102), Pointee(kClose));
}

TEST_F(Holder, KeepsWhatWasFinalWhenLeasesLookBackLessFarThanItsWindow) {
  hear(100, {{kOld, {{95, kWide}, {98, kClose}}}});
  hear(104, {{kOld, {{101, kClose}}}});
  EXPECT_THAT(holder.play(kOld, 97), Pointee(kWide));
  EXPECT_THAT(holder.play(kOld, 98), Pointee(kClose));
  // Frame 105 may have had a cut of which it never heard.
  hear(110, {{kOld, {{106, kClose}}}});
  EXPECT_EQ(holder.play(kOld, 105), nullptr);
}

TEST(LeaseRevisions, AreToldWheneverAnAnswerChanges) {
  std::mt19937 random(1);
  LeaseHolder holder(1);
  Lease lease;
  lease.tick = 1000;
  int calm = 0;
  for (int step = 0; step < 5000; ++step) {
    std::map<FrameNumber, Sources> answers;
    for (FrameNumber frame = lease.tick - 30; frame < lease.tick + 30; ++frame) {
      if (const Sources* sources = holder.expected(kOld, frame)) answers[frame] = *sources;
    }
    const auto rarely = [&] { return random() % 12 == 0; };
    lease.tick += rarely() ? 9 : 1;
    lease.reach = rarely() ? 3 : 10;
    lease.generation += rarely() ? 1 : 0;
    lease.cuts[kOld] = {{lease.tick - 4, rarely() ? kClose : kWide}};
    if (rarely()) lease.cuts[kOld][lease.tick + 2] = kClose;
    if (holder.hear(lease)) continue;
    ++calm;
    for (const auto& [frame, sources] : answers) ASSERT_THAT(holder.expected(kOld, frame), Pointee(sources));
  }
  EXPECT_GT(calm, 2000);
}

}  // namespace
}  // namespace framelock
