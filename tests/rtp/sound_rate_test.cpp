// However its packets are delayed, a sound of the right rate must air, and one of another must not.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <set>
#include <stdexcept>

#include "rtp/sounds.h"

namespace framelock::rtp {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::StartsWith;

/// A packet's delay, by how long the fault has lasted. Both are in ms. It is asked once for each packet.
using Way = std::function<double(double)>;

class Ways {
 public:
  explicit Ways(unsigned seed) : random_(seed) {}

  Way steps() {
    return [this, every = between(100, 1000), delay = 0.0, next = 0.0](double ms) mutable {
      if (ms < next) return delay;
      next = ms + between(0, 2 * every);
      return delay = between(0, 50);
    };
  }
  Way stalls() {
    return
        [this, chance = between(0.001, 0.01)](double) { return between(0, 1) < chance ? between(0, 45) : 0; };
  }
  Way wander() {
    return [this, stride = between(0.5, 2), delay = 0.0](double) mutable {
      return delay = std::clamp(delay + between(-stride, stride), 0.0, 50.0);
    };
  }
  /// A queue that fills and empties. Many grow at about the pace of 44.1 kHz.
  Way queues() {
    return
        [most = between(30, 50), pace = between(0.07, 0.1)](double ms) { return std::fmod(ms * pace, most); };
  }
  double between(double least, double most) { return std::uniform_real_distribution(least, most)(random_); }

 private:
  std::mt19937 random_;
};

struct Outcome {
  std::set<std::string> rate_alarms;
  FrameNumber missing = 0;  ///< From the first frame to the end of the fault.
  Duration latest{};        ///< From a frame's capture to its delivery.
};

/// The packets keep their order. With `is_lost`, the way is a second leg's, beside a first that loses some.
/// The sound goes on for the `room` that the delay has, since what is held may wait for that long.
Outcome play(Timing timing, int packet_ms, const Way& way, const std::function<bool(int ms)>& is_lost = {},
             Duration room = {}) {
  constexpr int kQuietMs = 2000;
  constexpr int kFaultMs = 10'000;
  Microphone microphone{.format = kMono, .packet_samples = std::int64_t{48} * packet_ms};
  SoundGateway gateway(kMono, timing);
  gateway.input.set_room(room);
  if (is_lost) gateway.input.change("v1/mix", {.format = kMono, .timing = timing, .second_leg = SecondLeg{}});
  std::multimap<ShowTime, std::pair<std::size_t, Buffer>> arrivals;
  ShowTime last;
  for (int ms = -kQuietMs; ms < kFaultMs + 200 + room / 1ms; ms += packet_ms) {
    const Datagram datagram = microphone.next();
    last = std::max(last, datagram.sent + from_ms(ms < 0 ? 0 : way(ms)));
    if (is_lost && (ms < 0 || !is_lost(ms))) arrivals.insert({datagram.sent, {0, datagram.bytes}});
    arrivals.insert({last, {is_lost ? 1 : 0, datagram.bytes}});
  }
  Outcome outcome;
  gateway.sink = [&](const Picture& sound) {
    gateway.frames[sound.frame];
    outcome.latest =
        std::max(outcome.latest, gateway.timebase.show(gateway.now) - gateway.rate.capture(sound.frame));
  };
  for (std::size_t count = 0; const auto& [arrival, packet] : arrivals) {
    gateway.now = gateway.timebase.mono(arrival);
    gateway.input.receive(gateway.now, gateway.timebase, kEncoder, packet.second, packet.first);
    gateway.input.poll(gateway.now);
    if (++count % 100 != 0) continue;
    for (const std::string& alarm : gateway.alarms()) {
      if (alarm.starts_with("rtp_rate")) outcome.rate_alarms.insert(alarm);
    }
  }
  if (gateway.frames.empty() || gateway.instant(gateway.frames.begin()->first, 0) * 1000 >= kQuietMs)
    throw std::runtime_error("nothing aired before the fault");
  for (FrameNumber frame = gateway.frames.begin()->first;
       gateway.instant(frame, 0) * 1000 < kQuietMs + kFaultMs; ++frame)
    outcome.missing += gateway.frames.contains(frame) ? 0 : 1;
  return outcome;
}

Way steady(double delay) {
  return [delay](double) { return delay; };
}

TEST(SoundRate, LossOnTheEarlyLegCostsALockedSoundNothing) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto between = [&](double least, double most) {
      return std::uniform_real_distribution(least, most)(random);
    };
    const Way way = steady(between(20, 45));
    const Outcome outcome = play(Timing::kSt2110, seed % 2 == 0 ? 1 : 4, way,
                                 [&, loss = between(0.05, 0.45)](int) { return between(0, 1) < loss; });
    EXPECT_THAT(outcome.rate_alarms, IsEmpty());
    EXPECT_EQ(outcome.missing, 0);
    EXPECT_LT(outcome.latest, 80ms);
  }
}

