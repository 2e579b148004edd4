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

TEST_F(LoadMeterTest, ASuddenQueueIsMeasuredFromItsStartAndWaitsForASecondSender) {
  take(kStandby, 100500us, 100500us);
  for (Duration arrived = 103ms; arrived < 113ms; arrived += 2ms)
    EXPECT_FALSE(take(kFirst, 101ms, arrived).has_value());
  const LoadSample load = take(kStandby, 102ms, 113ms).value_or(LoadSample{});
  EXPECT_TRUE(load.is_sudden);
  EXPECT_EQ(load.senders.size(), 2);
  EXPECT_NEAR(load.rate, 500e3, 1);
}

TEST_F(LoadMeterTest, AQueueThatBeginsAsAPeriodEndsIsStillSudden) {
  EXPECT_EQ(take(kFirst, 114ms, 120ms).value_or(LoadSample{}).last, 6ms);
  take(kFirst, 114ms, 122ms);
  EXPECT_TRUE(take(kStandby, 115ms, 124ms).value_or(LoadSample{}).is_sudden);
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

TEST_F(LoadMeterTest, WaitsAreNoQueueAsFarAsPacketsPassEachOther) {
  const auto rate_when = [&](FrameNumber frame, std::array<std::uint32_t, 2> order) {
    const Duration sent = frame * kPeriod + 1ms;
    PacketHeader header = PacketHeader::of(PacketKind::kOutput, Id{7}, frame);
    header.sender = kFirst;
    Duration arrived = sent;
    for (const std::uint32_t index : order) {
      header.index = index;
      meter_.begin_batch(kFirst, kLan, kStart + sent, kStart + arrived);
      meter_.on_new_packet(header);
      meter_.add_bytes(1000);
      arrived += 6ms;
    }
    return meter_.poll(kStart + sent + 6ms, kPeriod).value_or(LoadSample{}).rate;
  };
  EXPECT_NEAR(rate_when(6, {0, 1}), 2000 / 0.006, 1);
  EXPECT_GT(rate_when(7, {1, 0}), 1e12);
}

TEST_F(LoadMeterTest, AWaitBehindNoOtherPacketIsNoStandingQueue) {
  const LoadSample load = take(kFirst, 120ms, 125ms).value_or(LoadSample{});
  EXPECT_EQ(load.standing, 5ms);
  EXPECT_TRUE(load.was_idle);
  EXPECT_FALSE(take(kFirst, 124ms, 145ms).value_or(load).was_idle);
}

TEST_F(LoadMeterTest, AnotherHubIsTimedOnlyOnceThisOneHasLongBeenSilent) {
  const auto take_from_afar = [&](Duration sent, Duration way) {
    meter_.begin_batch(Id{3}, Path{1}, kStart + sent, kStart + sent + way);
    meter_.add_bytes(1000);
    return meter_.poll(kStart + sent + way, kPeriod);
  };
  take_from_afar(100ms, 30ms);
  EXPECT_FALSE(take_from_afar(120ms, 70ms).has_value());
  EXPECT_GT(take_from_afar(400ms, 70ms).value_or(LoadSample{}).standing, 30ms);
}

TEST_F(LoadMeterTest, AReplayIsNoQueueAndMakesNoSenderSlow) {
  EXPECT_FALSE(take(kFirst, 0ms, 112ms).has_value());
  EXPECT_FALSE(meter_.is_slow(kStart + 112ms, kFirst));
}

}  // namespace
}  // namespace framelock
