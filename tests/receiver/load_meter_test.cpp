#include "receiver/load_meter.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr Duration kPeriod = 20ms;
constexpr ShowTime kStart = ShowTime{} + 1h;
constexpr Id kFirst{1};
constexpr Id kStandby{2};

/// A meter that knows both replicas to be no time away, and whose period began at 100 ms.
class LoadMeterTest : public testing::Test {
 protected:
  LoadMeterTest() {
    take(kFirst, 0ms, 0ms);
    take(kStandby, 100ms, 100ms);
  }

  std::optional<LoadSample> take(Id sender, Duration sent, Duration arrived) {
    meter_.begin_batch(sender, kLan, kStart + sent, kStart + arrived);
    meter_.add_bytes(1000);
    return meter_.poll(kStart + arrived, kPeriod);
  }

  LoadMeter meter_;
};

TEST_F(LoadMeterTest, ALongWaitInOrderIsASuddenQueue) {
  EXPECT_TRUE(take(kFirst, 101ms, 112ms).value_or(LoadSample{}).is_sudden);
}

TEST_F(LoadMeterTest, ABatchThatWasOvertakenIsNoSuddenQueue) {
  EXPECT_FALSE(take(kFirst, 62ms, 112ms).has_value());
}

TEST_F(LoadMeterTest, ASenderThatWasOvertakenIsNotTimedEvenWhenItAloneIsHeard) {
  take(kFirst, 62ms, 112ms);
  take(kStandby, 121ms, 121ms);
  const std::optional<LoadSample> load = take(kFirst, 122ms, 150ms);
  EXPECT_GT(load.value_or(LoadSample{}).rate, 1e12);
  EXPECT_TRUE(meter_.is_slow(kStart + 150ms, kFirst));
  EXPECT_FALSE(meter_.is_slow(kStart + 150ms, kStandby));
  EXPECT_FALSE(meter_.is_slow(kStart + 500ms, kFirst));
}

TEST_F(LoadMeterTest, AReplayIsNoQueueAndMakesNoSenderSlow) {
  EXPECT_FALSE(take(kFirst, 0ms, 112ms).has_value());
  EXPECT_FALSE(meter_.is_slow(kStart + 112ms, kFirst));
}

}  // namespace
}  // namespace framelock
