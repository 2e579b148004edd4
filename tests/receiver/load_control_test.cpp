#include "receiver/load_control.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr Duration kPeriod = 20ms;
constexpr ShowTime kStart = ShowTime{} + 1h;
constexpr LoadControl::Replicas kReplicas{Id{1}, Id{2}};

TEST(LoadControl, TakesBackWhatItLearnedFromASenderThatProvesSlow) {
  Decryptor decryptor{Bundle{}};
  LoadControl control(decryptor);
  const std::vector<std::uint8_t> bytes(kPacketOverhead + 1000);
  double first_pace = Allowance::kOpen;
  const auto take = [&](Id sender, FrameNumber frame, Duration way) {
    const ShowTime sent = kStart + frame * kPeriod;
    Packet packet{PacketHeader::of(PacketKind::kOutput, Id{7}, frame), bytes};
    packet.header.sender = sender;
    packet.header.frame_bytes = 1000;
    packet.header.sent_us = stamp_us(sent);
    control.on_run(sent + way, PacketRun(packet), kReplicas, true);
    for (const auto& [replica, allowances] : control.poll(sent + way, kPeriod)) {
      if (replica == kReplicas.first) first_pace = allowances.at(0).pace;
    }
  };
  take(kReplicas.first, 1, 0ms);
  take(kReplicas.first, 2, 0ms);
  // Jitter makes the step look like a queue that grows.
  take(kReplicas.first, 3, 90ms);
  take(kReplicas.first, 4, 91ms);
  ASSERT_LT(first_pace, 1);

  take(kReplicas.standby, 9, 0ms);
  take(kReplicas.first, 5, 92ms);
  EXPECT_EQ(first_pace, Allowance::kOpen);
}

}  // namespace
}  // namespace framelock
