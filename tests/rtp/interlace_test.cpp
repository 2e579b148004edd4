// Interlaced video: two fields come in, cross as one picture, and leave at their own instants.
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rtp/formats/black.h"
#include "rtp/formats/fields.h"
#include "rtp/formats/image.h"
#include "rtp/formats/media_clock.h"
#include "rtp/venue.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const VideoFormat kXs1080i = VideoFormat::parse("jpeg-xs 1920x1080i 4:2:2 10-bit");
const VideoFormat kRawI = VideoFormat::parse("raw 640x36i 4:2:2 10-bit");
const Rate k25{25};
const Rate k2997{30'000, 1001};

FrameNumber today(Rate rate) { return rate.frame_at(Rate{}.capture(kToday)); }

Buffer two_fields(const VideoFormat& format, FrameNumber frame) {
  Buffer picture = noise_picture(format.field(), 2 * frame, 4000 + frame % 7 * 500);
  add_second_field(picture, noise_picture(format.field(), 2 * frame + 1, 7000 - frame % 5 * 500));
  return picture;
}

GrainPtr grain_of(Bytes picture) {
  return make_grain(std::make_shared<SymbolPool>(1021, 0, 1 << 24), 0, std::array{picture});
}

TEST(Interlace, IsWrittenAsAnIAfterTheSize) {
  EXPECT_EQ(kXs1080i.to_string(), "jpeg-xs 1920x1080i 4:2:2 10-bit");
  EXPECT_NE(kXs1080i, kXs);
  EXPECT_EQ(kXs1080i.field().height, 540);
  EXPECT_THROW(VideoFormat::parse("jpeg 1920x1080i"), std::invalid_argument);
  EXPECT_THROW(VideoFormat::parse("raw 1920x1081i 4:2:2 10-bit"), std::invalid_argument);
}

TEST(Interlace, EachFieldLeavesInItsOwnHalfOfThePeriodWithItsTimestampAndMarker) {
  for (const VideoFormat& format : {kXs1080i, kRawI}) {
    Recorder recorder(format, k2997);
    const FrameNumber frame = today(k2997);
    const Buffer picture = two_fields(format, frame);
    recorder.output.play({}, frame, false, std::array{Bytes(picture)});
    int field = 0;
    std::size_t packets = 0;
    for (MonoTime now, due; now != kNever; now = due) {
      due = recorder.output.poll(now);
      for (const Buffer& datagram : std::exchange(recorder.sent, {})) {
        const Packet packet = Packet::parse(datagram).value();
        EXPECT_EQ(now.time_since_epoch() / (k2997.period() / 2), field);
        EXPECT_EQ(packet.timestamp, timestamp_of(k2997, frame) + 1501 * field);
        if (format.encoding == Encoding::kRaw) {
          EXPECT_EQ(packet.payload[4] >> 7, field) << "F";
          EXPECT_LT(load<2>(packet.payload, 4) & 0x7fff, 18) << "lines count from each field's top";
        } else {
          EXPECT_EQ(packet.payload[0] >> 3 & 3, 2 + field) << "I";
        }
        field += packet.marker ? 1 : 0;
        ++packets;
      }
    }
    EXPECT_EQ(field, 2);
    EXPECT_EQ(count_packets(format, k2997, kMaxPacketBytes, grain_of(picture).get()), packets)
        << "as twins count";
  }
}

/// Whatever is lost or reordered, a picture is the two fields of its own frame, and a whole frame airs.
RC_GTEST_PROP(Interlace, FieldsOfTwoFramesNeverMeet, (bool is_raw, bool is_ntsc, bool has_one_stamp)) {
  const VideoFormat format = is_raw ? kRawI : kXs1080i;
  const Rate rate = is_ntsc ? k2997 : k25;
  Venue venue(format, Timing::kSt2110, rate);
  Recorder camera(format, rate);
  // Slices have left by the time that their frame is dropped, so even those must be of that frame.
  std::map<FrameNumber, Buffer> sliced;
  venue.input.offer_slices_to([&](FrameNumber frame, auto&&...) -> SliceSink {
    return [&, frame](Bytes so_far) { sliced[frame].assign(so_far.begin(), so_far.end()); };
  });
  std::map<FrameNumber, Buffer> whole;
  for (FrameNumber frame = today(rate); frame < today(rate) + 12; ++frame) {
    Datagrams datagrams = camera.play(frame, {two_fields(format, frame)});
    const auto second = std::ranges::find_if(datagrams, [](const Buffer& one) { return one[1] >= 0x80; }) + 1;
    for (Buffer& datagram : datagrams) {
      if (has_one_stamp) store<4>(datagram, 4, timestamp_of(rate, frame));
    }
    const int mishap = *rc::gen::inRange(0, 7);
    if (mishap == 0) datagrams.erase(datagrams.begin(), second);
    if (mishap == 1) datagrams.erase(second, datagrams.end());
    if (mishap == 2) datagrams.erase(datagrams.begin() + *rc::gen::inRange<int>(0, std::ssize(datagrams)));
    if (mishap == 3) std::iter_swap(second - 1, second);
    if (mishap == 4) std::rotate(second - 1, second + 1, second + 2);
    if (mishap > 2) whole[frame] = two_fields(format, frame);
    venue.receive(frame, datagrams);
  }
  RC_ASSERT(venue.pictures == whole);
  for (const auto& [frame, start] : sliced)
    RC_ASSERT(std::ranges::mismatch(start, two_fields(format, frame)).in1 == start.end());
}

TEST(Interlace, ACleanSourceRaisesNoAlarmAndALostFieldCountsOnce) {
  Venue venue(kRawI, Timing::kSt2110, k25);
  Recorder camera(kRawI, k25);
  FrameNumber frame = today(k25);
  const auto next = [&] { return camera.play(frame, {two_fields(kRawI, frame)}); };
  for (; frame < today(k25) + 100; ++frame) venue.receive(frame, next());
  EXPECT_THAT(venue.alarms(), IsEmpty());
  for (const bool loses_first : {true, false, true}) {
    Datagrams half = next();
    const auto second = half.begin() + std::ssize(half) / 2;
    loses_first ? half.erase(half.begin(), second) : half.erase(second, half.end());
    venue.receive(frame++, half);
    venue.receive(frame, next());
    ++frame;
  }
  EXPECT_EQ(venue.count("rtp_in_dropped_frames_total", "incomplete"), 3);
  EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("rtp_loss")));
}

