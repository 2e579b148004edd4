// What real encoders and real mistakes send to a camera's port: what airs, and what the alarm says.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "rtp/formats/media_clock.h"
#include "rtp/in/holders.h"
#include "rtp/venue.h"
#include "support/scratch.h"

namespace framelock::rtp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::array kTimings{Timing::kSt2110, Timing::kArrival};
const VideoFormat kH264{Encoding::kH264, 640, 360};

std::uint32_t stamp(FrameNumber frame) { return timestamp_of({}, frame); }
Datagrams raw_payloads(FrameNumber frame) { return payloads_of(frame_of(kRaw, frame)); }

/// How many of these frames are missing. None may have another's picture.
int missing(const Venue& venue, FrameNumber first, FrameNumber end) {
  int count = 0;
  for (FrameNumber frame = first; frame < end; ++frame) {
    if (!venue.pictures.contains(frame)) {
      ++count;
    } else {
      EXPECT_TRUE(venue.pictures.at(frame) ==
                  noise_picture(std::get<VideoFormat>(venue.input.setting().format), frame))
          << frame;
    }
  }
  return count;
}

/// One period of stereo L24, in packets of 1 ms.
Datagrams sound(Packer& packer, FrameNumber frame, bool is_silent = false) {
  Datagrams datagrams;
  std::mt19937 random(frame);
  for (int packet = 0; packet < 20; ++packet) {
    Buffer samples(288);
    if (!is_silent) std::ranges::generate(samples, std::ref(random));
    datagrams.push_back(packer.packet(samples, frame * 960 + packet * 48L, false, 97));
  }
  return datagrams;
}

TEST(Senders, TwoEncodersWithOneSsrcAndOneSequenceAreNeverMixed) {
  for (const Address& stray : {kOtherPort, kOtherMachine}) {
    Venue venue(kRaw);
    venue.receive(kToday - 1, frame_of(kRaw, kToday - 1));
    for (FrameNumber frame = kToday; frame < kToday + 50; ++frame) {
      const Datagrams own = frame_of(kRaw, frame);
      const Datagrams other = frame_of(kRaw, frame, 1);
      for (std::size_t index = 0; index < own.size(); ++index) {
        venue.receive(frame, {other[index]}, stray);
        venue.receive(frame, {own[index]});
      }
    }
    EXPECT_EQ(missing(venue, kToday, kToday + 50), 0);
    EXPECT_THAT(venue.alarms(),
                ElementsAre(AllOf(StartsWith("rtp_two_senders"), HasSubstr(stray.to_string()))));
  }
}

TEST(Senders, AStrayStaysOffAirUntilTheEngineerAsksAsTheAlarmSays) {
  Venue venue(kRaw);
  venue.receive(kToday, frame_of(kRaw, kToday));
  venue.reload([](RtpInput& setting) { setting.ntp_extension = 2; });
  FrameNumber frame = kToday;
  while (++frame < kToday + 100) venue.receive(frame, frame_of(kRaw, frame), kOtherMachine);
  EXPECT_EQ(venue.pictures.size(), 1U);
  EXPECT_THAT(venue.alarms(),
              ElementsAre(StartsWith("rtp_no_signal"), HasSubstr(R"(set sender = "10.0.0.2" and reload)")));
  venue.reload([](RtpInput& setting) { setting.sender = Address::parse_ip("10.0.0.2"); });
  venue.receive(frame, frame_of(kRaw, frame), kOtherMachine);
  EXPECT_EQ(missing(venue, frame, frame + 1), 0);
  EXPECT_THAT(venue.alarms(), IsEmpty());
  venue.receive(frame + 100, frame_of(kRaw, frame + 100));
  EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("only 10.0.0.1:4000 does, which is not its `sender`")));
}

