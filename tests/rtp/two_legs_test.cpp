// A camera that sends each packet on two networks (ST 2022-7).
#include <gmock/gmock.h>

#include "rtp/formats/media_clock.h"
#include "rtp/in/leg_aligner.h"
#include "rtp/venue.h"
#include "show/shows.h"

namespace framelock::rtp {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

const Address kOnSecondNetwork = *Address::parse("10.9.0.1:4400");

class TwoLegs : public testing::TestWithParam<VideoFormat> {
 protected:
  /// Which of a frame's packets come on a leg.
  using Passes = std::function<bool(std::size_t packet)>;
  static bool all(std::size_t /*packet*/) { return true; }
  static bool none(std::size_t /*packet*/) { return false; }
  static bool odd(std::size_t packet) { return packet % 2 == 1; }
  static bool even(std::size_t packet) { return packet % 2 == 0; }

  TwoLegs() {
    venue.reload([](RtpInput& input) { input.second_leg = {*Address::parse("239.9.1.1:5004")}; });
  }

  Datagrams frame(FrameNumber number, Packer& by, std::uint64_t seed = 0) {
    return by.frame(payloads_of(frame_of(GetParam(), number, seed)), timestamp_of({}, number));
  }
  void bring(std::size_t leg, const Address& source, const Datagrams& datagrams, const Passes& passes) {
    venue.now = venue.timebase.mono(venue.rate.capture(next) + Venue::kLatency);
    for (std::size_t at = 0; at < datagrams.size(); ++at) {
      if (passes(at)) venue.input.receive(venue.now, venue.timebase, source, datagrams[at], leg);
    }
    if (!is_stopped) venue.input.poll(venue.now);
  }
  /// Returns how many of these frames did not air.
  int play(int frames, const Passes& first, const Passes& second) {
    int missing = 0;
    for (; frames > 0; --frames, ++next) {
      const Datagrams datagrams = frame(next, packer);
      bring(0, from[0], datagrams, first);
      bring(1, from[1], datagrams, second);
      missing += venue.pictures[next] == noise_picture(GetParam(), next) ? 0 : 1;
    }
    return missing;
  }