/// The worst of ten patterns of one kind.
Outcome worst_of(Timing timing, Way (Ways::*kind)()) {
  Outcome worst;
  for (unsigned seed = 0; seed < 10; ++seed) {
    Ways ways(seed);
    Outcome outcome = play(timing, seed % 2 == 0 ? 1 : 4, (ways.*kind)());
    worst.rate_alarms.merge(outcome.rate_alarms);
    worst.missing = std::max(worst.missing, outcome.missing);
    worst.latest = std::max(worst.latest, outcome.latest);
  }
  return worst;
}

TEST(SoundRate, StallsAreNoChangeOfRateAndCostALockedSoundNothing) {
  const Outcome locked = worst_of(Timing::kSt2110, &Ways::stalls);
  EXPECT_THAT(locked.rate_alarms, IsEmpty());
  EXPECT_EQ(locked.missing, 0);
  EXPECT_LT(locked.latest, 80ms);
  EXPECT_THAT(worst_of(Timing::kArrival, &Ways::stalls).rate_alarms, IsEmpty());
}

TEST(SoundRate, AQueueOrAWayThatStepsOrWandersHoldsUpNoLockedSound) {
  for (const auto kind : {&Ways::steps, &Ways::wander, &Ways::queues}) {
    const Outcome outcome = worst_of(Timing::kSt2110, kind);
    EXPECT_LT(outcome.latest, 80ms);
    EXPECT_EQ(outcome.missing, 0);
    EXPECT_THAT(outcome.rate_alarms, IsEmpty());
  }
}

/// For a third of a second its packets come just as those of 44.1 kHz would.
double like_a_lower_rate(double ms) { return std::fmod(ms, 340) * (48'000.0 / 44'100 - 1); }

TEST(SoundRate, AQueueThatGrowsAtThePaceOfALowerRateCostsNoFrame) {
  const Outcome outcome = play(Timing::kArrival, 1, like_a_lower_rate);
  EXPECT_LT(outcome.latest, 200ms);
  EXPECT_EQ(outcome.missing, 0);
}

TEST(SoundRate, ALongQueueAtThePaceOfALowerRateCostsAFreeSoundNoFrame) {
  const Outcome outcome = play(
      Timing::kArrival, 1, [](double ms) { return 2 * like_a_lower_rate(ms / 2); }, {}, 500ms);
  EXPECT_EQ(outcome.missing, 0);
  EXPECT_THAT(outcome.rate_alarms, IsEmpty());
}

/// The delay has no room, and the sound ends during a doubt.
TEST(SoundRate, KnownBugALongQueueAtThePaceOfALowerRateCostsAFreeSoundNoFrame) {
  const Outcome outcome = play(Timing::kArrival, 1, [](double ms) { return 2 * like_a_lower_rate(ms / 2); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome.missing, 0), "missing");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(outcome.rate_alarms, IsEmpty()), "rate_alarms");
}

TEST(SoundRate, AQueueAtThatPaceWhichGrowsPastSixtyMillisecondsCostsNoFrame) {
  for (const Timing timing : {Timing::kSt2110, Timing::kArrival}) {
    const Outcome outcome =
        play(timing, 1, [](double ms) { return ms < 5000 ? 5 * like_a_lower_rate(ms / 5) : 0; });
    EXPECT_EQ(outcome.missing, 0);
  }
}

TEST(SoundRate, APacketThatIsLostDuringADoubtCostsOnlyItsOwnFrame) {
  SoundGateway gateway(kMono, Timing::kArrival);
  Microphone microphone{.format = kMono};
  gateway.listen(microphone, 3s);
  for (int ms = 0; ms < 3000; ++ms) {
    const Datagram datagram = microphone.next();
    if (ms != 510)
      gateway.receive(datagram.sent + from_ms(ms < 1360 ? 4 * like_a_lower_rate(ms / 4.0) : 0),
                      datagram.bytes);
  }
  EXPECT_EQ(gateway.missing(), 1);
}

