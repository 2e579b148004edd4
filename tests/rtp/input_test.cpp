#include "rtp/in/input.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rtp/formats/media_clock.h"
#include "rtp/venue.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

RC_GTEST_PROP(Input, DeliversExactlyTheWholeFramesThroughReorderingCopiesLossAndBothWraps,
              (std::uint32_t seed)) {
  const VideoFormat format = std::array{kXs, kJpeg, kRaw}[seed % 3];
  const FrameNumber first = Rate{}.frame_at(ShowTime(span_of(std::int64_t{37'700} << 32))) - 10;
  std::mt19937 random(seed);
  std::uint16_t sequence = 65'535 - random() % 100;
  std::map<FrameNumber, Buffer> whole;
  std::multimap<std::size_t, std::pair<FrameNumber, Buffer>> network;
  std::size_t place = 0;
  for (FrameNumber frame = first; frame < first + 20; ++frame) {
    whole[frame] = noise_picture(format, frame);
    for (Buffer& datagram : frame_of(format, frame)) {
      store<2>(datagram, 2, sequence++);
      const int copies = random() % 30 == 0 ? 0 : random() % 10 == 0 ? 2 : 1;
      if (copies == 0) whole.erase(frame);
      for (int copy = 0; copy < copies; ++copy) network.insert({place + random() % 6, {frame, datagram}});
      ++place;
    }
  }
  Venue venue(format);
  for (const auto& [order, packet] : network) venue.receive(packet.first, {packet.second});
  RC_ASSERT(venue.pictures == whole);
}

TEST(Input, CountsEachLostFrameAndItsAlarmEndsWithItsCause) {
  Venue venue(kXs);
  for (FrameNumber frame = kToday; frame < kToday + 100; ++frame) {
    Datagrams datagrams = frame_of(kXs, frame);
    if (frame > kToday && frame <= kToday + 7) datagrams.erase(datagrams.begin() + (frame - kToday - 1));
    venue.receive(frame, datagrams);
    if (frame == kToday + 8) {
      EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("rtp_loss: v1/cam1 is losing packets")));
    }
  }
  EXPECT_EQ(venue.pictures.size(), 93U);
  EXPECT_EQ(venue.count("rtp_in_dropped_frames_total", "incomplete"), 7);
  EXPECT_THAT(venue.alarms(), IsEmpty());
  venue.receive(kToday + 200, {});
  EXPECT_THAT(venue.alarms(), ElementsAre("rtp_no_signal: v1/cam1 sends nothing to 239.1.1.1:5004"));
}

TEST(Input, ACameraThatRestartsMidFrameReturnsAndNoFrameMixesTheTwo) {
  for (const std::uint32_t new_ssrc : {1, 2}) {
    Venue venue(kXs);
    const Datagrams old_life = from_sender(1, frame_of(kXs, kToday, 1));
    venue.receive(kToday, {old_life.begin(), old_life.begin() + 3});
    for (FrameNumber frame = kToday; frame < kToday + 20; ++frame) {
      Datagrams new_life = from_sender(new_ssrc, frame_of(kXs, frame));
      for (Buffer& datagram : new_life) store<2>(datagram, 2, load<2>(datagram, 2) + 1000);
      venue.receive(frame, new_life);
      if (frame == kToday + 8) venue.receive(frame, {old_life.begin() + 3, old_life.end()});
    }
    EXPECT_GE(venue.pictures.size(), 15U);
    for (const auto& [frame, picture] : venue.pictures) EXPECT_EQ(picture, noise_picture(kXs, frame));
  }
}

TEST(Input, JunkAndASecondSenderCostNoFrame) {
  Venue venue(kJpeg);
  int packets = 0;
  for (FrameNumber frame = kToday; frame < kToday + 50; ++frame) {
    const Datagrams rival = from_sender(2, frame_of(kJpeg, frame, 1));
    for (const Buffer& datagram : frame_of(kJpeg, frame)) {
      ++packets;
      venue.receive(frame,
                    {datagram, rival[0], Buffer(100, 0x47), {0x80, 200, 0, 6, 0, 0, 0, 0, 0, 0, 0, 0}});
    }
    EXPECT_EQ(venue.pictures[frame], noise_picture(kJpeg, frame));
  }
  venue.now += 100ms;
  EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("rtp_two_senders")));
  EXPECT_EQ(venue.count("rtp_in_dropped_packets_total", "not_rtp"), packets);
  EXPECT_EQ(venue.count("rtp_in_dropped_packets_total", "other_sender"), packets);
}

