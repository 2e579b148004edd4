// Twin gateways with a real camera's RTP, through the whole show in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "drill/file/dice.h"
#include "drill/file/drill_file.h"
#include "media/synthetic.h"
#include "rtp/in/input.h"
#include "rtp/streams.h"
#include "sim/show/play.h"
#include "sim/show/sim_cluster.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;

const Id kCamera = id_of("v1/cam1");
constexpr Duration kCameraLatency = 10ms;

/// One gateway's end of the camera's network.
struct CameraPort {
  Machine& machine;
  Duration extra_delay{};
  std::uint32_t ssrc_offset = 0;
  double loss = 0;  ///< The share of pictures that lack a packet.
  bool is_plugged = true;
  std::optional<rtp::Input> input;
  std::vector<std::pair<MonoTime, rtp::Datagrams>> unread;
  std::map<FrameNumber, FrameNumber> numbers;  ///< By the picture's serial number.
};

/// The camera runs free, and starts midway between two frames. The second gateway hears it 4 ms later than
/// the first, so left to themselves the two would number it differently. Each picture holds its serial
/// number.
class FreeCameraShow {
 public:
  explicit FreeCameraShow(const std::string& events = "", int seed = 1, const std::string& more_keys = "",
                          std::optional<int> plugged_last = {})
      : drill(drill::parse_drill(fmt::format(R"(
          seed = {}
          duration_s = 1000
          video = {{ mbps = 2 }}
          venue = [{{ name = "v1", cameras = 1, gateways = 2 }}]
          hub = [{{ name = "a" }}]
          production = [{{ name = "home", outputs = 1 }}]
          event = [{}]
          {})",
                                             seed, events, more_keys))),
        dice(seed, "camera") {
    spdlog::set_level(spdlog::level::off);
    for (const CameraPort& port : ports) port.machine.cameras_off = {kCamera};
    ports[1].extra_delay = 4ms;
    world.after(8ms + kCameraLatency, [this] { shoot(); });
    if (plugged_last) {
      ports.at(*plugged_last).is_plugged = false;
      world.after(2500ms, [this, twin = *plugged_last] { ports.at(twin).is_plugged = true; });
    }
    world.run_for(4s);
    cluster.start_events();
    judge_from_now();
  }

  /// The twin that sent the first picture.
  int lead() const { return ports[1].numbers.begin()->first < ports[0].numbers.begin()->first ? 1 : 0; }
  void kill(int twin, Duration after, Duration lasting) {
    const Id gateway = ports.at(twin).machine.config().id;
    world.after(after, [this, gateway] { cluster.stop(gateway); });
    world.after(after + lasting, [this, gateway] { cluster.start(gateway); });
  }

  void judge_from_now() { first_judged_ = drill.rate.frame_from(world.now()); }
  void restart_camera(Duration dark, std::uint32_t new_ssrc) {
    pause = dark;
    ssrc = new_ssrc;
    timestamp += 123'456'789;
  }

  /// Pictures that the two gateways delivered under different numbers.
  int numbered_two_ways() const {
    return static_cast<int>(std::ranges::count_if(ports[0].numbers, [&](const auto& entry) {
      const FrameNumber* other = lookup(ports[1].numbers, entry.first);
      return other != nullptr && *other != entry.second;
    }));
  }

  struct Seen {
    int repeats = 0;
    int left_out = 0;     ///< Pictures that were never shown, and whose place no repeat took.
    Duration furthest{};  ///< Between a picture's capture and its frame's instant.
  };
  /// It also expects each picture to be intact, and later than the last.
  Seen seen() const {
    Seen seen;
    const drill::Stream& stream = record.streams.at({id_of("home/out1"), id_of("a/receiver")});
    std::optional<FrameNumber> last;
    int repeats_since = 0;
    for (const drill::Row& row : stream.rows) {
      if (row.frame < first_judged_) continue;
      if (!row.picture) {
        ++seen.repeats;
        ++repeats_since;
        continue;
      }
      const FrameNumber number = stream.layers_of(row)[0].number;
      seen.furthest = std::max(
          seen.furthest, std::chrono::abs(stream.layers_of(row)[0].captured - drill.rate.capture(row.frame)));
      EXPECT_TRUE(row.intact);
      EXPECT_LT(last.value_or(-1), number);
      seen.left_out +=
          std::max(0, static_cast<int>(number - last.value_or(number)) - 1 - std::exchange(repeats_since, 0));
      last = number;
    }
    EXPECT_TRUE(last);
    return seen;
  }

  std::vector<std::string> alarms(int twin) const {
    std::vector<std::string> kinds;
    const Machine& machine = ports[twin].machine;
    for (const Alarm& alarm : machine.node()->status(machine.now()).alarms) kinds.push_back(alarm.kind);
    return kinds;
  }

  drill::Drill drill;
  drill::Dice dice;
  drill::Staging staging{drill};
  World world{staging.network()};
  drill::Record record;
  SimCluster cluster{drill, staging, world, record};
  std::array<CameraPort, 2> ports{{{cluster.machine(id_of("v1/g1"))}, {cluster.machine(id_of("v1/g2"))}}};

  double drift_ppm = 0;
  Duration pause{};  ///< Before the next picture, which its timestamp leaves out.
  std::uint32_t ssrc = 7;
  std::uint32_t timestamp = 0xfff0'0000;
  std::uint32_t ticks_a_picture = 1800;

 private:
  void shoot() {
    if (pause > 0s) return world.after(std::exchange(pause, 0s), [this] { shoot(); });
    Buffer picture;
    make_synthetic(
        pool_, 0,
        {++serial_, world.now() - kCameraLatency, kCamera, static_cast<std::uint32_t>(rtp::kRaw.raw_bytes())})
        ->copy_to(picture);
    const rtp::Datagrams datagrams = encoder_.play(serial_, {picture});
    timestamp += ticks_a_picture;
    for (CameraPort& port : ports) {
      rtp::Datagrams own = datagrams;
      for (Buffer& datagram : own) {
        rtp::store<4>(datagram, 4, timestamp);
        rtp::store<4>(datagram, 8, ssrc + port.ssrc_offset);
      }
      if (dice.happens(port.loss)) own.erase(own.begin() + static_cast<int>(dice.below(own.size())));
      if (!port.is_plugged) own.clear();
      world.after(port.extra_delay + dice.within({0ms, 1ms}), [this, &port, own] { arrive(port, own); });
    }
    world.after(from_seconds(0.02 * (1 + drift_ppm / 1e6)), [this] { shoot(); });
  }

  void arrive(CameraPort& port, const rtp::Datagrams& datagrams) {
    auto* venue = static_cast<Venue*>(port.machine.node());
    if (venue == nullptr) return port.input.reset();
    if (!port.input) {
      port.input.emplace(
          "v1/cam1", rtp::Input::Use::kPicture,
          RtpInput{.format = rtp::kRaw, .timing = Timing::kArrival, .offset = kCameraLatency}, drill.rate,
          [this, &port, venue](const rtp::Picture& picture) {
            const GrainPtr grain = make_grain(pool_, 0, {{picture.bytes()}});
            port.numbers[read_synthetic(*grain).label.frame] = picture.frame;
            venue->deliver(kCamera, picture.frame, picture.bytes());
          },
          venue->pairing(kCamera, Essence::kPicture));
    }
    port.unread.emplace_back(port.machine.now(), datagrams);
    if (port.machine.paused()) return;
    for (const auto& [arrival, packets] : std::exchange(port.unread, {})) {
      for (const Buffer& packet : packets)
        port.input->receive(arrival, *venue->shared_timebase().get(), *Address::parse("10.0.0.1:4000"),
                            packet);
    }
  }

  std::shared_ptr<SymbolPool> pool_ = std::make_shared<SymbolPool>(1388, 0, 1 << 24);
  rtp::Recorder encoder_{rtp::kRaw};
  FrameNumber serial_ = 0;
  FrameNumber first_judged_ = 0;
};