TEST(Senders, AStrayGainsNothingByTheGatewaysRestart) {
  const std::filesystem::path file = testing::TempDir() + "holders-" + std::to_string(getpid());
  Holders(file).note(id_of("v1/cam1"), {}, {{kEncoder}});
  const auto holder = Holders(file).of(id_of("v1/cam1"), {});
  std::filesystem::remove(file);
  for (const Address& stray : {kOtherPort, kOtherMachine}) {
    Venue venue(kRaw);
    venue.input.expect(holder);
    for (FrameNumber frame = kToday; frame < kToday + 100; ++frame) {
      venue.receive(frame, frame_of(kRaw, frame, 1), stray);
      if (frame >= kToday + 5) venue.receive(frame, frame_of(kRaw, frame));
    }
    EXPECT_EQ(missing(venue, kToday, kToday + 100), 5);
  }
}

TEST(Senders, ANewPortWaitsUntilTheOldIsClosedOrForTenSecondsIfItsMachineIsNamed) {
  for (const bool has_restarted : {false, true}) {
    for (const auto& [is_closed, is_named, frames] :
         {std::tuple(true, false, 12), {true, true, 12}, {false, true, 499}, {false, false, 3000}}) {
      Venue venue(kRaw);
      if (is_named) venue.reload([](RtpInput& setting) { setting.sender = Address::parse_ip("10.0.0.1"); });
      venue.input.check_ports_with(
          [closed = is_closed](std::size_t, const Address& port) { return port == kEncoder && closed; });
      has_restarted ? venue.input.expect({{kEncoder}})
                    : venue.receive(kToday - 1, frame_of(kRaw, kToday - 1));
      for (FrameNumber frame = kToday; frame < kToday + 3000; ++frame) {
        venue.receive(frame, frame_of(kRaw, frame), kOtherPort);
        if (frame == kToday + 100) {
          EXPECT_EQ(venue.alarms().empty(), is_closed);
        }
      }
      EXPECT_NEAR(missing(venue, kToday, kToday + 3000), frames, 1);
      EXPECT_EQ(venue.alarms().empty(), is_closed || is_named);
    }
  }
}

TEST(Senders, AStrayNeverAirsInALongPause) {
  Venue venue(kRaw);
  venue.input.check_ports_with([](std::size_t, const Address&) { return false; });
  venue.receive(kToday, frame_of(kRaw, kToday));
  venue.receive(kToday + 600, frame_of(kRaw, kToday + 600), kOtherPort);
  EXPECT_EQ(venue.pictures.size(), 1U);
}

TEST(Senders, AStrayNeverAirsInThePauseOfAPortThatPassesForClosedEvenAfterTheGatewaysRestart) {
  const auto always = [](std::size_t, const Address&) { return true; };
  const auto keeps_a_stray_out = [&](Venue& venue) {
    for (FrameNumber frame = kToday; frame < kToday + 600; ++frame)
      venue.receive(frame, frame_of(kRaw, frame), kOtherPort);
    EXPECT_EQ(missing(venue, kToday, kToday + 600), 600);
    EXPECT_THAT(venue.alarms(), testing::Contains(HasSubstr(R"(set sender = "10.0.0.1:4002")")));
    venue.receive(kToday + 600, frame_of(kRaw, kToday + 600));
    EXPECT_EQ(missing(venue, kToday + 600, kToday + 601), 0);
    EXPECT_TRUE(venue.input.holder().pass_for_closed);
  };
  Venue venue(kRaw);
  venue.input.check_ports_with(always, always);
  venue.receive(kToday - 1, frame_of(kRaw, kToday - 1));
  keeps_a_stray_out(venue);

  const Scratch scratch;
  Holders(scratch.path() / "holders").note(id_of("v1/cam1"), {}, venue.input.holder());
  Venue restarted(kRaw);
  restarted.input.check_ports_with(always);
  restarted.input.expect(Holders(scratch.path() / "holders").of(id_of("v1/cam1"), {}));
  keeps_a_stray_out(restarted);
}

