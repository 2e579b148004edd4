#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rtp/streams.h"

namespace framelock::rtp {
namespace {

Packet parsed(const Buffer& datagram) { return Packet::parse(datagram).value(); }
bool is_repeat(const Buffer& datagram) { return parsed(datagram).extension(kRepeatExtension)[0] == 1; }

RC_GTEST_PROP(Output, IsOneUnbrokenStreamAcrossCutsAndRepeats, (std::uint16_t start)) {
  Recorder recorder(kXs);
  std::optional<std::uint16_t> next;
  Buffer picture;
  for (FrameNumber frame = kToday + start; frame < kToday + start + 40; ++frame) {
    const bool repeat = next && *rc::gen::arbitrary<bool>();
    if (!repeat) picture = noise_picture(kXs, frame, *rc::gen::inRange<std::size_t>(200, 6000));
    const Datagrams datagrams = recorder.play(frame, {picture}, repeat);
    for (const Buffer& datagram : datagrams) {
      const Packet packet = parsed(datagram);
      RC_ASSERT(packet.sequence == next.value_or(packet.sequence));
      RC_ASSERT(packet.timestamp == static_cast<std::uint32_t>(frame * 1800));
      RC_ASSERT(packet.marker == (&datagram == &datagrams.back()));
      RC_ASSERT((load<4>(packet.payload, 0) >> 22 & 31) == frame % 32);
      RC_ASSERT(is_repeat(datagram) == repeat);
      next = packet.sequence + 1;
    }
  }
}

TEST(Output, ReceiversAgreeWheneverEachStartedAndWhateverItMissed) {
  for (const VideoFormat& format : {kXs, kRaw}) {
    Recorder steady(format);
    Recorder troubled(format);
    for (FrameNumber frame = kToday; frame < kToday + 100; ++frame) {
      const Buffer picture = noise_picture(format, frame);
      const Datagrams expected = steady.play(frame, {picture});
      if (frame < kToday + 17 || frame % 10 < 3) continue;
      EXPECT_EQ(troubled.play(frame, {picture}), expected);
    }
  }
}

TEST(Output, At5994TheStepAlternatesAndNeverDrifts) {
  const Rate rate{60'000, 1001};
  const FrameNumber first = rate.frame_at(Rate{}.capture(kToday)) / 2 * 2;
  Recorder recorder(kRaw, rate);
  const Buffer picture = noise_picture(kRaw, 1);
  auto expected = static_cast<std::uint32_t>(first / 2 * 3003);
  for (FrameNumber frame = first; frame < first + 1000; ++frame) {
    ASSERT_EQ(parsed(recorder.play(frame, {picture})[0]).timestamp, expected);
    expected += frame % 2 == 0 ? 1501 : 1502;
  }
}

TEST(Output, SpreadsAFrameOverItsPeriodInSmallBursts) {
  Recorder recorder(kXs);
  const Buffer picture = noise_picture(kXs, 1, 750'000);
  recorder.output.play({}, kToday, false, std::array{Bytes(picture)});
  MonoTime last;
  for (MonoTime now; now != kNever;) {
    const std::size_t before = recorder.sent.size();
    EXPECT_NEAR(before, 526 * to_ms(now.time_since_epoch()) / 18, 1);
    last = std::exchange(now, recorder.output.poll(now));
    EXPECT_LE(recorder.sent.size() - before, Output::kBurstPackets);
  }
  EXPECT_EQ(recorder.sent.size(), 526U);
  EXPECT_GT(last, MonoTime(17ms));
  EXPECT_LT(last, MonoTime(18ms));
}

TEST(Output, FinishesAFrameBeforeItStartsTheNext) {
  Recorder recorder(kXs);
  const Buffer picture = noise_picture(kXs, 1, 100'000);
  recorder.output.play({}, kToday, false, std::array{Bytes(picture)});
  recorder.output.poll({});
  EXPECT_EQ(recorder.play(kToday + 1, {picture}).size(), 2 * 71U);
}

TEST(Output, OneLayerOfAnotherFormatMakesEveryLayerRepeat) {
  Recorder recorder(kRaw, {}, 2);
  const Buffer good = noise_picture(kRaw, 1);
  EXPECT_TRUE(recorder.play(kToday - 1, {}, true).empty());
  const Datagrams before = recorder.play(kToday, {good, good});
  const Datagrams after = recorder.play(kToday + 1, {noise_picture(kRaw, 2), noise_picture(kJpeg, 2)});
  ASSERT_EQ(after.size(), before.size());
  for (std::size_t i = 0; i < after.size(); ++i) {
    EXPECT_TRUE(is_repeat(after[i]));
    EXPECT_TRUE(
        std::ranges::equal(parsed(after[i]).payload.subspan(2), parsed(before[i]).payload.subspan(2)));
  }
  EXPECT_NE(parsed(after.front()).ssrc, parsed(after.back()).ssrc);
  Status status;
  recorder.output.report({}, status);
  EXPECT_THAT(status.alarms, testing::ElementsAre(testing::Field(&Alarm::kind, "rtp_out_format")));
}

}  // namespace
}  // namespace framelock::rtp
