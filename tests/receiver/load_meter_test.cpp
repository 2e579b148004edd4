#include "receiver/load_meter.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr Duration kPeriod = 20ms;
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
    const ShowTime start = ShowTime{} + 1h;
    meter_.begin_batch(sender, kLan, start + sent, start + arrived);
    meter_.add_bytes(1000);
    return meter_.poll(start + arrived, kPeriod);
  }

  LoadMeter meter_;
};

TEST_F(LoadMeterTest, ALongWaitInOrderIsASuddenQueue) {
  EXPECT_TRUE(take(kFirst, 101ms, 112ms).value_or(LoadSample{}).is_sudden);
}

TEST_F(LoadMeterTest, ABatchThatWasOvertakenIsNoSuddenQueue) {
  EXPECT_FALSE(take(kFirst, 62ms, 112ms).has_value());
}

}  // namespace
}  // namespace framelock