TEST(Interlace, ACameraThatMarksOnlyEachFramesEndAirsUnderAnAlarm) {
  for (const VideoFormat& format : {kXs1080i, kRawI}) {
    Venue venue(format, Timing::kSt2110, k25);
    Recorder camera(format, k25);
    for (FrameNumber frame = today(k25); frame < today(k25) + 20; ++frame) {
      Datagrams datagrams = camera.play(frame, {two_fields(format, frame)});
      (*std::ranges::find_if(datagrams, [](const Buffer& one) { return one[1] >= 0x80; }))[1] &= 0x7f;
      venue.receive(frame, datagrams);
    }
    EXPECT_GE(venue.pictures.size(), 18U);
    for (const auto& [frame, picture] : venue.pictures) EXPECT_TRUE(picture == two_fields(format, frame));
    EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("marker bit")));
  }
}

TEST(Interlace, AFieldMayEndWithAnEmptyPacket) {
  for (const std::uint32_t ticks_apart : {1800, 0}) {
    Venue venue(kRawI, Timing::kSt2110, k25);
    Recorder camera(kRawI, k25);
    Packer packer;
    for (FrameNumber frame = today(k25); frame < today(k25) + 20; ++frame) {
      const Datagrams payloads = payloads_of(camera.play(frame, {two_fields(kRawI, frame)}));
      const auto second = payloads.begin() + std::ssize(payloads) / 2;
      std::uint32_t timestamp = timestamp_of(k25, frame);
      for (Datagrams field : {Datagrams(payloads.begin(), second), Datagrams(second, payloads.end())}) {
        field.emplace_back(8);
        venue.receive(frame, packer.frame(field, timestamp));
        timestamp += ticks_apart;
      }
    }
    EXPECT_EQ(venue.pictures.size(), 20U);
    for (const auto& [frame, picture] : venue.pictures) EXPECT_TRUE(picture == two_fields(kRawI, frame));
    EXPECT_THAT(venue.alarms(), IsEmpty());
  }
}

TEST(Interlace, AProgressiveSourceIsNamed) {
  for (const auto& [format, alarm] :
       {std::pair(kXs1080i, "sends progressive video, but is set to interlaced"),
        {kRawI, "sends 36 lines of 1600 bytes, but is set to raw 640x36i"}}) {
    VideoFormat progressive = format;
    progressive.interlaced = false;
    Venue venue(format);
    for (FrameNumber frame = kToday; frame < kToday + 10; ++frame)
      venue.receive(frame, frame_of(progressive, frame));
    EXPECT_THAT(venue.pictures, IsEmpty());
    EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr(alarm)));
  }
}

TEST(Interlace, BothFieldsLeaveInSlices) {
  Venue venue(kXs1080i, Timing::kSt2110, k25);
  Buffer sliced;
  venue.input.offer_slices_to([&](auto&&...) -> SliceSink {
    return [&](Bytes so_far) { sliced.assign(so_far.begin(), so_far.end()); };
  });
  Recorder camera(kXs1080i, k25);
  for (const FrameNumber frame : {today(k25), today(k25) + 1})
    venue.receive(frame, camera.play(frame, {two_fields(kXs1080i, frame)}));
  const Buffer& picture = venue.pictures.at(today(k25) + 1);
  EXPECT_EQ(sliced, Buffer(picture.begin(), picture.end() - kFieldLengthBytes));
}

TEST(Interlace, AStillIsSplitByLinesAndBlackHasBothFields) {
  Image stripes{640, 36};
  for (int line = 0; line < 36; ++line) append(stripes.rgb, Buffer(3 * 640, line % 2 == 0 ? 0 : 255));
  const Buffer still = encode_image(stripes, kRawI, 1 << 20);
  const Fields fields = fields_of(kRawI, still);
  ASSERT_EQ(fields.size(), 2);
  EXPECT_TRUE(std::ranges::equal(fields[0], black_picture(kRawI.field())));
  EXPECT_FALSE(std::ranges::equal(fields[1], fields[0]));
  for (const VideoFormat& format : {kXs1080i, kRawI}) {
    EXPECT_EQ(Recorder(format, k25).play(1, {black_picture(format)}).size(),
              count_packets(format, k25, kMaxPacketBytes, nullptr));
  }
}

}  // namespace
}  // namespace framelock::rtp
