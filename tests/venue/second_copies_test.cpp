#include "venue/second_copies.h"

#include <gmock/gmock.h>

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr MonoTime kStart{10s};
constexpr Id kFlow{1};
constexpr Id kHub{2};
const Peers kHolders{Id{11}, Id{12}, Id{13}};

SecondCopies::Sent frame(FrameNumber number) { return {number, kFlow, kHub}; }

/// Frames leave 20 ms apart, and wait 100 ms.
void send(SecondCopies& copies, FrameNumber number, bool is_thin) {
  const MonoTime now = kStart + number * 20ms;
  copies.await(now, frame(number), kHolders, now + 100ms, is_thin);
}

void confirm(SecondCopies& copies, FrameNumber number, MonoTime now) {
  for (const Id router : {kHolders[0], kHolders[1]}) copies.hear(now, frame(number), router);
}

TEST(SecondCopies, OneFollowsUnlessTwoHoldersHaveTheFrame) {
  SecondCopies copies;
  send(copies, 0, true);
  send(copies, 1, true);
  for (const Id router : {kHolders[0], kHolders[0], Id{99}}) copies.hear(kStart + 50ms, frame(0), router);
  confirm(copies, 1, kStart + 70ms);
  EXPECT_THAT(copies.take_overdue(kStart + 99ms), IsEmpty());
  EXPECT_THAT(copies.take_overdue(kStart + 1s), ElementsAre(frame(0)));
  EXPECT_EQ(copies.wake(), kNever);
}

TEST(SecondCopies, FramesGoThinOnlyWhileReceiptsCome) {
  SecondCopies copies;
  send(copies, 0, false);
  EXPECT_FALSE(copies.may_be_thin(kStart, kFlow, kHub));
  confirm(copies, 0, kStart + 50ms);
  EXPECT_TRUE(copies.may_be_thin(kStart + 50ms, kFlow, kHub));
  EXPECT_FALSE(copies.may_be_thin(kStart + 1s, kFlow, kHub));
}

TEST(SecondCopies, AfterAMissOnlyALaterFrameEarnsTrust) {
  SecondCopies copies;
  send(copies, 0, false);
  send(copies, 1, false);
  EXPECT_THAT(copies.take_overdue(kStart + 100ms), IsEmpty());
  confirm(copies, 1, kStart + 110ms);
  EXPECT_FALSE(copies.may_be_thin(kStart + 110ms, kFlow, kHub));
  send(copies, 6, false);
  confirm(copies, 6, kStart + 170ms);
  EXPECT_TRUE(copies.may_be_thin(kStart + 170ms, kFlow, kHub));
}

}  // namespace
}  // namespace framelock