/// Either twin may lead a camera that is on before they are. The parameter is one that gets it last, if any.
class TwinGatewaysLedByEither : public testing::TestWithParam<std::optional<int>> {};
INSTANTIATE_TEST_SUITE_P(Starts, TwinGatewaysLedByEither, testing::Values(std::nullopt, 0, 1));

std::string fault(const std::string& what, const std::string& node, double at_s, double for_s) {
  return fmt::format(R"({{ at_s = {:.3f}, for_s = {:.3f}, do = "{}", node = "{}" }},)", at_s, for_s, what,
                     node);
}

TEST(TwinGateways, BothSendACameraThatLiesBetweenTwoFrames) {
  FreeCameraShow show;
  show.world.run_for(5s);
  EXPECT_EQ(show.numbered_two_ways(), 0);
  EXPECT_EQ(show.seen().repeats, 0);
  for (const int twin : {0, 1}) {
    EXPECT_GT(show.ports[twin].numbers.size(), 250);
    EXPECT_THAT(show.alarms(twin), IsEmpty());
  }
}

/// A camera that is 1000 ppm fast has a picture too many every 20 s, and leaves no frame without one.
TEST(TwinGateways, SlipTogetherThroughAnyOneFault) {
  for (int seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    drill::Dice dice(seed, "faults");
    std::string events;
    for (int at_s = 1; at_s < 55; at_s += 7) {
      const auto what = dice.pick<std::string>({"kill", "pause", "isolate"});
      const auto node = dice.pick<std::string>({"v1/g1", "v1/g1", "v1/g2"});
      const double begins = at_s + dice.share();
      events += fault(what, node, begins, 0.05 + 3 * dice.share());
    }
    FreeCameraShow show(events, seed);
    show.drift_ppm = -1000;
    show.world.run_for(60s);
    EXPECT_EQ(show.numbered_two_ways(), 0);
    EXPECT_EQ(show.seen().repeats, 0);
    EXPECT_NEAR(show.seen().left_out, 3, 1);
  }
}

