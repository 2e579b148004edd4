// Which sender airs must not change by a gateway's restart, or by a twin's coming.
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "rtp/holders.h"
#include "rtp/media_clock.h"
#include "rtp/venue.h"
#include "show/shows.h"
#include "support/scratch.h"
#include "venue/twin_streams.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Id kCamera = id_of("v1/cam1");
const Address kOnBlue = *Address::parse("10.9.0.1:4400");
const VideoFormat kTiny{Encoding::kRaw, 16, 2};

/// Twin gateways, whose words take three frames to reach each other. The first starts at once.
class Twins {
 public:
  struct Encoder {
    Address from;
    std::uint32_t ssrc = 0;
    std::array<bool, 2> reaches{true, true};
  };

  Twins() { start(0); }

  /// With `has_disk`, it recalls its holder.
  void start(int index, bool has_disk = false) {
    std::optional<Gateway>& gateway = gateways_.at(index);
    if (gateway) saved_.at(index) = gateway->input->holder();
    gateway.emplace().streams.set_place(true, index == 0);
    gateway->input.emplace(
        "v1/cam1", Input::Use::kPicture, RtpInput{.format = kTiny}, Rate{},
        [this, index](const Picture& /*picture*/) { ++aired.at(index)[sending_]; },
        gateway->streams.open(kCamera, Essence::kPicture));
    gateway->input->check_ports_with([](std::size_t /*leg*/, const Address& /*port*/) { return false; });
    gateway->input->expect(has_disk ? saved_.at(index) : HoldersPorts());
  }
  void kill(int index) {
    saved_.at(index) = gateways_.at(index)->input->holder();
    gateways_.at(index).reset();
  }

  void play(int frames, const std::vector<Encoder>& encoders) {
    for (; frames > 0; --frames, ++frame_) {
      const ShowTime now = Rate{}.capture(frame_) + Venue::kLatency;
      for (const int index : {0, 1}) {
        std::optional<Gateway>& gateway = gateways_.at(index);
        said_.at(index)[frame_] = gateway ? std::optional(gateway->streams.reports(now)) : std::nullopt;
        if (!gateway) continue;
        hear_twin(index, now);
        for (const Encoder& encoder : encoders) {
          sending_ = encoder.from;
          if (!encoder.reaches.at(index)) continue;
          for (const Buffer& datagram : from_sender(encoder.ssrc, frame_of(kTiny, frame_, encoder.ssrc)))
            gateway->input->receive(timebase_.mono(now), timebase_, encoder.from, datagram);
        }
      }
    }
  }

  std::array<std::map<Address, int>, 2> aired;  ///< By gateway, how many frames of each sender.

 private:
  using Reports = std::map<Id, TwinReport>;
  struct Gateway {
    TwinStreams streams{Rate{}};
    std::optional<Input> input;
    int age = 0;
  };

  void hear_twin(int index, ShowTime now) {
    constexpr int kWay = 3;
    if (++gateways_.at(index)->age <= kWay) return;
    const std::optional<Reports>& reports = said_.at(1 - index).at(frame_ - kWay);
    if (reports) twin_said_.at(index) = now - kWay * 20ms;
    gateways_.at(index)->streams.hear(
        {.routers_said = now, .twin_said = twin_said_.at(index), .is_gone = !reports, .heard = now},
        reports.value_or(Reports()));
  }

  const Timebase timebase_{.locked = true, .lock = 1};
  FrameNumber frame_ = kToday;
  Address sending_;
  std::array<std::optional<Gateway>, 2> gateways_;
  std::array<HoldersPorts, 2> saved_;
  std::array<std::map<FrameNumber, std::optional<Reports>>, 2> said_;
  std::array<ShowTime, 2> twin_said_;
};

const Twins::Encoder kCamerasOwn{kEncoder, 1};

TEST(TwinsSenders, ANewTwinNeverAirsAStrayInTheCamerasPause) {
  for (const Address& from : {kOtherMachine, kOtherPort}) {
    for (const bool was_there_before : {true, false}) {
      SCOPED_TRACE(fmt::format("{} {}", from.to_string(), was_there_before));
      const Twins::Encoder stray{from, 2};
      Twins twins;
      twins.play(100, {kCamerasOwn});
      twins.play(50, was_there_before ? std::vector{stray} : std::vector<Twins::Encoder>{});
      twins.start(1);
      if (!was_there_before) twins.play(200, {});
      twins.play(200, {stray});
      twins.play(100, {stray, kCamerasOwn});
      twins.kill(0);
      twins.aired[1][kEncoder] = 0;
      twins.play(50, {stray, kCamerasOwn});
      EXPECT_EQ(twins.aired[0][from] + twins.aired[1][from], 0);
      EXPECT_EQ(twins.aired[1][kEncoder], 50);
    }
  }
}

TEST(TwinsSenders, ANewTwinTakesAnEncoderOfItsOwn) {
  const Twins::Encoder first{kEncoder, 1, {true, false}};
  const Twins::Encoder second{kOtherMachine, 2, {false, true}};
  Twins twins;
  twins.play(100, {first, second});
  twins.start(1);
  twins.play(100, {first, second});
  twins.kill(0);
  twins.play(50, {second});
  EXPECT_GE(twins.aired[1][kOtherMachine], 45);
}

