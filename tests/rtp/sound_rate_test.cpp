// However its packets are delayed, a sound of the right rate must not pass for one of another.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <set>

#include "rtp/sounds.h"

namespace framelock::rtp {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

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
  /// Half of them catch up at twice the pace, as 96 kHz would.
  Way backlogs() {
    return [backlog = between(300, 480), pace = std::min(between(0.2, 0.8), 0.5)](double ms) {
      return std::max(0.0, backlog - pace * std::fmod(ms, 5000));
    };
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
  FrameNumber missing = 0;
  Duration latest{};  ///< From a frame's capture to its delivery.
};

/// The packets keep their order. With `is_lost`, the way is a second leg's, beside a first that loses some.
Outcome play(Timing timing, int packet_ms, const Way& way, const std::function<bool()>& is_lost = {}) {
  constexpr int kQuietMs = 2000;
  Microphone microphone{.format = kMono, .packet_samples = std::int64_t{48} * packet_ms};
  SoundGateway gateway(kMono, timing);
  if (is_lost) gateway.input.change("v1/mix", {.format = kMono, .timing = timing, .second_leg = SecondLeg{}});
  std::multimap<ShowTime, std::pair<std::size_t, Buffer>> arrivals;
  ShowTime last;
  for (int ms = -kQuietMs; ms < 10'000; ms += packet_ms) {
    const Datagram datagram = microphone.next();
    last = std::max(last, datagram.sent + from_ms(ms < 0 ? 0 : way(ms)));
    if (is_lost && (ms < 0 || !is_lost())) arrivals.insert({datagram.sent, {0, datagram.bytes}});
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
  EXPECT_GE(gateway.frames.size(), 400U);
  outcome.missing = gateway.missing();
  return outcome;
}

/// `--gtest_random_seed` gives other patterns.
void for_each_seed(unsigned count, const std::function<void(Ways&, int packet_ms)>& check) {
  const auto first = static_cast<unsigned>(GTEST_FLAG_GET(random_seed)) * count;
  for (unsigned seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(seed);
    Ways ways(seed);
    check(ways, seed % 2 == 0 ? 1 : 4);
  }
}

TEST(SoundRate, NoDelaysSilenceALockedSound) {
  for_each_seed(10, [](Ways& ways, int packet_ms) {
    const Way slow_queue = [](double ms) { return std::fmod(ms * 0.012, 50); };
    for (const Way& way : {ways.steps(), ways.stalls(), ways.wander(), ways.queues(), slow_queue}) {
      const Outcome outcome = play(Timing::kSt2110, packet_ms, way);
      EXPECT_THAT(outcome.rate_alarms, IsEmpty());
      EXPECT_EQ(outcome.missing, 0);
      EXPECT_LT(outcome.latest, 80ms);
    }
  });
}

TEST(SoundRate, LossOnTheEarlyLegCostsALockedSoundNothing) {
  for_each_seed(20, [](Ways& ways, int packet_ms) {
    const Outcome outcome = play(
        Timing::kSt2110, packet_ms, [skew = ways.between(20, 45)](double) { return skew; },
        [&ways, loss = ways.between(0.05, 0.45)] { return ways.between(0, 1) < loss; });
    EXPECT_THAT(outcome.rate_alarms, IsEmpty());
    EXPECT_EQ(outcome.missing, 0);
    EXPECT_LT(outcome.latest, 80ms);
  });
}

TEST(SoundRate, StepsStallsAndBacklogsAreNoChangeOfAFreeSoundsRate) {
  for_each_seed(6, [](Ways& ways, int packet_ms) {
    const Way one_step = [at = ways.between(0, 300)](double ms) { return ms < at ? 0 : 17.5; };
    for (const Way& way : {one_step, ways.steps(), ways.stalls(), ways.backlogs()})
      EXPECT_THAT(play(Timing::kArrival, packet_ms, way).rate_alarms, IsEmpty());
  });
}

/// For a third of a second its packets come just as those of 44.1 kHz would.
double like_a_lower_rate(double ms) { return std::fmod(ms, 340) * (48'000.0 / 44'100 - 1); }

TEST(SoundRate, AFreeSoundThatPassedForAnotherRateIsBackWithItsFirstQuickPacket) {
  const Outcome outcome = play(Timing::kArrival, 1, like_a_lower_rate);
  EXPECT_EQ(outcome.missing, 0);
  EXPECT_LT(outcome.latest, 200ms);
}

TEST(SoundRate, KnownBugAQueueThatGrowsAtThePaceOfALowerRateRaisesNoAlarm) {
  const Outcome outcome = play(Timing::kArrival, 1, like_a_lower_rate);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(outcome.rate_alarms, IsEmpty()), "sends 44100 samples");
}

TEST(SoundRate, ALockedSoundThatCountsOnAtAnotherRateIsSilenced) {
  for (const int rate : {32'000, 44'100, 96'000}) {
    SCOPED_TRACE(rate);
    SoundGateway gateway(kMono, Timing::kSt2110);
    Microphone microphone{.format = kMono};
    gateway.listen(microphone, 3s);
    const auto count = static_cast<double>(microphone.sample);
    const Duration lag = from_seconds(count / microphone.rate - count / rate);
    microphone.rate = rate;
    for (const Duration until : {4100ms, 8000ms}) {
      gateway.frames.clear();
      while (gateway.timebase.show(gateway.now) < kKickOff + until) {
        const Datagram datagram = microphone.next();
        gateway.receive(datagram.sent + lag, datagram.bytes);
      }
      EXPECT_THAT(gateway.alarms(), Contains(HasSubstr(fmt::format("sends {} samples", rate))));
    }
    EXPECT_THAT(gateway.frames, IsEmpty());
  }
}

}  // namespace
}  // namespace framelock::rtp