std::vector<std::string> alarms_for(const VideoFormat& setting,
                                    const std::function<Datagrams(FrameNumber)>& source) {
  Venue venue(setting);
  for (FrameNumber frame = kToday; frame < kToday + 20; ++frame) venue.receive(frame, source(frame));
  EXPECT_THAT(venue.pictures, IsEmpty());
  return venue.alarms();
}

TEST(Input, ASourceThatDoesNotMatchItsSettingIsNamed) {
  const std::vector<VideoFormat> formats{kXs, kJpeg, kRaw};
  for (const VideoFormat& setting : formats) {
    for (const VideoFormat& sent : formats) {
      if (sent == setting) continue;
      EXPECT_THAT(alarms_for(setting, [&](FrameNumber frame) { return frame_of(sent, frame); }),
                  ElementsAre("rtp_format: v1/cam1 sends " + std::string(name_of(sent.encoding)) +
                              ", but is set to " + std::string(name_of(setting.encoding))));
    }
    VideoFormat smaller = setting;
    smaller.width /= 2;
    EXPECT_THAT(alarms_for(setting, [&](FrameNumber frame) { return frame_of(smaller, frame); }),
                ElementsAre(HasSubstr("but is set to " + setting.to_string())));
  }
}

TEST(Input, LongGopVideoIsNamed) {
  Buffer transport_stream(188 * 7);
  transport_stream[0] = 0x47;
  for (const auto& [name, payload] :
       std::map<std::string, Buffer>{{"H.264", {0x5c, 0x81, 0x9a, 0}},
                                     {"H.265", {0x62, 0x01, 0x81, 0xd0}},
                                     {"an MPEG transport stream", transport_stream}}) {
    const auto source = [&payload = payload](FrameNumber frame) {
      Buffer datagram;
      append_header(datagram, {true, 96, static_cast<std::uint16_t>(frame), timestamp_of({}, frame)}, false);
      append(datagram, payload);
      return Datagrams{datagram};
    };
    EXPECT_THAT(alarms_for(kXs, source),
                ElementsAre(HasSubstr("sends " + name + ", but is set to jpeg-xs: long-GOP")));
  }
  EXPECT_THAT(alarms_for(kXs, [&](FrameNumber) { return Datagrams{transport_stream}; }),
              ElementsAre(HasSubstr("not RTP")));
}

TEST(Input, ASourceOnUtcIsNamed) {
  EXPECT_THAT(alarms_for(kRaw, [](FrameNumber frame) { return frame_of(kRaw, frame - 37 * 50); }),
              ElementsAre(testing::AllOf(HasSubstr("rtp_timing"), HasSubstr("takes UTC for TAI"))));
}

TEST(Input, ASourceAtAnotherRateIsNamed) {
  Venue venue(kRaw);
  Recorder camera(kRaw, {25});
  for (FrameNumber frame = kToday; frame < kToday + 40; frame += 2) {
    venue.receive(frame, camera.play(frame / 2, {noise_picture(kRaw, frame)}));
    EXPECT_EQ(venue.pictures[frame], noise_picture(kRaw, frame));
  }
  EXPECT_THAT(venue.alarms(), ElementsAre("rtp_rate: v1/cam1 sends 25 frames a second, but the show runs at "
                                          "50: if that is meant, set half_rate = true"));
}

TEST(Input, ANewOffsetNeverGivesANumberTwice) {
  Venue venue(kRaw);
  for (FrameNumber frame = kToday; frame < kToday + 10; ++frame) {
    if (frame == kToday + 5) venue.reload([](RtpInput& setting) { setting.offset = 40ms; });
    venue.receive(frame, frame_of(kRaw, frame));
  }
  EXPECT_EQ(venue.pictures.at(kToday + 4), noise_picture(kRaw, kToday + 4));
  EXPECT_EQ(venue.pictures.at(kToday + 5), noise_picture(kRaw, kToday + 7));
  EXPECT_EQ(venue.count("rtp_in_dropped_frames_total", "number_used"), 2);
}

TEST(Input, AVenueThatHasNotLockedNumbersNothing) {
  Venue venue(kRaw);
  venue.timebase.locked = false;
  venue.receive(kToday, frame_of(kRaw, kToday));
  EXPECT_THAT(venue.pictures, IsEmpty());
}

TEST(Input, AFrameThatNeverEndsTakesBoundedMemory) {
  Venue venue(kXs);
  Buffer datagram = frame_of(kXs, kToday)[1];
  for (int sequence = 0; sequence < 20'000; ++sequence) {
    store<2>(datagram, 2, sequence);
    venue.receive(kToday, {datagram});
  }
  EXPECT_GT(venue.count("rtp_in_dropped_packets_total", "spare"), 7000);
  EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("no whole frame of jpeg-xs 1920x1080 4:2:2 10-bit")));
}

}  // namespace
}  // namespace framelock::rtp