TEST_P(TwinGatewaysLedByEither, RepeatOneFrameForEachSlipOfASlowCamera) {
  FreeCameraShow show("", 1, "", GetParam());
  show.kill(show.lead(), 20s, 10s);
  show.drift_ppm = 1000;
  show.world.run_for(60s);
  EXPECT_EQ(show.numbered_two_ways(), 0);
  // The second numbers it a frame later, so its third slip comes at 68 s.
  EXPECT_EQ(show.seen().repeats, show.lead() == 0 ? 3 : 2);
  EXPECT_EQ(show.seen().left_out, 0);
}

TEST(TwinGateways, MakeUpForPacketsThatOneLoses) {
  for (const int twin : {0, 1}) {
    FreeCameraShow show;
    show.drift_ppm = -1000;
    show.ports[twin].loss = 0.3;
    show.world.run_for(25s);
    show.ports[twin].is_plugged = false;
    show.world.run_for(20s);
    show.ports[twin].is_plugged = true;
    show.world.run_for(5s);
    EXPECT_EQ(show.numbered_two_ways(), 0);
    EXPECT_EQ(show.seen().repeats, 0);
  }
}

TEST(TwinGateways, AgreeAgainWhenTheCameraRestarts) {
  FreeCameraShow show(fault("kill", "v1/g1", 29, 100), 1, "", 1);
  ASSERT_EQ(show.lead(), 0);
  for (int restart = 0; restart < 10; ++restart) {
    show.restart_camera(restart * 103ms, restart % 2 == 0 ? show.ssrc : show.ssrc + 1);
    show.world.run_for(restart * 103ms + 800ms);
    show.judge_from_now();
    show.world.run_for(1500ms);
    EXPECT_EQ(show.seen().repeats, 0) << restart;
  }
  show.world.run_for(4s);
  EXPECT_EQ(show.seen().repeats, 0);
  EXPECT_EQ(show.numbered_two_ways(), 0);
}

