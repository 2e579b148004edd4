#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <rapidcheck/gtest.h>

#include "rtp/formats/black.h"
#include "rtp/formats/jpeg_xs_picture.h"
#include "rtp/streams.h"
#include "wire/id.h"

namespace framelock::rtp {
namespace {

Packet parsed(const Buffer& datagram) { return Packet::parse(datagram).value(); }
bool is_repeat(const Buffer& datagram) { return parsed(datagram).extension(kRepeatExtension).size() == 1; }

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
      RC_ASSERT(datagram.size() - packet.payload.size() == (repeat ? kMarkedHeaderBytes : 12));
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

TEST(Output, TheMarkCanBeTurnedOff) {
  const Buffer picture = noise_picture(kRaw, 1);
  EXPECT_EQ(Recorder(kRaw, {}, 1, kMaxPacketBytes, false).play(kToday, {picture}, true),
            Recorder(kRaw).play(kToday, {picture}));
}

double count(const Output& output, std::string_view metric) {
  Status status;
  output.report({}, status);
  return std::ranges::find(status.metrics, metric, &Metric::name)->value;
}

/// An output's thread as Egress runs it, for ten frames at 50 a second, and an analyser on its wire.
struct Analysed {
  Analysed(const VideoFormat& format, const std::function<MonoTime(MonoTime)>& wakes) : recorder(format) {
    const Buffer picture = noise_picture(format, 1, 750'000);
    const double drain_per_ms = 1.1 * static_cast<double>(Recorder(format).play(0, {picture}).size()) / 20;
    double level = 0;
    MonoTime now;
    for (FrameNumber frame = 0; frame < 10; ++frame) {
      const MonoTime start(frame * 20ms);
      recorder.output.play(start, frame, false, std::array{Bytes(picture)});
      for (MonoTime due = start; due != kNever; recorder.sent.clear()) {
        const MonoTime before = std::exchange(now, due > now ? wakes(due) : now);
        due = recorder.output.poll(now);
        level = std::max(0.0, level - to_ms(now - before) * drain_per_ms) +
                static_cast<double>(recorder.sent.size());
        cinst = std::max(cinst, level);
        if (recorder.sent.empty()) continue;
        latest = std::max(latest, now - start);
        whole_frames += parsed(recorder.sent.back()).marker ? 1 : 0;
        last_packet = recorder.sent.back();
      }
    }
  }

  Recorder recorder;
  double cinst = 0;
  Duration latest{};  ///< From the start of a frame's period to a packet of it.
  int whole_frames = 0;
  Buffer last_packet;
};

auto paused(MonoTime from, Duration span) {
  return [=](MonoTime due) { return due >= from && due < from + span ? from + span : due; };
}

TEST(Output, IsAWideSenderEvenWhenItWakesLate) {
  for (const VideoFormat& format : {kXs, VideoFormat::parse("raw 1920x1080 4:2:2 10-bit")}) {
    const Analysed prompt(format, std::identity());
    EXPECT_LE(prompt.cinst, 16);
    EXPECT_GT(prompt.latest, 18'900us);
    EXPECT_LT(prompt.latest, 19'200us);
    const Analysed tardy(format, paused(MonoTime(45ms), 2ms));
    EXPECT_LE(tardy.cinst, 16);
    EXPECT_EQ(tardy.whole_frames, 10);
  }
}

TEST(Output, ThoseOfOneThreadFallInWithTheQuickestAndStayWideSenders) {
  struct Stream {
    std::size_t bytes;
    MonoTime start;
    Recorder recorder{kXs};
    double level = 0;
    std::size_t packets = 0;
  };
  std::array<Stream, 4> streams{
      {{750'000, {}}, {750'000, MonoTime(130us)}, {610'000, MonoTime(70us)}, {170'000, {}}}};
  for (Stream& stream : streams)
    stream.recorder.output.play(stream.start, 0, false,
                                std::array{Bytes(noise_picture(kXs, 1, stream.bytes))});
  std::size_t wakes = 0;
  for (MonoTime now, before; now != kNever; ++wakes) {
    MonoTime next = kNever;
    for (Stream& stream : streams) {
      next = std::min(next, stream.recorder.output.poll(now));
      const auto sent = std::exchange(stream.recorder.sent, {}).size();
      const double per_ms = static_cast<double>(divide_up(stream.bytes, 1428)) / 20;
      stream.level =
          std::max(0.0, stream.level - 1.1 * per_ms * to_ms(now - before)) + static_cast<double>(sent);
      stream.packets += sent;
      EXPECT_LE(stream.level, 16);
      EXPECT_LE(stream.packets, now < stream.start ? 0 : 8.01 + per_ms / 0.96 * to_ms(now - stream.start));
    }
    before = std::exchange(now, next);
  }
  for (const Stream& stream : streams) EXPECT_EQ(stream.packets, divide_up(stream.bytes, 1428));
  // Each for itself, they would take 200.
  EXPECT_LE(wakes, divide_up(streams[0].packets, Pacer::kBurstPackets) + 2 * streams.size());
}

TEST(Output, ATimerTooCoarseForThePaceCostsBurstsAndNoFrame) {
  const Analysed coarse(VideoFormat::parse("raw 1920x1080 4:2:2 10-bit"),
                        [](MonoTime due) { return due + 200us; });
  EXPECT_EQ(coarse.whole_frames, 10);
  EXPECT_GT(count(coarse.recorder.output, "rtp_out_hurried_packets_total"), 0);
}

TEST(Output, WhatAPauseMakesLateIsDroppedAndCounted) {
  const Analysed steady(kXs, std::identity());
  for (const Duration span : {5ms, 8ms, 12ms, 25ms, 50ms}) {
    for (MonoTime from(40ms); from < MonoTime(60ms); from += 3ms) {
      const Analysed run(kXs, paused(from, span));
      const Output& output = run.recorder.output;
      EXPECT_LE(run.latest, 25ms);
      EXPECT_EQ(count(output, "rtp_out_frames_total"), run.whole_frames);
      EXPECT_EQ(count(output, "rtp_out_late_frames_total"), 10 - run.whole_frames);
      EXPECT_TRUE(span <= 10ms || run.whole_frames < 10);
      EXPECT_TRUE(run.whole_frames < 10 || count(output, "rtp_out_hurried_packets_total") > 0);
      EXPECT_EQ(run.last_packet, steady.last_packet);
      Status status;
      output.report(from + span, status);
      EXPECT_EQ(status.alarms.size(), run.whole_frames < 10 ? 1U : 0U);
    }
  }
}

TEST(Output, KnownBugIsAWideSenderAfterAPauseOfFiveMilliseconds) {
  ASSERT_LE(Analysed(kXs, paused(MonoTime(45ms), 2ms)).cinst, 16);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(Analysed(kXs, paused(MonoTime(45ms), 5ms)).cinst, 16), "cinst");
}

TEST(Output, KnownBugSendsAPictureOrARepeatForEachFrameThroughAPause) {
  ASSERT_EQ(Analysed(kXs, paused(MonoTime(40ms), 2ms)).whole_frames, 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Analysed(kXs, paused(MonoTime(40ms), 12ms)).whole_frames, 10),
                          "whole_frames");
}

Buffer picture_in(const VideoFormat& format, const Datagrams& datagrams) {
  std::vector<Bytes> payloads;
  for (const Buffer& datagram : datagrams) payloads.push_back(parsed(datagram).payload);
  Pieces picture;
  EXPECT_EQ(payload_format(format.encoding).unpack(format, payloads, picture), std::nullopt);
  return picture.copy();
}

TEST(Output, WithNoPictureYetItSendsMarkedBlackAndThenFallsInWithItsTwin) {
  for (const VideoFormat& format : {kXs, kRaw, kJpeg}) {
    Recorder restarted(format);
    FrameNumber frame = kToday;
    for (; frame < kToday + 25; ++frame) EXPECT_TRUE(restarted.play(frame, {}, true).empty());
    for (; frame < kToday + 30; ++frame) {
      const Datagrams datagrams = restarted.play(frame, {}, true);
      ASSERT_FALSE(datagrams.empty());
      EXPECT_TRUE(std::ranges::all_of(datagrams, is_repeat));
      const Buffer black = black_picture(format);
      EXPECT_TRUE(std::ranges::equal(Bytes(picture_in(format, datagrams)).last(black.size()), black));
    }
    const auto next =
        static_cast<std::uint16_t>(parsed(restarted.play(frame++, {}, true).back()).sequence + 1);
    const Buffer picture = noise_picture(format, 1);
    const Datagrams first = restarted.play(frame, {picture});
    if (format != kXs) {
      EXPECT_EQ(parsed(first[0]).sequence, next);
    }
    if (format != kJpeg) {
      EXPECT_EQ(first, Recorder(format).play(frame, {picture}));
    }
  }
}

/// The hash is of bytes that SVT-JPEG-XS decoded as black. No packaged program could do that here.
TEST(Black, JpegXsIsTheCodestreamThatADecoderRead) {
  const Buffer black = black_picture(kXs);
  EXPECT_EQ(XXH3_64bits(black.data(), black.size()), 8297147549186942154U);
}

TEST(Black, RawHasBlacksLevels) {
  const auto start = [](const char* format) {
    const Buffer black = black_picture(VideoFormat::parse(format));
    return Buffer(black.begin(), black.begin() + 5);
  };
  EXPECT_EQ(start("raw 16x16 4:2:2 10-bit"), (Buffer{0x80, 0x04, 0x08, 0x00, 0x40}));
  EXPECT_EQ(start("raw 16x16 4:4:4 8-bit"), (Buffer{128, 16, 128, 128, 16}));
  EXPECT_EQ(start("raw 16x16 rgb 12-bit full-range"), Buffer(5));
}

constexpr std::ptrdiff_t kColourBoxAt = 42;
constexpr std::ptrdiff_t kCodestreamAt = 60;

TEST(Output, JpegXsBoxesKeepOneLayoutWhateverTheCameraSends) {
  const Buffer usual = noise_picture(kXs, 1);
  const Buffer bare(usual.begin() + kCodestreamAt, usual.end());
  Buffer with_more = usual;
  with_more.insert(with_more.begin() + kCodestreamAt, {0, 0, 0, 9, 'f', 'r', 'e', 'e', 7});
  with_more.insert(with_more.begin() + kColourBoxAt, {0, 0, 0, 9, 'j', 'p', 't', 'p', 7});
  with_more[3] += 9;

  Recorder recorder(kXs, {60'000, 1001});
  EXPECT_EQ(picture_in(kXs, recorder.play(1, {usual})), usual);
  EXPECT_EQ(picture_in(kXs, recorder.play(2, {with_more})), usual);
  Buffer described{0, 0, 0,  42,   'j',  'p', 'v', 's', 0, 0, 0, 22, 'j', 'p', 'v', 'i', 0,   0, 0, 5, 2,
                   0, 0, 60, 0x80, 0x90, 0,   0,   0,   0, 0, 0, 0,  12,  'j', 'x', 'p', 'l', 0, 0, 0, 0};
  append(described, Bytes(usual).subspan(kColourBoxAt));
  EXPECT_EQ(picture_in(kXs, recorder.play(3, {bare})), described);
}

TEST(JpegXs, AColourThatIsNotTheFormatsIsNamedAndNotAired) {
  const auto tagged = [](std::uint8_t primaries, std::uint8_t transfer, std::uint8_t matrix) {
    Buffer picture = noise_picture(kXs, 1);
    std::ranges::copy(Buffer{0, primaries, 0, transfer, 0, matrix}, picture.begin() + kColourBoxAt + 11);
    return picture;
  };
  const auto hlg = VideoFormat::parse("jpeg-xs 1920x1080 4:2:2 10-bit bt2100-hlg");
  const auto names = [](const char* text) { return testing::Optional(testing::HasSubstr(text)); };
  const Datagrams from_camera = Recorder(hlg).play(1, {tagged(9, 18, 9)});
  EXPECT_EQ(picture_in(hlg, from_camera), tagged(9, 18, 9));
  Pieces picture;
  EXPECT_THAT(kJpegXsPayload.unpack(kXs, std::array{parsed(from_camera[0]).payload}, picture),
              names("10-bit bt2100-hlg, but is set to"));
  EXPECT_TRUE(Recorder(kXs).play(1, {tagged(9, 18, 9)}).empty());
  EXPECT_THAT(jpeg_xs::compare(hlg, tagged(9, 16, 9)), names("bt2100-pq, but"));
  EXPECT_THAT(jpeg_xs::compare(hlg, tagged(9, 15, 9)), names("bt2020, but"));
  EXPECT_THAT(jpeg_xs::compare(kXs, tagged(5, 6, 5)), names("bt601, but"));
  EXPECT_THAT(jpeg_xs::compare(kXs, tagged(1, 18, 1)), names("primaries 1, transfer 18 and matrix 1"));
  EXPECT_EQ(jpeg_xs::compare(kXs, tagged(2, 2, 2)), std::nullopt);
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