TEST(Senders, ANewHolderIsNotDoubtedForTheLastOnesPort) {
  Venue venue(kRaw);
  venue.input.check_ports_with([](std::size_t, const Address&) { return true; },
                               [](std::size_t, const Address& port) { return port == kEncoder; });
  venue.receive(kToday, frame_of(kRaw, kToday));
  ASSERT_TRUE(venue.input.holder().pass_for_closed);
  venue.reload([](RtpInput& setting) { setting.connected_at += 1s; });
  venue.receive(kToday + 100, frame_of(kRaw, kToday + 100), kOtherPort);
  EXPECT_EQ(venue.input.holder(), HoldersPorts{{kOtherPort}});
}

TEST(Senders, AnotherMachineStaysBarredAfterARestartHoweverLongTheCameraIsAway) {
  for (const bool is_named : {false, true}) {
    Venue venue(kRaw);
    venue.input.expect({{kEncoder}});
    for (FrameNumber frame = kToday; frame < kToday + 200; ++frame)
      venue.receive(frame, frame_of(kRaw, frame), kOtherMachine);
    EXPECT_TRUE(venue.pictures.empty());
    EXPECT_THAT(venue.alarms(), ElementsAre(testing::HasSubstr(R"(set sender = "10.0.0.2")")));
    if (is_named) venue.reload([](RtpInput& setting) { setting.sender = kOtherMachine; });
    for (FrameNumber frame = kToday + 200; frame < kToday + 210; ++frame)
      venue.receive(frame, frame_of(kRaw, frame), is_named ? kOtherMachine : kEncoder);
    EXPECT_EQ(missing(venue, kToday + 200, kToday + 210), 0);
  }
}