TEST_P(TwinGatewaysLedByEither, FollowAPauseThatTheTimestampsLeaveOut) {
  FreeCameraShow show("", 1, "", GetParam());
  for (const Duration pause : {30ms, 90ms, 190ms, 250ms, 310ms, 500ms}) {
    show.pause = pause;
    show.world.run_for(4s);
    show.judge_from_now();
    show.world.run_for(1s);
    const int repeats = show.seen().repeats;
    if (show.lead() == 1 && pause == 30ms) {
      // A known bug: this leaves it under a period out, so its slip waits for the notice.
      EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats, 0), "Which is: 1\n");
    } else {
      EXPECT_EQ(repeats, 0) << to_ms(pause);
    }
    EXPECT_EQ(show.numbered_two_ways(), 0) << to_ms(pause);
  }
}

/// What airs once the camera's way to both twins has been 160 ms longer for a while.
FreeCameraShow::Seen seen_after_a_delay(Duration lasting, const std::string& events = "") {
  FreeCameraShow show(events, 1, "", 1);
  EXPECT_EQ(show.lead(), 0);
  for (CameraPort& port : show.ports) port.extra_delay += 160ms;
  show.world.run_for(lasting);
  for (CameraPort& port : show.ports) port.extra_delay -= 160ms;
  show.world.run_for(500ms);
  show.judge_from_now();
  show.world.run_for(8s);
  EXPECT_EQ(show.numbered_two_ways(), 0);
  return show.seen();
}

TEST(TwinGateways, ABriefDelayAtBothCostsNothingOnceItHasPassed) {
  for (const std::string& events :
       {std::string(), fault("isolate", "v1/g2", 0.45, 2), fault("kill", "v1/g1", 0.45, 2),
        fault("pause", "v1/g2", 0.45, 2.8), fault("kill", "v1/g1", 1, 3)}) {
    SCOPED_TRACE(events);
    const FreeCameraShow::Seen seen = seen_after_a_delay(500ms, events);
    EXPECT_EQ(seen.repeats, 0);
    EXPECT_EQ(seen.left_out, 0);
    EXPECT_LT(seen.furthest, 20ms);
  }
}

TEST(TwinGateways, ALongerDelayAtBothCostsNothingOnceItHasPassed) {
  for (const Duration lasting : {2s, 4s}) {
    const FreeCameraShow::Seen seen = seen_after_a_delay(lasting);
    EXPECT_LT(seen.furthest, 20ms);
    EXPECT_EQ(seen.repeats, 0);
  }
}

/// Until the slip, pictures have numbers that are further ahead than a router takes.
TEST(TwinGateways, ASmallJumpAheadFreezesNoCameraThatIsNearItsHub) {
  for (const std::uint32_t periods : {6, 8, 10}) {
    FreeCameraShow show("", 1, "network = { delay_ms = 1, loss = 0 }");
    show.timestamp += periods * show.ticks_a_picture;
    show.world.run_for(5s);
    EXPECT_LE(show.seen().repeats, periods) << periods;
    EXPECT_EQ(show.numbered_two_ways(), 0) << periods;
  }
}

TEST_P(TwinGatewaysLedByEither, TheOtherStandsByIfTheyGetDifferentStreams) {
  for (const bool has_stamps : {true, false}) {
    SCOPED_TRACE(has_stamps);
    FreeCameraShow show("", 1, "", GetParam());
    has_stamps ? show.ports[1 - show.lead()].ssrc_offset = 1 : show.ticks_a_picture = 90;
    // Frames are numbered by arrival at the first gateway, whichever led until then.
    const int other = has_stamps ? 1 - show.lead() : 1;
    show.kill(1 - other, 10s, 100s);
    show.world.run_for(5s);
    show.judge_from_now();
    const auto delivered = show.ports[other].numbers.size();
    show.world.run_for(4s);
    EXPECT_EQ(show.seen().repeats, 0);
    EXPECT_EQ(show.ports[other].numbers.size(), delivered);
    EXPECT_THAT(show.alarms(other), Contains("twins_disagree"));

    // A takeover by arrival also waits out the longest delay.
    show.world.run_for(1500ms + (has_stamps ? 0s : kMaxDelay));
    show.judge_from_now();
    show.world.run_for(2s);
    EXPECT_EQ(show.seen().repeats, 0);
    EXPECT_THAT(show.alarms(other), Contains("twin_down"));
  }
}