  Venue venue{GetParam()};
  bool is_stopped = false;  ///< The gateway is reading what came while it stood still.
  Packer packer;
  FrameNumber next = kToday;
  std::array<Address, 2> from{kEncoder, kOnSecondNetwork};
};

TEST_P(TwoLegs, EachMendsTheOthersLosses) {
  EXPECT_EQ(play(1, all, all) + play(20, odd, even) + play(20, even, odd), 0);
  EXPECT_THAT(venue.alarms(), IsEmpty());
}

TEST_P(TwoLegs, TheHolderIsKnownOnEitherAfterTheGatewaysRestart) {
  play(3, all, all);
  for (const std::size_t leg : {0, 1}) {
    Venue restarted(GetParam());
    restarted.reload([&](RtpInput& input) { input = venue.input.setting(); });
    restarted.input.expect(venue.input.holder());
    restarted.now = restarted.timebase.mono(restarted.rate.capture(next) + Venue::kLatency);
    for (const auto& datagram : frame(next, packer))
      restarted.input.receive(restarted.now, restarted.timebase, from.at(leg), datagram, leg);
    EXPECT_TRUE(restarted.pictures.contains(next)) << leg;
  }
}

TEST_P(TwoLegs, EitherMayFailAndTheAlarmSaysWhich) {
  EXPECT_EQ(play(100, none, all), 0);
  EXPECT_THAT(
      venue.alarms(),
      testing::ElementsAre(HasSubstr("rtp_one_leg: v1/cam1 comes on one leg only, and not to 239.1.1.1")));
  EXPECT_EQ(play(3, all, all), 0);
  venue.reload([](RtpInput& /*input*/) {});
  EXPECT_EQ(play(100, all, none), 0);
  EXPECT_THAT(venue.alarms(), testing::ElementsAre(HasSubstr("not to 239.9.1.1")));
  EXPECT_EQ(play(1, all, all), 0);
  EXPECT_THAT(venue.alarms(), IsEmpty());
}

TEST_P(TwoLegs, OneThatIsFarBehindDoesNoHarm) {
  play(2, all, all);
  std::deque<Datagrams> delayed;
  for (; next < kToday + 100; ++next) {
    delayed.push_back(frame(next, packer));
    bring(0, from[0], delayed.back(), odd);
    if (delayed.size() > 30) bring(1, from[1], delayed[delayed.size() - 31], all);
    bring(0, from[0], delayed.back(), even);
  }
  EXPECT_EQ(venue.pictures.size(), 100U);
}

TEST_P(TwoLegs, TheSecondMendsWhatCameInAStopThoughTheFirstIsReadFirst) {
  play(2, all, all);
  is_stopped = true;
  const FrameNumber stopped = next;
  std::vector<Datagrams> sent;
  for (; next < stopped + 10; ++next)
    bring(0, from[0], sent.emplace_back(frame(next, packer)), next == stopped + 6 ? odd : all);
  for (next = stopped; next < stopped + 10; ++next) bring(1, from[1], sent[next - stopped], all);
  EXPECT_EQ(venue.pictures.size(), 12U);
}

TEST_P(TwoLegs, TheLateOneStillMendsAfterAnEncoderRestartsWithLowerNumbers) {
  play(2, all, all);
  packer.sequence -= 20'000;
  std::vector<Datagrams> sent;
  for (; next < kToday + 40; ++next) {
    bring(0, from[0], sent.emplace_back(frame(next, packer)), sent.size() > 10 && next % 5 == 0 ? odd : all);
    if (sent.size() > 2) bring(1, from[1], sent[sent.size() - 3], all);
  }
  for (FrameNumber number = kToday + 10; number < next - 3; ++number)
    EXPECT_EQ(venue.pictures[number], noise_picture(GetParam(), number)) << number - kToday;
}

TEST_P(TwoLegs, TheLateOneMendsJustAfterALossOfItsOwn) {
  play(2, all, all);
  std::vector<Datagrams> sent;
  for (; next < kToday + 100; ++next) {
    bring(0, from[0], sent.emplace_back(frame(next, packer)), (next - kToday) % 20 == 12 ? none : all);
    // It is three frames behind at each frame's start, and two at its end.
    const FrameNumber late = (next - 2 - kToday) % 20;
    if (sent.size() > 2) bring(1, from[1], sent[sent.size() - 3], late == 9 || late == 10 ? none : all);
  }
  for (FrameNumber number = kToday + 10; number < next - 3; ++number)
    EXPECT_EQ(venue.pictures[number], noise_picture(GetParam(), number)) << number - kToday;
}

TEST_P(TwoLegs, TheEarlyOneMayComeAndGo) {
  play(2, all, all);
  std::vector<Datagrams> sent;
  for (; next < kToday + 100; ++next) {
    sent.push_back(frame(next, packer));
    bring(0, from[0], sent.back(), sent.size() / 7 % 2 == 0 ? all : none);
    if (sent.size() > 2) bring(1, from[1], sent[sent.size() - 3], all);
  }
  for (FrameNumber number = kToday; number < next - 2; ++number)
    EXPECT_EQ(venue.pictures[number], noise_picture(GetParam(), number)) << number - kToday;
}

TEST_P(TwoLegs, AnEncoderMayRestartOnNewPortsWhileEitherLegIsDown) {
  play(2, all, all);
  for (const bool is_first_down : {true, false}) {
    for (Address& address : from) address.port += 2;
    packer = {.ssrc = packer.ssrc + 1, .sequence = 7};
    next += 20;
    EXPECT_EQ(play(10, is_first_down ? none : all, is_first_down ? all : none), 0);
    EXPECT_EQ(play(3, all, all) + play(10, odd, even), 0);
    EXPECT_THAT(venue.alarms(), IsEmpty());
  }
}

TEST_P(TwoLegs, AnotherCameraWithTheSameHeadersNeverFillsAHole) {
  play(2, all, none);
  for (; next < kToday + 20; ++next) {
    Packer rival = packer;
    bring(0, from[0], frame(next, packer), next % 2 == 0 ? all : odd);
    bring(1, from[1], frame(next, rival, 600), all);
  }
  EXPECT_EQ(venue.pictures.size(), 11U);
  for (const auto& [number, picture] : venue.pictures) EXPECT_EQ(picture, noise_picture(GetParam(), number));
  EXPECT_THAT(venue.alarms(), testing::Contains(HasSubstr("rtp_two_senders")));
}

TEST_P(TwoLegs, NamedSendersNeedNeverBeHeardTogether) {
  from[1].port = from[0].port;
  venue.reload([](RtpInput& input) {
    input.sender = Address::parse_ip("10.0.0.1");
    input.second_leg->sender = Address::parse_ip("10.9.0.1");
  });
  EXPECT_EQ(play(5, none, all), 0);
  // The first frames wait 50 ms, as after any loss, to see whether the other leg has stopped.
  for (; next < kToday + 9; ++next) bring(0, from[0], frame(next, packer), all);
  for (FrameNumber number = kToday; number < next; ++number)
    EXPECT_EQ(venue.pictures[number], noise_picture(GetParam(), number));
  EXPECT_EQ(play(6, all, none), 0);
  from[1] = kOtherMachine;
  EXPECT_EQ(play(5, none, all), 5);
}

TEST_P(TwoLegs, ANamedLegThatBringsAnotherChannelNeverAirs) {
  from[1].port = from[0].port;
  venue.reload([](RtpInput& input) {
    input.sender = Address::parse_ip("10.0.0.1");
    input.second_leg->sender = Address::parse_ip("10.9.0.1");
  });
  for (const int apart : {0, 9000}) {
    packer.ssrc += 1;
    play(2, all, none);
    for (const FrameNumber end = next + 60; next < end;) {
      Packer other{packer.ssrc, static_cast<std::uint16_t>(packer.sequence + apart)};
      bring(1, from[1], frame(next, other, 600), all);
      ASSERT_EQ(play(1, all, none), 0) << apart;
    }
    EXPECT_THAT(venue.alarms(), testing::Contains(HasSubstr("different streams on its two legs")));
    const std::size_t aired = venue.pictures.size();
    for (const FrameNumber end = next + 60; next < end; ++next)
      bring(1, from[1], frame(next, packer, 600), all);
    EXPECT_EQ(venue.pictures.size(), aired);
    EXPECT_EQ(play(3, all, all) + play(60, odd, even), 0) << "once it has been put right";
  }
}

TEST_P(TwoLegs, TheCameraKeepsItsSenderWhenEitherLegIsLeftAlone) {
  const RtpInput both = venue.input.setting();
  Packer stray{.ssrc = 9};
  for (const std::size_t left : {1, 0}) {
    venue.reload([&](RtpInput& input) { input = both; });
    EXPECT_EQ(play(20, all, all), 0);
    venue.reload([&](RtpInput& input) { input = both.on_leg(left); });
    for (const FrameNumber end = next + 20; next < end; ++next) {
      bring(0, kOtherMachine, frame(next, stray, 600), all);
      bring(0, from.at(left), frame(next, packer), all);
      ASSERT_EQ(venue.pictures[next], noise_picture(GetParam(), next)) << left;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(EveryFormat, TwoLegs, testing::Values(kXs, kJpeg, kRaw));

TEST(TwoLeggedCamera, AHoleDoesNotWaitForAnEarlyLegThatHasFallenSilent) {
  constexpr int kCutAt = 50;
  for (int hole = kCutAt + 10; hole < kCutAt + 40; ++hole) {
    LegAligner aligner(20ms, 90'000, [](MonoTime /*arrival*/, const Packet& /*packet*/) {});
    const auto bring = [&](std::size_t leg, int number) {
      Packet packet;
      packet.sequence = static_cast<std::uint16_t>(number);
      packet.timestamp = static_cast<std::uint32_t>(number * 1800);
      const MonoTime now = MonoTime(1s) + number * 20ms + (leg == 0 ? 0ms : 45ms);
      aligner.add(now, leg, packet, leg == 0 || number >= kCutAt);
    };
    for (int number = 0; number <= hole + 1; ++number) {
      if (number + 2 < kCutAt) bring(0, number + 2);
      if (number >= 2 && number != hole) bring(1, number);
    }
    EXPECT_EQ(aligner.due(), MonoTime::min()) << hole;
  }
}

TEST(TwoLeggedCamera, AFreeOneKeepsItsFramesWhenItsEarlyLegFails) {
  Venue venue(kRaw, Timing::kArrival);
  venue.reload([](RtpInput& input) { input.second_leg = {*Address::parse("239.9.1.1:5004")}; });
  Packer packer;
  std::vector<Datagrams> sent;
  for (int count = 0; count < 400; ++count) {
    const FrameNumber frame = kToday + count;
    sent.push_back(packer.frame(payloads_of(frame_of(kRaw, frame)), timestamp_of({}, frame)));
    venue.receive(frame, count < 100 || count >= 300 ? sent.back() : Datagrams{});
    for (const Buffer& datagram : count >= 2 ? sent[count - 2] : Datagrams{})
      venue.input.receive(venue.now, venue.timebase, kOnSecondNetwork, datagram, 1);
    venue.input.poll(venue.now);
  }
  for (FrameNumber frame = kToday + 50; frame < kToday + 400; ++frame)
    ASSERT_TRUE(venue.pictures[frame] == noise_picture(kRaw, frame)) << frame - kToday;
}

TEST(SecondLegSettings, AreReadAndChecked) {
  const auto source = [](const std::string& leg) {
    const ShowPtr show =
        parse_show(replaced(small_show(), "cameras = 4",
                            R"(camera = { name = "a", rtp = "239.1.1.1:5004", format = "jpeg 320x180", )"
                            R"(proxy = { rtp = "239.1.1.1:5006", format = "jpeg 160x90" }, second_leg = { )" +
                                leg + " } }"));
    return std::get<RtpSource>(show->cameras.at(id_of("v1/a")).source);
  };
  const RtpSource read = source(R"(rtp = "239.9.1.1:5004", interface = "blue")");
  EXPECT_EQ(read.picture.on_leg(1).listen, Address::parse("239.9.1.1:5004"));
  EXPECT_EQ(read.picture.on_leg(1).interface, "blue");
  EXPECT_EQ(read.proxy->legs(), 1U);
  EXPECT_THAT(refusal([&] { source(R"(rtp = "239.1.1.1:5004")"); }), HasSubstr("is already named"));
  EXPECT_THAT(refusal([&] { source(R"(rtp = "239.9.1.1:5004", sender = "10.9.0.1")"); }),
              HasSubstr("for both legs"));
}

}  // namespace
}  // namespace framelock::rtp