// One gateway at a time is away, and it may come back with no disk.
TEST(TwinsSenders, NoRestartOrTakeoverChangesWhichSenderAirs) {
  for (unsigned seed = 1; seed <= 100; ++seed) {
    std::mt19937 dice(seed);
    const Twins::Encoder stray{dice() % 2 == 0 ? kOtherMachine : kOtherPort,
                               1U + static_cast<unsigned>(dice() % 2)};
    Twins twins;
    twins.start(1);
    twins.play(150, {kCamerasOwn});
    const auto play_any = [&](unsigned least) {
      std::vector<Twins::Encoder> encoders;
      if (dice() % 4 != 0) encoders.push_back(stray);
      if (dice() % 2 != 0) encoders.push_back(kCamerasOwn);
      twins.play(static_cast<int>(least + dice() % 100), encoders);
    };
    for (int round = 0; round < 6; ++round) {
      const int index = static_cast<int>(dice() % 2);
      play_any(1);
      twins.kill(index);
      play_any(1);
      twins.start(index, dice() % 2 == 0);
      play_any(1);
      play_any(1);
      twins.play(100, {stray, kCamerasOwn});
    }
    ASSERT_EQ(twins.aired[0][stray.from] + twins.aired[1][stray.from], 0) << seed;
    ASSERT_GT(std::min(twins.aired[0][kEncoder], twins.aired[1][kEncoder]), 300) << seed;
  }
}

void give_two_legs(Venue& venue) {
  venue.reload([](RtpInput& input) { input.second_leg = {*Address::parse("239.9.1.1:5004")}; });
}

TEST(HoldersRecord, APortIsAskedAboutOnlyOnItsOwnLeg) {
  Venue venue(kRaw);
  give_two_legs(venue);
  for (FrameNumber frame = kToday; frame < kToday + 3; ++frame) {
    venue.receive(frame, frame_of(kRaw, frame));
    for (const Buffer& datagram : frame_of(kRaw, frame))
      venue.input.receive(venue.now, venue.timebase, kOnBlue, datagram, 1);
  }
  const Scratch scratch;
  Holders(scratch / "holders").note(kCamera, {}, venue.input.holder());
  const HoldersPorts saved = Holders(scratch / "holders").of(kCamera, {});
  ASSERT_THAT(saved.addresses, ElementsAre(kEncoder, kOnBlue));

  // A connected socket is closed to the other leg. Once it has ended, the other network gives no answer.
  for (const bool has_ended : {false, true}) {
    Venue restarted(kRaw);
    give_two_legs(restarted);
    restarted.input.check_ports_with([&](std::size_t leg, const Address& port) {
      return has_ended == (leg == (port == kOnBlue ? 1 : 0));
    });
    restarted.input.expect(saved);
    for (FrameNumber frame = kToday + 100; frame < kToday + 200; ++frame)
      restarted.receive(frame, frame_of(kRaw, frame), kOtherPort);
    EXPECT_EQ(restarted.pictures.empty(), !has_ended);
  }
}

TEST(HoldersRecord, EndsWithItsCameraOrItsShow) {
  Show show = *parse_show(small_show());
  const std::uint64_t life = life_of(show, kCamera);
  Holders holders("");
  holders.note(kCamera, {}, {{kEncoder}}, life);
  holders.follow(show);
  EXPECT_THAT(holders.of(kCamera, {}, life).addresses, ElementsAre(kEncoder));

  Show next = show;
  next.id = ShowId{77};
  EXPECT_THAT(holders.of(kCamera, {}, life_of(next, kCamera)).addresses, IsEmpty());
  show.turnover.added[kCamera] = 2;
  EXPECT_THAT(holders.of(kCamera, {}, life_of(show, kCamera)).addresses, IsEmpty());
  show.flows.erase(kCamera);
  holders.follow(show);
  EXPECT_THAT(holders.of(kCamera, {}, life).addresses, IsEmpty());
}

TEST(HoldersRecord, OfRelease600IsRead) {
  const Scratch scratch;
  const RtpInput input{.listen = *Address::parse("239.1.1.1:5004")};
  std::ofstream(scratch / "holders")
      << "7 239.1.1.1:5004@0 10.0.0.1:4000!\n7 239.1.1.1:5004@0 10.9.0.1:4400!\n";
  EXPECT_EQ(Holders(scratch / "holders").of(Id{7}, input, 123), (HoldersPorts{{kEncoder, kOnBlue}, true}));
}

TEST(LegsOfAnIdleInserter, AreOneSenderOnlyAfterALongRunOfEqualPackets) {
  for (const std::uint16_t apart : {0, 1}) {
    LegMerger merger({}, {}, false);
    Packer red;
    Packer blue{.sequence = static_cast<std::uint16_t>(red.sequence + apart)};
    for (FrameNumber frame = 0; frame < 100; ++frame) {
      for (const std::size_t leg : {0, 1}) {
        const Buffer empty =
            (leg == 0 ? red : blue).packet(Buffer(8), timestamp_of({}, kToday + frame), true);
        merger.match(leg, leg == 0 ? kEncoder : kOnBlue, Packet::parse(empty).value(), kEncoder);
      }
      if (frame == 10) {
        EXPECT_EQ(merger.name_of(1, kOnBlue), kOnBlue);
      }
    }
    EXPECT_EQ(merger.name_of(1, kOnBlue), apart == 0 ? kEncoder : kOnBlue);
  }
}

}  // namespace
}  // namespace framelock::rtp