TEST_P(TwinGatewaysLedByEither, KnownBugATakeoverCostsNoFrameThoughTheyGetDifferentStreams) {
  const auto repeats_with = [](std::uint32_t ssrc_offset) {
    FreeCameraShow show("", 1, "", GetParam());
    show.kill(show.lead(), 6s, 100s);
    show.ports[1 - show.lead()].ssrc_offset = ssrc_offset;
    show.world.run_for(5s);
    show.judge_from_now();
    show.world.run_for(3s);
    return show.seen().repeats;
  };
  ASSERT_EQ(repeats_with(0), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats_with(1), 0), "repeats_with");
}

TEST(TwinGateways, OneThatHearsLateNeverMovesTheTiming) {
  for (const int twin : {0, 1}) {
    for (const Duration late : {15ms, 50ms, 150ms, 280ms, 700ms}) {
      SCOPED_TRACE(fmt::format("twin {}, {} ms", twin, to_ms(late)));
      FreeCameraShow show;
      show.drift_ppm = -300;
      show.ports[twin].extra_delay += late;
      show.world.run_for(8s);
      EXPECT_EQ(show.seen().repeats, 0);
      EXPECT_LT(show.seen().furthest, 20ms);

      // Nor when the camera starts afresh meanwhile, or when the lateness ends.
      show.restart_camera(600ms, 8);
      show.world.run_for(2200ms);
      show.judge_from_now();
      show.world.run_for(4s);
      show.ports[twin].extra_delay -= late;
      show.world.run_for(5s);
      EXPECT_EQ(show.seen().repeats, 0);
      EXPECT_LT(show.seen().furthest, 20ms);
      EXPECT_EQ(show.numbered_two_ways(), 0);
    }
  }
}

/// Whichever gateway leads, the other has another encoder's stream and stands by.
TEST(TwinGateways, TheLeadPassesWhenItsFramesStopArrivingWhole) {
  const auto sick = [](const std::string& keys) {
    return fmt::format(R"({{ at_s = 2, for_s = 100, node = "v1/g1", {} }})", keys);
  };
  for (const auto& [event, loss] : std::vector<std::pair<std::string, double>>{
           {"", 0.1},
           {"", 0.7},
           {sick(R"(do = "loss", loss = 0.6, one_way = true)"), 0},
           {sick(R"(do = "loss", loss = 0.9, inbound = true)"), 0},
           {sick(R"(do = "delay", extra_ms = 300, one_way = true)"), 0},
           {sick(R"(do = "jitter", extra_ms = 400)"), 0}}) {
    SCOPED_TRACE(fmt::format("{} {}", event, loss));
    FreeCameraShow show(event, 1, "", 1);
    ASSERT_EQ(show.lead(), 0);
    show.ports[1].ssrc_offset = 1;
    show.world.run_for(2s);
    show.ports[0].loss = loss;
    show.world.run_for(3s);
    show.judge_from_now();
    const auto delivered = show.ports[0].numbers.size();
    show.world.run_for(10s);
    EXPECT_EQ(show.seen().repeats, 0);
    EXPECT_EQ(show.ports[0].numbers.size(), delivered);
  }
}

Outcome play_free_cameras(int gateways, const std::string& fault) {
  spdlog::set_level(spdlog::level::off);
  return play(drill::parse_drill(fmt::format(R"(
      duration_s = 9
      video = {{ mbps = 1, sound_channels = 2 }}
      venue = [{{ name = "v1", cameras = 3, free_cameras = 3, gateways = {} }}]
      hub = [{{ name = "a" }}]
      production = [{{ name = "home", outputs = 2, delay_ms = 300 }}]
      operators = {{ count = 2, per_minute = 120 }}
      event = [{{ at_s = 0.5, for_s = 6, inbound = true, {} }}])",
                                             gateways, fault)));
}

TEST(FreeCameras, RideOutATwinThatHearsLateOrLosesPackets) {
  for (const std::string node : {"v1/g1", "v1/g2"}) {
    for (const std::string fault :
         {R"("delay", extra_ms = 50)", R"("jitter", extra_ms = 200)", R"("loss", loss = 0.4)"}) {
      const Outcome outcome = play_free_cameras(2, fmt::format(R"(node = "{}", do = {})", node, fault));
      EXPECT_TRUE(outcome.passed()) << node << fault << outcome.to_string();
    }
  }
}