TEST(Stamps, AFreeCameraAirsAgainAfterTheGatewayHasLetGoOfATimeThatWasAhead) {
  Venue venue(kRaw, Timing::kArrival);
  const auto play = [&](FrameNumber first) {
    venue.pictures.clear();
    for (FrameNumber frame = first; frame < first + 50; ++frame) venue.receive(frame, frame_of(kRaw, frame));
  };
  play(kToday + 30'000);
  venue.timebase.locked = false;
  play(kToday + 30'050);
  venue.timebase = {.locked = true, .lock = 2, .mono_origin = MonoTime(10min)};
  play(kToday + 100);
  EXPECT_EQ(missing(venue, kToday + 120, kToday + 150), 0);
}

TEST(Senders, TheHolderIsRememberedHoweverLongTheGatewayWasOff) {
  const Scratch scratch;
  const std::filesystem::path file = scratch.path() / "holders";
  Holders(file).note(id_of("v1/cam1"), {}, {{kEncoder}});
  std::filesystem::last_write_time(file, std::filesystem::last_write_time(file) - 1000h);
  Venue venue(kRaw);
  venue.input.expect(Holders(file).of(id_of("v1/cam1"), {}));
  for (FrameNumber frame = kToday; frame < kToday + 600; ++frame)
    venue.receive(frame, frame_of(kRaw, frame), kOtherMachine);
  EXPECT_THAT(venue.pictures, IsEmpty());
}

TEST(Senders, NobodyIsAwaitedAtAnInputThatHasBeenMovedOrConnectedSince) {
  const Id camera = id_of("v1/cam1");
  Holders holders("");
  holders.note(camera, {}, {{kEncoder}});
  EXPECT_THAT(holders.of(camera, {}).addresses, ElementsAre(kEncoder));
  EXPECT_TRUE(holders.of(camera, {.listen = kOtherPort}).addresses.empty());
  EXPECT_TRUE(holders.of(camera, {.connected_at = ShowTime(1s)}).addresses.empty());

  Venue venue(kRaw);
  venue.input.expect({{kEncoder}});
  venue.reload([](RtpInput& setting) { setting.connected_at += 1s; });
  for (FrameNumber frame = kToday; frame < kToday + 10; ++frame)
    venue.receive(frame, frame_of(kRaw, frame), kOtherMachine);
  EXPECT_EQ(missing(venue, kToday, kToday + 10), 0);
}

TEST(Senders, OnlyItsOwnMachineTakesOverAfterTheGatewaysRestartIfTheHolderHasGone) {
  for (const auto& [sender, frames] : {std::pair(kOtherPort, 13), {kOtherMachine, 100}}) {
    Venue venue(kRaw);
    venue.input.expect({{kEncoder}});
    for (FrameNumber frame = kToday; frame < kToday + 100; ++frame)
      venue.receive(frame, frame_of(kRaw, frame), sender);
    EXPECT_EQ(missing(venue, kToday, kToday + 100), frames);
  }
}

TEST(Senders, OnlyOneOfWholeFittingFramesHoldsTheCamera) {
  Packer microphone;
  const std::vector<std::function<Datagrams(FrameNumber)>> strays{
      [&](FrameNumber frame) { return sound(microphone, frame); },
      [](FrameNumber frame) {
        return frame_of({Encoding::kRaw, 32, 36}, frame);
      },
      [](FrameNumber frame) { return frame_of(kRaw, frame - 100'000); }};
  for (const auto& stray : strays) {
    Venue venue(kRaw);
    Packer camera;
    for (FrameNumber frame = kToday - 50; frame < kToday + 100; ++frame) {
      venue.receive(frame, stray(frame), kOtherMachine);
      if (frame >= kToday && frame / 25 % 4 != 1)
        venue.receive(frame, camera.frame(raw_payloads(frame), stamp(frame)));
    }
    EXPECT_EQ(missing(venue, kToday, kToday + 100), 25);
    EXPECT_THAT(venue.alarms(), ElementsAre(StartsWith("rtp_two_senders")));
  }
}

TEST(Senders, ANewSsrcOrARestartCostsLittleAndRaisesNoAlarm) {
  for (const Timing timing : kTimings) {
    Venue venue(kRaw, timing);
    Packer packer;
    for (FrameNumber frame = kToday - 50; frame < kToday + 200; ++frame) {
      if (frame % 20 == 0) ++packer.ssrc;
      if (frame == kToday + 110) packer = {.ssrc = 1000, .sequence = 7};
      venue.receive(frame, packer.frame(raw_payloads(frame), stamp(frame)),
                    frame < kToday + 110 ? kEncoder : kOtherPort);
      EXPECT_THAT(venue.alarms(), IsEmpty());
    }
    EXPECT_EQ(missing(venue, kToday, kToday + 110), 0);
    EXPECT_EQ(missing(venue, kToday + 135, kToday + 200), 0);
  }
}

TEST(Stamps, AWildOneCostsAtMostItsFrameAndTheNext) {
  for (const Timing timing : kTimings) {
    for (const int ticks : {180 * 90'000, -180 * 90'000, 9001, -9001, 1400, -1400}) {
      Venue venue(kRaw, timing);
      Packer packer;
      for (FrameNumber frame = kToday - 50; frame < kToday + 100; ++frame)
        venue.receive(frame, packer.frame(raw_payloads(frame), stamp(frame) + (frame == kToday ? ticks : 0)));
      EXPECT_EQ(missing(venue, kToday + 2, kToday + 100), 0) << ticks;
    }
  }
}

TEST(Stamps, OneThatIsAheadByLessThanTheLatencyCostsOnlyItsFrame) {
  for (const FrameNumber ahead : {1, 7}) {
    Venue venue(kRaw);
    Packer packer;
    for (FrameNumber frame = kToday - 20; frame < kToday + 20; ++frame)
      venue.receive(frame + 8,
                    packer.frame(raw_payloads(frame), stamp(frame == kToday ? frame + ahead : frame)));
    EXPECT_EQ(missing(venue, kToday - 20, kToday + 20), 1) << ahead;
  }
}

TEST(Stamps, AFreeRunningSourceAirsAtItsArrivalsWhateverPaceItsStampsClaim) {
  for (const auto& [fps, step] : {std::pair(42, 1800), {50, 3600}, {50, 900}, {50, 0}}) {
    Venue venue(kRaw, Timing::kArrival);
    Packer packer;
    for (int count = 0; count < 5 * fps; ++count) {
      const ShowTime arrival = Rate{}.capture(kToday) + from_seconds(1.0 * count / fps);
      const std::size_t before = venue.pictures.size();
      venue.receive(arrival + Venue::kLatency, packer.frame(raw_payloads(count), count * step));
      if (count < 2 * fps) continue;
      ASSERT_EQ(venue.pictures.size(), before + 1) << fps << " " << step;
      EXPECT_LE(std::chrono::abs(Rate{}.capture(venue.pictures.rbegin()->first) - arrival), 14ms);
    }
    EXPECT_THAT(venue.alarms(), ElementsAre(AllOf(StartsWith("rtp_timing"), HasSubstr("do not keep pace"))));
  }
}

/// The alarms that stand at any time in half a minute of a free-running source with rough stamps and
/// arrivals.
std::set<std::string> alarms_at_rate(Rate show, double fps, double stamped_fps) {
  Venue venue(kRaw, Timing::kArrival, show);
  Packer packer;
  const Datagrams payloads = raw_payloads(0);
  std::mt19937 random(1);
  std::set<std::string> alarms;
  for (int count = 0; count < 30 * fps; ++count) {
    venue.receive(Rate{}.capture(kToday) + from_seconds(count / fps) + random() % 4000 * 1us,
                  packer.frame(payloads, std::lround(count * 1000 / stamped_fps) * 90));
    for (const std::string& alarm : venue.alarms()) alarms.insert(alarm);
  }
  return alarms;
}

TEST(Rates, AFineErrorIsNamedAndDriftIsNot) {
  const Rate ntsc{60'000, 1001};
  const auto named = [](const char* show) {
    return AllOf(testing::Not(IsEmpty()),
                 testing::Each(AllOf(StartsWith("rtp_rate"), testing::EndsWith(show))));
  };
  EXPECT_THAT(alarms_at_rate(ntsc, 60, 60), named("runs at 59.94"));
  EXPECT_THAT(alarms_at_rate({60}, 59.94, 59.94), named("runs at 60"));
  EXPECT_THAT(alarms_at_rate({50}, 49.8, 50), named("runs at 50"));
  for (const Rate rate : {ntsc, Rate{24}, Rate{50}, Rate{120}}) {
    for (const double drift : {1 - 100e-6, 1 + 100e-6})
      EXPECT_THAT(alarms_at_rate(rate, rate.per_second() * drift, rate.per_second()), IsEmpty());
  }
}

TEST(NotPicture, IsPassedOverWhereverItFallsAndHoweverItIsNumbered) {
  const Buffer pan{'p', 'a', 'n'};
  const Buffer empty_row(8);
  const std::size_t count = raw_payloads(0).size();
  for (const auto& [extra, type] : {std::pair(pan, 50), {empty_row, 96}, {Buffer(), 96}}) {
    for (const bool takes_number : {false, true}) {
      for (const std::size_t place : {std::size_t{0}, count / 2, count}) {
        Venue venue(kRaw);
        Packer packer;
        for (FrameNumber frame = kToday - 1; frame < kToday + 60; ++frame) {
          const Datagrams payloads = raw_payloads(frame);
          for (std::size_t index = 0; index <= count; ++index) {
            if (index == place) {
              packer.sequence -= takes_number ? 0 : 1;
              venue.receive(frame, {packer.packet(extra, stamp(frame), false, type)});
            }
            if (index < count)
              venue.receive(frame, {packer.packet(payloads[index], stamp(frame), index + 1 == count)});
          }
        }
        ASSERT_EQ(missing(venue, kToday, kToday + 60), 0) << extra.size() << takes_number << place;
        EXPECT_THAT(venue.alarms(), IsEmpty());
        EXPECT_EQ(venue.ranges.back().first, venue.ranges.rbegin()[1].end);
      }
    }
  }
}

TEST(NotPicture, ANewPayloadTypeForThePictureCostsOneFrame) {
  Venue venue(kRaw);
  for (FrameNumber frame = kToday; frame < kToday + 20; ++frame) {
    Datagrams datagrams = frame_of(kRaw, frame);
    for (Buffer& datagram : datagrams) datagram[1] += frame < kToday + 10 ? 0 : 1;
    venue.receive(frame, datagrams);
  }
  EXPECT_EQ(missing(venue, kToday, kToday + 20), 1);
}

TEST(NotPicture, ARowOfLengthZeroMayLeadAPacketOrCarryTheMarker) {
  Venue venue(kRaw);
  Datagrams payloads = raw_payloads(kToday);
  for (Buffer& payload : payloads) payload.insert(payload.begin() + 2, {0, 0, 0x80, 9, 0x80, 9});
  payloads.emplace_back(8);
  venue.receive(kToday, Packer().frame(payloads, stamp(kToday)));
  EXPECT_EQ(missing(venue, kToday, kToday + 1), 0);
}

TEST(NotPicture, NeverStandsInForALostPacket) {
  Venue venue(kH264);
  Packer packer;
  for (FrameNumber frame = kToday; frame < kToday + 10; ++frame) {
    Datagrams datagrams = packer.frame({{0x7c, 0x85, 0x88}, {0x7c, 5, 1}, {0x7c, 0x45, 2}}, stamp(frame));
    Buffer other = datagrams[1];
    other[1] = 50;
    datagrams.insert(datagrams.begin() + 2, other);
    if (frame == kToday + 5) datagrams.erase(datagrams.begin() + 1);
    venue.receive(frame, datagrams);
  }
  EXPECT_EQ(venue.pictures.size(), 9U);
}

TEST(NotPicture, NeverStandsInForTheLostEndOfAnUnmarkedFrame) {
  Venue venue(kJpeg);
  Packer packer;
  for (FrameNumber frame = kToday; frame < kToday + 10; ++frame) {
    Datagrams datagrams = packer.frame(payloads_of(frame_of(kJpeg, frame)), stamp(frame));
    datagrams.back()[1] = frame == kToday + 5 ? 50 : 96;
    venue.receive(frame, datagrams);
  }
  EXPECT_EQ(missing(venue, kToday + 1, kToday + 9), 1);
}

TEST(Markers, H264IsWholeThoughEveryUnitIsMarked) {
  const Datagrams one_slice{{0x67, 1}, {0x68, 2}, {0x7c, 0x85, 0x88}, {0x7c, 0x45, 3}};
  const Datagrams two_slices{{0x67, 1}, {0x68, 2}, {0x65, 0x88}, {0x65, 0x11}};
  for (const auto& [units, bytes, first, end] :
       {std::tuple(one_slice, 19U, 0, 200), {two_slices, 24U, 1, 199}}) {
    Venue venue(kH264);
    Packer packer;
    for (FrameNumber frame = kToday; frame < kToday + 200; ++frame) {
      for (const Buffer& unit : units) venue.receive(frame, {packer.packet(unit, stamp(frame), true)});
    }
    for (int frame = first; frame < end; ++frame)
      ASSERT_EQ(venue.pictures[kToday + frame].size(), bytes) << frame;
  }
}

TEST(Markers, OneInMidFrameNeverAirsPartOfAJpegXsPicture) {
  Buffer header{0xe0, 0x3f, 0xf8, 0};
  append(header, jpeg_xs_header(kXs));
  const Datagrams slices{header, {0xe0, 0, 0, 0, 1}, {0xe0, 0, 8, 0, 0xff, 0x11}};
  for (const auto& [payloads, bytes] : {std::pair(slices, header.size() - 1),
                                        {payloads_of(frame_of(kXs, 0)), noise_picture(kXs, 0).size()}}) {
    Venue venue(kXs);
    Packer packer;
    for (FrameNumber frame = kToday; frame < kToday + 5; ++frame) {
      for (const Buffer& payload : payloads)
        venue.receive(frame, {packer.packet(payload, stamp(frame), true)});
      EXPECT_EQ(venue.pictures[frame].size(), bytes);
    }
  }
}

/// JPEG from a sender that may leave out the end-of-image marker, as ffmpeg does.
Datagrams jpeg_frame(Packer& packer, FrameNumber frame, bool has_end_of_image) {
  Buffer picture = noise_picture(kJpeg, frame);
  if (!has_end_of_image) picture.resize(picture.size() - 2);
  return packer.frame(payloads_of(Recorder(kJpeg).play(frame, {picture})), stamp(frame));
}

TEST(Markers, OneInMidFrameNeverAirsPartOfAJpegPicture) {
  for (const bool has_end_of_image : {true, false}) {
    for (const auto& [from, step, packet] :
         {std::array{0, 1, 0}, {0, 1, 3}, {5, 1, 2}, {5, 7, 0}, {5, 7, 4}}) {
      Venue venue(kJpeg);
      Packer packer;
      for (FrameNumber frame = kToday; frame <= kToday + 20; ++frame) {
        Datagrams datagrams = jpeg_frame(packer, frame, has_end_of_image);
        if (frame >= kToday + from && (frame - kToday - from) % step == 0) datagrams.at(packet)[1] |= 0x80;
        venue.receive(frame, datagrams);
      }
      for (FrameNumber frame = kToday; frame < kToday + 20; ++frame)
        ASSERT_EQ(venue.pictures[frame], noise_picture(kJpeg, frame)) << frame - kToday;
    }
  }
}

TEST(Markers, JpegWithoutAnEndOfImageWaitsForTheNextFrameOnlyOnce) {
  Venue venue(kJpeg);
  Packer packer;
  for (FrameNumber frame = kToday; frame < kToday + 5; ++frame) {
    venue.receive(frame, jpeg_frame(packer, frame, false));
    EXPECT_EQ(venue.pictures.contains(frame), frame > kToday);
  }
}

TEST(Markers, FramesWithNoneAirAndTheNetworkIsNotBlamed) {
  for (const VideoFormat& format : {kXs, kJpeg, kRaw}) {
    Venue venue(format);
    Packer packer;
    for (FrameNumber frame = kToday; frame < kToday + 200; ++frame) {
      Datagrams datagrams = packer.frame(payloads_of(frame_of(format, frame)), stamp(frame));
      if (frame >= kToday + 10 && frame < kToday + 100) datagrams.back()[1] &= 0x7f;
      venue.receive(frame, datagrams);
      if (frame > kToday + 11 && frame < kToday + 100) {
        ASSERT_THAT(venue.alarms(), ElementsAre(AllOf(StartsWith("rtp_format"), HasSubstr("marker bit"))));
      }
    }
    EXPECT_EQ(missing(venue, kToday, kToday + 200), 1);
    EXPECT_THAT(venue.alarms(), IsEmpty());
  }
}

TEST(Markers, AFrameThatItsEncoderCutShortDoesNotAir) {
  Venue venue(kXs);
  Packer packer;
  for (FrameNumber frame = kToday; frame < kToday + 10; ++frame) {
    Datagrams datagrams = packer.frame(payloads_of(frame_of(kXs, frame)), stamp(frame));
    if (frame % 3 == 0) {
      datagrams.pop_back();
      --packer.sequence;
    }
    venue.receive(frame, datagrams);
  }
  EXPECT_EQ(missing(venue, kToday, kToday + 9), 3);
}

TEST(Causes, AudioIsNamedAtAnyKindOfPort) {
  for (const VideoFormat& format : {kXs, kJpeg, kRaw, kH264}) {
    for (const bool is_silent : {false, true}) {
      Venue venue(format);
      Packer packer;
      for (FrameNumber frame = kToday; frame < kToday + 100; ++frame) {
        venue.receive(frame, sound(packer, frame, is_silent));
        if (frame > kToday + 20) {
          ASSERT_THAT(venue.alarms(), ElementsAre(StartsWith("rtp_format: v1/cam1 sends audio")));
        }
      }
    }
  }
}

TEST(Causes, InterlaceIsNamedWhicheverFieldCameLast) {
  for (const int second_field_line : {0, 1}) {
    Venue venue(kRaw);
    Packer packer;
    for (FrameNumber field = kToday; field < kToday + 40; ++field) {
      Datagrams payloads = payloads_of(frame_of({Encoding::kRaw, kRaw.width, kRaw.height / 2}, field));
      if (field % 2 != 0) store<2>(payloads[0], 4, 0x8000 | second_field_line);
      venue.receive(field, packer.frame(payloads, stamp(field)));
      if (field > kToday) {
        ASSERT_THAT(venue.alarms(), ElementsAre(HasSubstr("sends interlaced video")));
      }
    }
  }
}

TEST(Causes, LossIsNamedThoughNoFrameIsEverWholeOrWholeFramesVanish) {
  Venue holed(kRaw);
  Venue gapped(kRaw);
  for (FrameNumber frame = kToday; frame < kToday + 50; ++frame) {
    Datagrams datagrams = frame_of(kRaw, frame);
    if (frame % 10 != 5) gapped.receive(frame, datagrams);
    datagrams.erase(datagrams.begin());
    holed.receive(frame, datagrams);
  }
  EXPECT_THAT(holed.alarms(), ElementsAre(StartsWith("rtp_loss")));
  EXPECT_THAT(gapped.alarms(), ElementsAre(StartsWith("rtp_loss")));
  EXPECT_EQ(gapped.count("rtp_in_dropped_frames_total", "incomplete"), 5);
}

TEST(Causes, ATimestampForEachPacketIsNotTakenForAudio) {
  Venue venue(kRaw);
  for (FrameNumber frame = kToday; frame < kToday + 50; ++frame) {
    Datagrams datagrams = frame_of(kRaw, frame);
    for (std::size_t index = 0; index < datagrams.size(); ++index)
      store<4>(datagrams[index], 4, stamp(frame) + index);
    venue.receive(frame, datagrams);
  }
  EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("packets of one frame different timestamps")));
}

TEST(OddCamera, StampsFurtherBehindThanTheDelayAreNamed) {
  Venue venue(kJpeg);
  venue.input.set_delay(200ms);
  FrameNumber frame = kToday;
  const auto play = [&](Duration age) {
    for (int count = 0; count < 100; ++count, ++frame)
      venue.receive(venue.rate.capture(frame) + age, frame_of(kJpeg, frame));
  };
  play(190ms);
  EXPECT_THAT(venue.alarms(), IsEmpty());
  play(300ms);
  EXPECT_THAT(venue.alarms(),
              ElementsAre(HasSubstr("rtp_timing: v1/cam1 is stamped 300 ms before it arrives")));
  play(190ms);
  EXPECT_THAT(venue.alarms(), IsEmpty());
}

TEST(OddCamera, AJpegSizeThatOverflowsItsHeaderIsNamed) {
  for (const auto& [format, across, down] : {std::tuple("jpeg 3840x2160", 224, 14), {"jpeg 640x360", 0, 0}}) {
    Venue venue(VideoFormat::parse(format));
    for (FrameNumber frame = kToday; frame < kToday + 10; ++frame) {
      Datagrams datagrams = frame_of(kJpeg, frame);
      for (Buffer& datagram : datagrams) store<2>(datagram, 18, across << 8 | down);
      venue.receive(frame, datagrams);
    }
    EXPECT_THAT(venue.alarms(), ElementsAre(HasSubstr("2040 pixels")));
  }
}

}  // namespace
}  // namespace framelock::rtp