TEST(SoundRate, AQueueRaisesNoAlarmOverALockedSound) {
  const Outcome outcome = play(Timing::kSt2110, 1, like_a_lower_rate);
  EXPECT_THAT(outcome.rate_alarms, IsEmpty());
}

TEST(SoundRate, ASlowlyGrowingQueueCostsALockedSoundNoFrame) {
  const Outcome outcome = play(Timing::kSt2110, 1, [](double ms) { return std::min(0.012 * ms, 50.0); });
  EXPECT_LT(outcome.latest, 80ms);
  EXPECT_EQ(outcome.missing, 0);
}

TEST(SoundRate, ABacklogThatComesAtTwiceThePaceIsNoChangeOfRate) {
  const Outcome outcome =
      play(Timing::kArrival, 1, [](double ms) { return std::max(0.0, 400 - std::fmod(ms, 5000) / 2); });
  EXPECT_THAT(outcome.rate_alarms, IsEmpty());
}

/// Held up for half a second, after which it comes at twice its pace.
double like_twice_the_rate(double ms) { return std::max(0.0, 500 - std::fmod(ms, 5000) / 2); }

TEST(SoundRate, ABacklogThatComesAtTwiceThePaceCostsALockedSoundNoFrame) {
  const Outcome outcome = play(Timing::kSt2110, 1, like_twice_the_rate);
  EXPECT_THAT(outcome.rate_alarms, IsEmpty());
  EXPECT_EQ(outcome.missing, 0);
}

TEST(SoundRate, ABacklogThatComesAtTwiceThePaceCostsAFreeSoundNoFrame) {
  const Outcome outcome = play(Timing::kArrival, 1, like_twice_the_rate);
  EXPECT_EQ(outcome.missing, 0);
  EXPECT_LT(outcome.latest, 800ms);
  EXPECT_THAT(outcome.rate_alarms, IsEmpty());
}

TEST(SoundRate, OneStepInTheWayIsNoChangeOfRate) {
  std::set<std::string> alarms;
  for (int at = 0; at < 100 && alarms.empty(); at += 10)
    alarms.merge(play(Timing::kArrival, 4, [at](double ms) { return ms < at ? 0 : 17.5; }).rate_alarms);
  EXPECT_THAT(alarms, IsEmpty());
}

TEST(TwoLeggedSound, AFreeOneAirsWhileItsEarlyLegComesAndGoes) {
  const auto is_out = [](int ms) { return ms % 500 < 100; };
  ASSERT_EQ(play(Timing::kSt2110, 4, steady(30), is_out).missing, 0);
  const Outcome outcome = play(Timing::kArrival, 4, steady(30), is_out);
  EXPECT_EQ(outcome.missing, 0);
}

TEST(TwoLeggedSound, AFreeOneLosesNoFrameWhenItsEarlyLegFails) {
  const auto is_out = [](int ms) { return ms > 1000 && ms < 6000; };
  ASSERT_EQ(play(Timing::kArrival, 4, steady(15), is_out).missing, 0);
  const Outcome outcome = play(Timing::kArrival, 4, steady(35), is_out);
  EXPECT_EQ(outcome.missing, 0);
}

/// A frame's samples at a time, at 12 frames a second, and each burst up to 15 ms late. GStreamer and ffmpeg
/// send so.
void send_uneven_bursts(SoundGateway& gateway, double rate, unsigned seed, Duration length) {
  Microphone microphone{.format = kMono, .rate = rate, .packet_samples = 400, .burst = 4000};
  Ways ways(seed);
  while (gateway.timebase.show(gateway.now) < kKickOff + length) {
    const Duration late = from_ms(ways.between(0, 15));
    for (int packet = 0; packet < microphone.burst / microphone.packet_samples; ++packet) {
      const Datagram datagram = microphone.next();
      gateway.receive(datagram.sent + late, datagram.bytes);
    }
  }
}

const Rate kSlowRate = Rate::parse("12").value();
constexpr unsigned kUnevenSeeds = 100;

