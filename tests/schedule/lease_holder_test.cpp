#include "schedule/lease_holder.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace framelock