/// A lone gateway cannot tell a longer way from a later capture. This shows that the judge would see it.
TEST(FreeCameras, AirOffTheirInstantIfTheirOnlyGatewayHearsLate) {
  const Outcome outcome = play_free_cameras(1, R"(node = "v1", do = "delay", extra_ms = 50)");
  EXPECT_THAT(outcome.to_string(), testing::HasSubstr("ms from that instant"));
}

TEST(FreeCameras, APictureThatComesAheadOfItsTurnShutsNoOtherOut) {
  FreeCameraShow show;
  const FrameNumber present = show.drill.rate.frame_at(show.world.now());
  for (const CameraPort& port : show.ports)
    dynamic_cast<Venue&>(*port.machine.node()).deliver(kCamera, present + 7, Buffer(1000));
  show.world.run_for(1s);
  const auto& rows = show.record.streams.at({id_of("home/out1"), id_of("a/receiver")}).rows;
  EXPECT_EQ(std::ranges::count_if(rows,
                                  [&](const drill::Row& row) {
                                    return row.picture && row.frame > present && row.frame < present + 7;
                                  }),
            6);
}

TEST(TwinGateways, TheFirstSendsALoneCueThoughItsTwinStillReportsTheLast) {
  const Rate rate;
  TwinStreams streams(rate);
  streams.set_place(true, true);
  const auto stream = streams.open(kCamera, Essence::kData);
  const ShowTime now = rate.capture(rtp::kToday);
  streams.hear({.routers_said = now, .twin_said = now - 200ms},
               {{kCamera, {.ssrc = 7, .term = {rtp::kToday - 25}}}});
  EXPECT_EQ(stream->place({now, 7, 1800, rtp::kToday, now}).placed(), rtp::kToday);
  EXPECT_TRUE(stream->admit(now, 7, rtp::kToday, {}));
}

/// Which of five cues a second gateway sends, after the first reported one with SSRC 7 and then lost its
/// feed.
std::vector<bool> cues_sent_alone(std::uint32_t ssrc_before, std::uint32_t ssrc_after) {
  const Rate rate;
  TwinStream stream(rate, Essence::kData);
  const TwinReport firsts{.ssrc = 7, .term = {rtp::kToday}, .leads = true};
  std::vector<bool> sent;
  for (int cue = 0; cue <= 5; ++cue) {
    const FrameNumber frame = rtp::kToday + 40 * cue;
    const ShowTime now = rate.capture(frame);
    stream.hear({.is_alone = false, .is_first = false, .routers_said = now, .twin_said = now}, nullptr);
    const bool sends = stream.admit(now, cue == 0 ? ssrc_before : ssrc_after, frame, {});
    if (cue > 0) sent.push_back(sends);
    if (cue == 0)
      stream.hear({.is_alone = false, .is_first = false, .routers_said = now, .twin_said = now}, &firsts);
  }
  return sent;
}

TEST(TwinGateways, TheSecondSendsEveryCueOfAnInserterThatRestartsWhileTheFirstHasNoFeed) {
  EXPECT_THAT(cues_sent_alone(7, 8), testing::Each(true));
}

TEST(TwinGateways, TheSecondTakesOverRareCuesFromAnInserterOfItsOwn) {
  EXPECT_THAT(cues_sent_alone(8, 8), testing::ElementsAre(false, false, true, true, true));
}