TEST(UnevenBursts, AFreeSoundStartsOnceItsRateOutweighsThem) {
  double latest_s = 0;
  for (unsigned seed = 0; seed < kUnevenSeeds; ++seed) {
    SoundGateway gateway(kMono, Timing::kArrival, kSlowRate);
    send_uneven_bursts(gateway, kSampleRate, seed, 5s);
    ASSERT_FALSE(gateway.frames.empty()) << seed;
    latest_s = std::max(latest_s, gateway.instant(gateway.frames.begin()->first, 0));
  }
  RecordProperty("latest_ms", static_cast<int>(latest_s * 1000));
  // 15 ms is 1% of 1.5 s, and the first quarter of a second only gives the starting point.
  EXPECT_LT(latest_s, 1.75);
}

TEST(UnevenBursts, ALockedSoundGoesOnAsItBegan) {
  int broken = 0;
  for (unsigned seed = 0; seed < kUnevenSeeds; ++seed) {
    SoundGateway gateway(kMono, Timing::kSt2110, kSlowRate);
    send_uneven_bursts(gateway, kSampleRate, seed, 5s);
    ASSERT_FALSE(gateway.frames.empty()) << seed;
    broken += gateway.missing() > 0 ? 1 : 0;
  }
  EXPECT_EQ(broken, 0);
}

TEST(UnevenBursts, HideNoOtherRate) {
  for (const int rate : {32'000, 44'100, 96'000}) {
    for (unsigned seed = 0; seed < kUnevenSeeds; ++seed) {
      SoundGateway gateway(kMono, Timing::kArrival, kSlowRate);
      send_uneven_bursts(gateway, rate, seed, 5s);
      EXPECT_EQ(gateway.frames.size(), 0) << rate << ", seed " << seed;
    }
  }
}

struct Change {
  int rate = 0;
  Duration pause{};  ///< The timestamps leave it out.
  Way way = steady(0);
};

/// How much is in time for a delay of 200 ms, in the 6 s after a change. It must end under `rtp_rate`.
Duration aired_after(Timing timing, const Change& change) {
  SoundGateway gateway(kMono, timing);
  Microphone microphone{.format = kMono};
  gateway.listen(microphone, 3s);
  const auto count = static_cast<double>(microphone.sample);
  const Duration lag = from_seconds(count / microphone.rate - count / change.rate) + change.pause;
  microphone.rate = change.rate;
  Duration aired{};
  gateway.sink = [&](const Picture& sound) {
    if (gateway.timebase.show(gateway.now) - gateway.rate.capture(sound.frame) < 200ms) aired += 20ms;
  };
  while (gateway.timebase.show(gateway.now) < kKickOff + 9s) {
    const Datagram datagram = microphone.next();
    const ShowTime sent = datagram.sent + lag;
    gateway.receive(sent + from_ms(change.way(to_seconds(sent - kKickOff - 3s) * 1000)), datagram.bytes);
  }
  EXPECT_THAT(gateway.alarms(), Contains(StartsWith("rtp_rate")));
  return aired;
}

TEST(SoundRate, ALockedSoundThatCountsOnAtAnotherRateIsSilenced) {
  for (const int rate : {32'000, 44'100, 96'000}) EXPECT_LT(aired_after(Timing::kSt2110, {rate}), 1s) << rate;
  EXPECT_LT(aired_after(Timing::kSt2110, {47'000}), 3500ms);
}

TEST(SoundRate, AHigherRateAfterAPauseIsNoBacklog) {
  for (const int rate : {88'200, 96'000}) {
    for (const Duration pause : {400ms, 500ms, 600ms})
      EXPECT_LE(aired_after(Timing::kArrival, {rate, pause}), 360ms) << rate;
  }
}

TEST(SoundRate, ALowerRateStaysSilentThoughAPacketComesSooner) {
  const Way way = [](double ms) { return std::fmod(ms, 1000) < 500 ? 3 : 0; };
  EXPECT_LE(aired_after(Timing::kArrival, {.rate = 44'100, .way = way}), 360ms);
}

TEST(SoundRate, KnownBugAChangeUnderJitterIsSilencedInTime) {
  const Way way = [](double ms) { return std::abs(std::fmod(ms, 600) - 300) / 30; };
  const Duration aired = aired_after(Timing::kArrival, {.rate = 44'100, .way = way});
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(aired, 360ms), "aired");
}

}  // namespace
}  // namespace framelock::rtp