/// An inserter that is not on its picture's clock. The twins' own numbers for each cue are a frame apart.
struct RareCues {
  /// The numbers under which the next is sent, by the twins that hear it.
  std::set<FrameNumber> send(Duration pause, std::array<bool, 2> hears) {
    for (const FrameNumber next = frame + rate.frames_in(pause); frame < next; frame += 10)
      tell(rate.capture(frame) + 100ms);
    std::map<int, Sighting> waiting;
    for (const int twin : {0, 1}) {
      const ShowTime now = rate.capture(frame) + (twin == 0 ? 8ms : 12ms);
      if (!hears.at(twin)) continue;
      waiting[twin] = {.arrival = now,
                       .ssrc = 7,
                       .timestamp = static_cast<std::uint32_t>(frame * 1800),
                       .frame = frame + (is_free ? twin : 0),
                       .captured = is_free ? now : rate.capture(frame),
                       .is_free = is_free,
                       .came = now};
    }
    // A cue that has no table waits for a question to one twin, and for its answer.
    std::set<FrameNumber> sent;
    for (const Duration after : {20ms, 40ms, 60ms}) {
      for (auto& [twin, sighting] : std::exchange(waiting, {})) {
        TwinStream& stream = *twins.at(twin)->stream;
        const auto number = stream.place(sighting).placed();
        if (number && stream.admit(sighting.arrival, 7, *number, {})) sent.insert(*number);
        sighting.waits_since = sighting.arrival;
        if (!number) waiting[twin] = sighting;
      }
      if (!waiting.empty()) tell(rate.capture(frame) + after);
    }
    return sent;
  }
  void tell(ShowTime now) {
    const std::array reports{twins[0]->streams.reports(now), twins[1]->streams.reports(now)};
    for (const int twin : {0, 1})
      twins.at(twin)->streams.hear({.routers_said = now, .twin_said = now}, reports.at(1 - twin));
  }

  struct Gateway {
    explicit Gateway(bool is_first) { streams.set_place(true, is_first); }
    TwinStreams streams{Rate{}};
    std::shared_ptr<TwinStream> stream = streams.open(kCamera, Essence::kData);
  };
  static std::unique_ptr<Gateway> start(int twin) { return std::make_unique<Gateway>(twin == 0); }

  bool is_free = true;
  Rate rate;
  FrameNumber frame = rtp::kToday;
  std::array<std::unique_ptr<Gateway>, 2> twins{start(0), start(1)};
};

TEST(TwinGateways, EachRareCueAirsOnceWhicheverMissesItOrRestarts) {
  for (const Duration pause : {1s, 20s}) {
    RareCues cues;
    int count = 0;
    for (const char step : std::string_view("bbb2bbb22222bbb1bbRb222Rb22rbbb")) {
      if (step == 'R' || step == 'r')
        cues.twins.at(step == 'R' ? 0 : 1) = RareCues::start(step == 'R' ? 0 : 1);
      EXPECT_EQ(cues.send(pause, {step != '2', step != '1'}).size(), 1U) << "cue " << count++;
    }
  }
}

TEST(TwinGateways, ACueThatTellsItsOwnTimeAirsFromEitherHoweverRare) {
  RareCues cues{.is_free = false};
  for (const auto hears : {std::array{true, true}, {false, true}, {true, true}, {true, false}}) {
    const auto sent = cues.send(100s, hears);
    EXPECT_THAT(sent, testing::ElementsAre(cues.frame));
  }
}

TEST(TwinGateways, AFreeCueAfterMinutesOfSilenceAirsThoughTheFirstMissesIt) {
  RareCues cues;
  ASSERT_EQ(cues.send(1s, {true, true}).size(), 1U);
  EXPECT_EQ(cues.send(100s, {false, true}).size(), 1U);
}

TEST(TwinGateways, OneThatGainsItsTwinOnAirLosesNoPicture) {
  const Rate rate;
  TwinStreams streams(rate);
  streams.set_place(false, true);
  const auto stream = streams.open(kCamera, Essence::kPicture);
  for (int count = 0; count < 300; ++count) {
    const FrameNumber frame = rtp::kToday + count;
    const ShowTime now = rate.capture(frame);
    if (count == 50) streams.set_place(true, true);
    if (count >= 150) streams.hear({.routers_said = now, .is_gone = count < 200}, {});
    ASSERT_EQ(stream->place({now, 7, 1800U * count, frame, now}).placed(), frame) << count;
    ASSERT_TRUE(stream->admit(now, 7, frame, {})) << count;
  }
}

}  // namespace
}  // namespace framelock::sim
