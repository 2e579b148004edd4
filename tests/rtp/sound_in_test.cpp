#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <set>

#include "media/essence.h"
#include "rtp/in/resampler.h"
#include "rtp/sounds.h"
#include "venue/twins/twin_streams.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Rate kNtsc{60'000, 1001};

void expect_exact(const SoundGateway& gateway, const SoundFormat& format, std::int64_t lead = 0) {
  for (const auto& [frame, samples] : gateway.frames) {
    ASSERT_TRUE(samples == noise_samples(format, first_sample(gateway.rate, frame) + lead,
                                         samples_in(gateway.rate, frame)))
        << frame;
  }
}

double tone(double seconds) { return 0.9 * std::sin(2 * std::numbers::pi * 997 * seconds); }

/// The most that any sample is off the curve of the two before it. That is
/// next to nothing for an unbroken `tone`, whatever its phase.
double worst_click(const SoundGateway& gateway) {
  const double turn = 2 * std::cos(2 * std::numbers::pi * 997 / kSampleRate);
  std::vector<double> levels;
  for (auto frame = gateway.frames.begin(); frame != gateway.frames.end(); ++frame) {
    for (std::size_t sample = 0; sample < samples_in(gateway.rate, frame->first); ++sample)
      levels.push_back(level_at(frame->second, kStereo, sample));
  }
  double worst = 0;
  for (std::size_t at = 2; at < levels.size(); ++at)
    worst = std::max(worst, std::abs(levels[at] - turn * levels[at - 1] + levels[at - 2]));
  return worst;
}

TEST(LockedSound, PassesBitForBitAtEveryLevelAndRate) {
  const std::vector<std::pair<std::string, int>> streams{
      {"L24/48000/2", 48}, {"L24/48000/8", 48},   {"L16/48000/1", 192}, {"L16/48000/8", 6},
      {"L24/48000/64", 6}, {"AM824/48000/2", 48}, {"AM824/48000/60", 6}};
  for (const Rate rate : {Rate{}, kNtsc}) {
    for (const auto& [text, packet_samples] : streams) {
      SCOPED_TRACE(text + " at " + rate.to_string());
      const SoundFormat format = SoundFormat::parse(text);
      Microphone microphone{.format = format, .packet_samples = packet_samples};
      SoundGateway gateway(format, Timing::kSt2110, rate);
      gateway.listen(microphone, 4s);
      EXPECT_GE(std::ssize(gateway.frames), rate.frames_in(4s) - 3);
      EXPECT_EQ(gateway.missing(), 0);
      expect_exact(gateway, format);
      EXPECT_THAT(gateway.alarms(), IsEmpty());
    }
  }
}

TEST(FreeSound, ANewSsrcCostsOneFrameAtMost) {
  for (Duration at = 3s; at < 3020ms; at += 1ms) {
    Microphone microphone{.first = 12'345};
    SoundGateway gateway(kStereo, Timing::kArrival);
    gateway.listen(microphone, at);
    ++microphone.packer.ssrc;
    gateway.listen(microphone, 5s);
    EXPECT_LE(gateway.missing(), 1) << at / 1ms;
    EXPECT_GT(gateway.instant(gateway.frames.rbegin()->first, 0), 4.9);
  }
}

TEST(FreeSound, ANewSsrcWithNewTimestampsMustShowItsRate) {
  Microphone microphone{.first = 12'345};
  SoundGateway gateway(kStereo, Timing::kArrival);
  gateway.listen(microphone, 3s);
  gateway.frames.clear();
  Microphone restarted{.rate = 44'100, .first = 1'000'000, .sample = 133'000};
  restarted.packer.ssrc = microphone.packer.ssrc + 1;
  gateway.listen(restarted, 6s);
  EXPECT_THAT(gateway.frames, IsEmpty());
}

TEST(LockedSound, AFrameIsDeliveredWithItsLastPacket) {
  Microphone microphone;
  SoundGateway gateway(kStereo, Timing::kSt2110);
  Duration longest{};
  gateway.sink = [&](const Picture& sound) {
    longest = std::max(longest, gateway.timebase.show(gateway.now) - gateway.rate.capture(sound.frame + 1));
  };
  gateway.listen(microphone, 1s);
  EXPECT_GT(longest, 0s);
  EXPECT_LE(longest, 1001us);
}

TEST(LockedSound, AnOffsetMovesItByWholeSamples) {
  for (const Duration offset : {Duration(12'500us), Duration(-37s)}) {
    const std::int64_t lead = offset / 125us * 6;
    Microphone microphone;
    microphone.first += lead;
    SoundGateway gateway(kStereo, Timing::kSt2110, {}, offset);
    gateway.listen(microphone, 1s);
    EXPECT_GE(gateway.frames.size(), 48U);
    expect_exact(gateway, kStereo, lead);
  }
}

TEST(LockedSound, AStatedMediaClockOffsetIsTakenOffItsTimestamps) {
  constexpr std::uint32_t kOffset = 3'963'214'424;
  Microphone microphone;
  microphone.first += kOffset;
  SoundGateway gateway(kStereo, Timing::kSt2110);
  gateway.listen(microphone, 1s);
  EXPECT_THAT(gateway.frames, IsEmpty());
  EXPECT_THAT(gateway.alarms(), ElementsAre(HasSubstr("`media_clock_offset`")));

  gateway.input.change("v1/mix", {.format = kStereo, .media_clock_offset = kOffset});
  gateway.listen(microphone, 4s);
  EXPECT_GE(gateway.frames.size(), 148U);
  expect_exact(gateway, kStereo, kOffset);
  EXPECT_THAT(gateway.alarms(), IsEmpty());
}

TEST(LockedSound, ReorderingAndCopiesCostNothing) {
  Microphone microphone;
  SoundGateway gateway(kStereo, Timing::kSt2110);
  gateway.listen(microphone, 100ms);
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<Datagram> some(7);
    std::ranges::generate(some, [&] { return microphone.next(); });
    const ShowTime arrival = some.back().sent;
    some.push_back(some[random() % 7]);
    std::ranges::shuffle(some, random);
    for (const Datagram& datagram : some) gateway.receive(arrival, datagram.bytes);
  }
  EXPECT_GE(gateway.frames.size(), 178U);
  EXPECT_EQ(gateway.missing(), 0);
  expect_exact(gateway, kStereo);
  EXPECT_THAT(gateway.alarms(), IsEmpty());
}

TEST(LockedSound, LongPacketsThatSwapPlacesCostNothing) {
  const SoundFormat format = SoundFormat::parse("L16/48000/2");
  Microphone microphone{.format = format, .packet_samples = 360};
  SoundGateway gateway(format, Timing::kSt2110);
  gateway.listen(microphone, 100ms);
  for (int pair = 0; pair < 200; ++pair) {
    const Datagram first = microphone.next();
    const Datagram second = microphone.next();
    gateway.receive(second.sent, second.bytes);
    gateway.receive(second.sent + 10us, first.bytes);
  }
  EXPECT_GE(gateway.frames.size(), 150U);
  EXPECT_EQ(gateway.missing(), 0);
  expect_exact(gateway, format);
}

TEST(LockedSound, TheRestOfABurstWaitsTenMillisecondsForALostPacket) {
  Microphone microphone{.burst = 4800};
  SoundGateway gateway(kStereo, Timing::kSt2110);
  for (int packet = 0; packet < 500; ++packet) {
    const Datagram datagram = microphone.next();
    if (packet != 410 && packet != 450) gateway.receive(datagram.sent, datagram.bytes);
  }
  EXPECT_EQ(gateway.input.due(), gateway.now + 10ms);
  const std::size_t before = gateway.frames.size();
  EXPECT_EQ(gateway.input.poll(gateway.now + 10ms), kNever);
  EXPECT_EQ(gateway.missing(), 2);
  EXPECT_GE(gateway.frames.size(), before + 2);
}

TEST(LockedSound, ALostPacketOrAWildTimestampCostsItsFrameAlone) {
  Microphone microphone;
  SoundGateway gateway(kStereo, Timing::kSt2110);
  gateway.listen(microphone, 510ms);
  microphone.next();
  gateway.listen(microphone, 1010ms);
  EXPECT_EQ(gateway.missing(), 1);
  EXPECT_THAT(gateway.alarms(), ElementsAre(HasSubstr("rtp_loss: v1/mix is losing packets")));

  Datagram wild = microphone.next();
  store<4>(wild.bytes, 4, load<4>(wild.bytes, 4) + 1'000'000);
  gateway.receive(wild.sent, wild.bytes);
  gateway.listen(microphone, 3s);
  EXPECT_EQ(gateway.missing(), 2);
  expect_exact(gateway, kStereo);
  EXPECT_THAT(gateway.alarms(), IsEmpty());
}

TEST(LockedSound, OtherPayloadTypesArePassedOverAndAChangeOfTypeCostsNothing) {
  Microphone microphone;
  SoundGateway gateway(kStereo, Timing::kSt2110);
  for (int packet = 0; packet < 3000; ++packet) {
    Datagram datagram = microphone.next();
    if (packet >= 1500) datagram.bytes[1] = 98;
    gateway.receive(datagram.sent, datagram.bytes);
    if (packet % 7 != 0) continue;
    const Buffer other(packet % 2 == 0 ? 4 : 48 * kStereo.sample_bytes(), 0x7f);
    gateway.receive(datagram.sent, microphone.packer.packet(other, load<4>(datagram.bytes, 4), false, 101));
  }
  EXPECT_GE(gateway.frames.size(), 148U);
  EXPECT_EQ(gateway.missing(), 0);
  expect_exact(gateway, kStereo);
  EXPECT_THAT(gateway.alarms(), IsEmpty());
}

TEST(LockedSound, TheLateLegCoversForTheEarlyOneWhateverItsPortAndPacketSize) {
  const Address second = *Address::parse("10.9.0.1:4400");
  for (const auto& [skew_ms, are_named] : {std::pair(2U, true), {33U, true}, {33U, false}, {120U, true}}) {
    SCOPED_TRACE(skew_ms);
    Microphone microphone{.format = kMono};
    SoundGateway gateway(kMono, Timing::kSt2110);
    gateway.input.change("v1/mix", {.sender = Address::parse_ip("10.0.0.1"),
                                    .format = kMono,
                                    .second_leg = SecondLeg{.sender = Address::parse_ip("10.9.0.1")}});
    if (!are_named) gateway.input.change("v1/mix", {.format = kMono, .second_leg = SecondLeg{}});
    std::vector<Datagram> sent;
    for (std::size_t ms = 0; ms < 4000; ++ms) {
      sent.push_back(microphone.next());
      gateway.now = gateway.timebase.mono(sent.back().sent);
      const bool is_lost = ms > 600 && (ms / 253 % 2 == 1 || (skew_ms < 50 && ms % 97 == 0));
      if (!is_lost) gateway.input.receive(gateway.now, gateway.timebase, kEncoder, sent.back().bytes, 0);
      if (ms >= skew_ms)
        gateway.input.receive(gateway.now, gateway.timebase, second, sent[ms - skew_ms].bytes, 1);
    }
    EXPECT_GE(gateway.frames.size(), 190U);
    EXPECT_EQ(gateway.missing(), 0);
    expect_exact(gateway, kMono);
    EXPECT_THAT(gateway.alarms(), IsEmpty());
  }
}

TEST(LockedSound, ASecondSenderIsIgnoredAsForPictures) {
  Microphone holder;
  Microphone stray{.signal = tone};
  SoundGateway gateway(kStereo, Timing::kSt2110);
  for (int packet = 0; packet < 2000; ++packet) {
    const Datagram datagram = holder.next();
    if (packet < 1500) gateway.receive(datagram.sent, datagram.bytes);
    const Datagram other = stray.next();
    if (packet > 100) gateway.receive(other.sent, other.bytes, kOtherMachine);
  }
  EXPECT_NEAR(gateway.frames.size(), 74, 1);
  expect_exact(gateway, kStereo);
  EXPECT_THAT(gateway.alarms(), ElementsAre(HasSubstr("rtp_two_senders")));
}

TEST(BadSound, AirsNothingUnderAnAlarmThatSaysWhatWasFound) {
  struct Case {
    Microphone microphone;
    Timing timing;
    std::string alarm;
  };
  const std::int64_t tai = Microphone{}.first;
  const std::vector<Case> cases{
      {{.format = {SoundEncoding::kL24, 8}},
       Timing::kSt2110,
       "rtp_format: v1/mix sends 24 bytes a sample, as L24/48000/8 or L16/48000/12 would, but is set to "
       "L24/48000/2"},
      {{.format = {SoundEncoding::kL16, 2}},
       Timing::kArrival,
       "sends 4 bytes a sample, as L16/48000/2 would"},
      {{.format = kMono}, Timing::kSt2110, "sends 3 bytes a sample, as L24/48000/1 would"},
      {{.rate = 44'100, .packet_samples = 243, .burst = 1024},
       Timing::kArrival,
       "rtp_rate: v1/mix sends 44100 samples a second, but is set to L24/48000/2"},
      {{.rate = 96'000, .first = 2 * tai}, Timing::kSt2110, "rtp_rate: v1/mix sends 96000 samples a second"},
      {{.first = 12'345'678}, Timing::kSt2110, R"(or set timing = "arrival" if it runs free)"},
      {{.first = tai - 37 * kSampleRate},
       Timing::kSt2110,
       "rtp_timing: v1/mix stamps its samples 37.000 s before they arrive: it takes UTC for TAI"},
      {{}, Timing::kNtp64, "sends no time under that extension's id"}};
  for (Case each : cases) {
    SoundGateway gateway(kStereo, each.timing);
    gateway.listen(each.microphone, 2900ms);
    EXPECT_THAT(gateway.frames, IsEmpty()) << each.alarm;
    EXPECT_THAT(gateway.alarms(), ElementsAre(HasSubstr(each.alarm)));
  }
}

TEST(BadSound, VideoIsNamed) {
  SoundGateway gateway(kStereo, Timing::kSt2110);
  Recorder camera(kXs);
  const FrameNumber first = gateway.rate.frame_at(kKickOff);
  for (FrameNumber frame = first; frame < first + 100; ++frame) {
    for (const Buffer& datagram : camera.play(frame, {noise_picture(kXs, frame)}))
      gateway.receive(gateway.rate.capture(frame), datagram);
  }
  EXPECT_THAT(gateway.frames, IsEmpty());
  EXPECT_THAT(gateway.alarms(),
              ElementsAre("rtp_format: v1/mix sends video or data, but is set to L24/48000/2"));
}

TEST(FreeSound, AToneComesOutUnbrokenFromDriftAndBursts) {
  for (const Rate rate : {Rate{}, kNtsc}) {
    for (const double ppm : {-300.0, 0.0, 100.0}) {
      Microphone microphone{.rate = kSampleRate * (1 + ppm * 1e-6),
                            .first = 4'294'800'000,
                            .packet_samples = 243,
                            .burst = 1440,
                            .signal = tone};
      SoundGateway gateway(kStereo, Timing::kArrival, rate);
      gateway.listen(microphone, 8s);
      EXPECT_GE(std::ssize(gateway.frames), rate.frames_in(7300ms));
      EXPECT_EQ(gateway.missing(), 0);
      EXPECT_LT(worst_click(gateway), 1e-4) << ppm;  // A sample too few or too many would make 0.1.
      EXPECT_THAT(gateway.alarms(), IsEmpty());
    }
  }
}

TEST(FreeSound, TheResamplerIsTrueToAFractionOfASample) {
  const auto wave = [](double sample) {
    return 0.9 * std::sin(2 * std::numbers::pi * 18'000 * sample / kSampleRate);
  };
  Buffer window(1100 * kMono.sample_bytes());
  for (int sample = 0; sample < 1100; ++sample)
    store<3>(window, 3 * sample, std::lround(wave(sample) * 0x1p23));
  Resampler resampler(kMono);
  for (const auto& [fraction, step] : {std::pair(0.0, 1.0), {0.37, 1.0001}, {0.99, 0.9995}}) {
    const Bytes samples = resampler.resample(window, fraction, step, 960);
    for (int sample = 0; sample < 960; ++sample)
      ASSERT_NEAR(level_at(samples, kMono, sample), wave(Resampler::kMargin + fraction + sample * step),
                  1e-5);
  }
}

/// A sound card that is 80 ppm fast and wanders with the weather, in bursts that a busy machine holds up. By
/// the end it has gained most of a second.
TEST(FreeSound, KeepsLipSyncForThreeHours) {
  constexpr Duration kLatency = 15ms;
  SoundGateway gateway(kMono, Timing::kArrival, kNtsc, kLatency);
  std::vector<double> errors;
  FrameNumber frames = 0;
  gateway.sink = [&](const Picture& sound) {
    ++frames;
    if (std::ranges::all_of(sound.bytes(), std::logical_not())) return;
    for (std::size_t sample = 0; sample < samples_in(kNtsc, sound.frame); ++sample) {
      if (level_at(sound.bytes(), kMono, sample) > 0.5)
        errors.push_back(std::remainder(gateway.instant(sound.frame, sample), 60));
    }
  };
  std::mt19937 random(1);
  std::exponential_distribution<double> held_ms(0.5);
  Packer packer;
  Buffer samples(480 * kMono.sample_bytes());
  std::uint32_t timestamp = 777;
  double seconds = 0;
  for (double beep = 60; seconds < 3 * 3600 + 1;) {
    const double rate = kSampleRate * (1 + 80e-6 + 30e-6 * std::sin(seconds / 600));
    const ShowTime arrival =
        kKickOff + from_seconds(seconds + 1440 / rate) + kLatency + from_ms(held_ms(random));
    for (int packet = 0; packet < 3; ++packet, timestamp += 480, seconds += 480 / rate) {
      std::ranges::fill(samples, 0);
      if (const auto at = std::lround((beep - seconds) * rate); at < 480) {
        store<3>(samples, 3 * at, 0x7f'ffff);
        beep += 60;
      }
      gateway.receive(arrival, packer.packet(samples, timestamp, false));
    }
  }
  EXPECT_GE(frames, kNtsc.frames_in(3h));
  EXPECT_GE(errors.size(), 180U);
  const auto [least, most] = std::ranges::minmax(errors);
  RecordProperty("error_us", fmt::format("{:.0f} to {:.0f}", least * 1e6, most * 1e6));
  EXPECT_GT(least, -0.0005);
  EXPECT_LT(most, 0.0005);
  EXPECT_THAT(gateway.alarms(), IsEmpty());
}

TEST(FreeSound, FollowsAJumpInItsTimestampsAndAPause) {
  Microphone microphone{.first = 5, .signal = tone};
  SoundGateway gateway(kStereo, Timing::kArrival);
  gateway.listen(microphone, 2s);
  microphone.first += 1'000'000'000;
  gateway.listen(microphone, 4s);
  EXPECT_LE(gateway.missing(), 10);

  microphone.sample += 4800;  // The timestamps leave the pause out.
  microphone.first -= 4800;
  gateway.listen(microphone, 8s);
  EXPECT_LE(gateway.missing(), 25);
  EXPECT_THAT(gateway.alarms(), IsEmpty());
  const auto& [frame, samples] = *gateway.frames.rbegin();
  EXPECT_NEAR(level_at(samples, kStereo, 0), tone(gateway.instant(frame, 0)), 0.15);
}

TEST(FreeSound, IsBackWithinHalfASecondOfANewShowTime) {
  for (const Duration step : {-1h, 1h}) {
    Microphone microphone{.first = 5, .signal = tone};
    SoundGateway gateway(kStereo, Timing::kArrival);
    gateway.listen(microphone, 2s);
    gateway.frames.clear();
    gateway.timebase.show_origin += step;
    ++gateway.timebase.lock;
    while (gateway.timebase.show(gateway.now) < kKickOff + step + 4s) {
      const Datagram datagram = microphone.next();
      gateway.receive(datagram.sent + step, datagram.bytes);
    }
    EXPECT_GE(gateway.frames.size(), 75) << to_seconds(step);
    EXPECT_THAT(gateway.alarms(), IsEmpty());
  }
}

TEST(FreeSound, IsBackWithinHalfASecondOfAPause) {
  for (const Duration pause : {80ms, 300ms, 480ms, 900ms, 1500ms, 6000ms}) {
    for (const bool is_counted : {true, false}) {
      SCOPED_TRACE(fmt::format("{} ms, counted: {}", to_ms(pause), is_counted));
      Microphone microphone{.first = 5, .signal = tone};
      SoundGateway gateway(kStereo, Timing::kArrival);
      gateway.listen(microphone, 2s);
      microphone.sample += samples_of(pause);
      if (!is_counted) microphone.first -= samples_of(pause);
      int in_time = 0;
      gateway.sink = [&](const Picture& sound) {
        in_time += gateway.timebase.show(gateway.now) - gateway.rate.capture(sound.frame) < 40ms ? 1 : 0;
      };
      gateway.listen(microphone, 6s + pause);
      EXPECT_GE(in_time, 175);
    }
  }
}

TEST(FreeSound, TimestampsThatWobbleCostNothing) {
  for (const auto& [packet_samples, wobble] : {std::pair(240, 1), {240, 7}, {48, 20}}) {
    Microphone microphone{.first = 5, .packet_samples = packet_samples, .signal = tone};
    SoundGateway gateway(kStereo, Timing::kArrival);
    std::mt19937 random(1);
    while (microphone.sample < 5 * kSampleRate) {
      Datagram datagram = microphone.next();
      store<4>(datagram.bytes, 4, load<4>(datagram.bytes, 4) + random() % (2 * wobble + 1));
      gateway.receive(datagram.sent, datagram.bytes);
    }
    ASSERT_GE(gateway.frames.size(), 215U);
    EXPECT_EQ(gateway.missing(), 0);
    EXPECT_LT(worst_click(gateway), 0.001);
    EXPECT_THAT(gateway.alarms(), IsEmpty());
  }
}

TEST(FreeSound, ASenderThatIsShortOfCpuForASecondOrTwoLosesNothing) {
  Microphone microphone{.first = 5, .signal = tone};
  SoundGateway gateway(kStereo, Timing::kArrival);
  gateway.listen(microphone, 3s);
  // It falls behind for a second and a half, and catches up.
  for (int ms = 0; ms < 1500; ++ms) {
    const Datagram datagram = microphone.next();
    gateway.receive(datagram.sent + 25ms + ms * 100us, datagram.bytes);
  }
  gateway.listen(microphone, 10s);
  EXPECT_EQ(gateway.missing(), 0);
  EXPECT_LT(worst_click(gateway), 1e-3);
  EXPECT_THAT(gateway.alarms(), IsEmpty());
}

/// `ffmpeg -re` looks at its clock every 10 ms, so its packets fall slowly behind and then catch up at once.
TEST(FreeSound, ASenderThatCreepsLateAndCatchesUpIsNotTakenForASlowClock) {
  for (const Duration tooth : {1300ms, 2500ms, 4000ms}) {
    SCOPED_TRACE(to_ms(tooth));
    Microphone microphone{.first = 5, .packet_samples = 243, .burst = 1024};
    microphone.signal = [](double seconds) { return std::fmod(seconds, 1) < 0.1 ? 0.9 : 0; };
    SoundGateway gateway(kStereo, Timing::kArrival);
    while (microphone.sample < 40 * kSampleRate) {
      const Datagram datagram = microphone.next();
      const Duration creep = scaled(10ms, to_seconds((datagram.sent - kKickOff) % tooth) / to_seconds(tooth));
      gateway.receive(datagram.sent + creep, datagram.bytes);
    }
    EXPECT_EQ(gateway.missing(), 0);
    std::vector<double> errors;
    double last = 1;
    for (const auto& [frame, samples] : gateway.frames) {
      for (std::size_t sample = 0; sample < samples_in(gateway.rate, frame); ++sample) {
        const double level = level_at(samples, kStereo, sample);
        if (std::exchange(last, level) < 0.45 && level >= 0.45)
          errors.push_back(std::remainder(gateway.instant(frame, sample), 1));
      }
    }
    ASSERT_GE(errors.size(), 39U);
    const auto [least, most] = std::ranges::minmax(errors);
    EXPECT_LT(most - least, 0.005);
  }
}

TEST(FreeSound, AJumpToANewPlaceLeavesOutAFrameSoThatItIsFadedAndDoesNotClick) {
  Microphone microphone{.first = 5, .signal = tone};
  SoundGateway gateway(kStereo, Timing::kArrival);
  gateway.listen(microphone, 3s);
  while (microphone.sample < 9 * kSampleRate) {
    const Datagram datagram = microphone.next();
    gateway.receive(datagram.sent + 30'500us, datagram.bytes);
  }
  ASSERT_EQ(gateway.missing(), 1);
  const auto last_before = std::ranges::adjacent_find(
      gateway.frames, [](const auto& one, const auto& next) { return next.first != one.first + 1; });
  const decltype(gateway.frames) after(std::next(last_before), gateway.frames.end());
  gateway.frames.erase(std::next(last_before), gateway.frames.end());
  EXPECT_LT(worst_click(gateway), 1e-3);
  gateway.frames = after;
  EXPECT_LT(worst_click(gateway), 1e-3);
}

TEST(TwoLeggedSound, LossOnTheEarlyLegIsNoChangeOfRate) {
  for (const Timing timing : {Timing::kSt2110, Timing::kArrival}) {
    for (const auto& [skew_ms, packet_ms, percent] :
         {std::tuple(35U, 1U, 12U), {48U, 1U, 20U}, {36U, 4U, 30U}, {20U, 4U, 45U}}) {
      SCOPED_TRACE(fmt::format("{} ms apart, {}% lost", skew_ms, percent));
      std::mt19937 random(1);
      Microphone microphone{.format = kMono, .packet_samples = std::int64_t{48} * packet_ms};
      SoundGateway gateway(kMono, timing);
      gateway.input.change("v1/mix", {.format = kMono, .timing = timing, .second_leg = SecondLeg{}});
      std::vector<Datagram> sent;
      std::set<std::string> alarms;
      for (std::size_t ms = 0; ms < 30'000; ms += packet_ms) {
        sent.push_back(microphone.next());
        gateway.now = gateway.timebase.mono(sent.back().sent);
        gateway.input.poll(gateway.now);
        if (ms < 2000 || random() % 100 >= percent)
          gateway.input.receive(gateway.now, gateway.timebase, kEncoder, sent.back().bytes, 0);
        if (ms >= skew_ms)
          gateway.input.receive(gateway.now, gateway.timebase, kEncoder,
                                sent[(ms - skew_ms) / packet_ms].bytes, 1);
        if (ms > 2000 && ms % 200 == 0)
          std::ranges::copy(gateway.alarms(), std::inserter(alarms, alarms.end()));
      }
      EXPECT_THAT(alarms, IsEmpty());
      EXPECT_GE(gateway.frames.size(), 1440U);
      EXPECT_EQ(gateway.missing(), 0);
    }
  }
}

TEST(LockedSound, AWayThatWandersCostsNoFrame) {
  std::mt19937 random(1);
  Microphone microphone{.format = kMono};
  SoundGateway gateway(kMono, Timing::kSt2110);
  gateway.listen(microphone, 2s);
  Duration way{};
  while (gateway.timebase.show(gateway.now) < kKickOff + 60s) {
    way = std::clamp<Duration>(way + (static_cast<int>(random() % 4001) - 2000) * 1us, 0ms, 50ms);
    const Datagram datagram = microphone.next();
    gateway.receive(datagram.sent + way, datagram.bytes);
  }
  EXPECT_EQ(gateway.missing(), 0);
}

TEST(FreeSound, AChangeOfRateIsSilencedAtOnceAndTheReturnIsHeard) {
  std::mt19937 random(1);
  for (const int rate : {32'000, 44'100, 88'200, 96'000}) {
    for (const std::int64_t burst : {48, 1024}) {
      SCOPED_TRACE(fmt::format("{} in bursts of {}", rate, burst));
      SoundGateway gateway(kStereo, Timing::kArrival);
      Microphone microphone{.first = 5, .burst = burst, .signal = tone};
      Duration lag{};
      const auto play = [&](int at, Duration until) {
        const auto count = static_cast<double>(microphone.sample);
        lag += from_seconds(count / microphone.rate - count / at);
        microphone.rate = at;
        gateway.frames.clear();
        while (gateway.timebase.show(gateway.now) < kKickOff + until || microphone.sample % burst != 0) {
          const Datagram datagram = microphone.next();
          gateway.receive(datagram.sent + lag + random() % 1000 * 1us, datagram.bytes);
        }
      };
      play(kSampleRate, 3s);
      play(rate, 3400ms);
      EXPECT_THAT(gateway.alarms(), testing::Contains(HasSubstr(fmt::format("sends {} samples", rate))));
      play(rate, 8s);
      EXPECT_THAT(gateway.frames, IsEmpty());
      play(kSampleRate, 10s);
      play(kSampleRate, 11s);
      EXPECT_GE(gateway.frames.size(), 49U);
      EXPECT_THAT(gateway.alarms(), IsEmpty());
    }
  }
}

TEST(FreeSound, KnownBugAChangeOfRateAirsNothingAtTheWrongPitch) {
  SoundGateway gateway(kStereo, Timing::kArrival);
  Microphone microphone{.first = 5, .signal = tone};
  gateway.listen(microphone, 3s);
  ASSERT_THAT(gateway.alarms(), IsEmpty());
  const auto count = static_cast<double>(microphone.sample);
  const Duration lag = from_seconds(count / microphone.rate - count / 44'100);
  microphone.rate = 44'100;
  gateway.frames.clear();
  for (int packet = 0; packet < 1000; ++packet) {
    const Datagram datagram = microphone.next();
    gateway.receive(datagram.sent + lag, datagram.bytes);
  }
  ASSERT_THAT(gateway.alarms(), testing::Contains(HasSubstr("sends 44100 samples")));
  // Two frames may still hold samples from before.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(gateway.frames.size(), 2U), "frames");
}

TEST(FreeSound, CodedChannelsAreSilentUnderAnAlarmAndTheOthersGoOn) {
  struct Case {
    SoundEncoding encoding;
    std::array<std::int32_t, 2> sync;
    bool is_pair;
  };
  for (const auto& [encoding, sync, is_pair] : {Case{SoundEncoding::kL24, {0x6f'8720, 0x54'e1f0}, true},
                                                {SoundEncoding::kL24, {0x96'f872, 0xa5'4e1f}, false},
                                                {SoundEncoding::kL24, {0xf8'7200, 0x4e'1f00}, true},
                                                {SoundEncoding::kL16, {0xf872, 0x4e1f}, false}}) {
    const SoundFormat format{encoding, 4};
    SoundGateway gateway(format, Timing::kArrival);
    Packer packer;
    int sample = 0;
    // Channel 3 is coded, alone or with 4. A burst begins on a packet's last sample.
    const auto play = [&, sync = sync, is_pair = is_pair](bool is_coded, int seconds) {
      gateway.frames.clear();
      for (const int end = sample + seconds * kSampleRate; sample < end; sample += 48) {
        Buffer samples = noise_samples(format, sample, 48);
        for (int at = 0; is_coded && at < 48; ++at) {
          const int place = (sample + at) % 1920 - 47;
          if (place <= 0) write_word(format, samples, 4 * at + 2, place == 0 ? sync[0] : 0);
          if (place <= 0 && is_pair) write_word(format, samples, 4 * at + 3, place == 0 ? sync[1] : 0);
          if (place == 1 && !is_pair) write_word(format, samples, 4 * at + 2, sync[1]);
        }
        gateway.receive(kKickOff + span_of(sample + 48, kSampleRate), packer.packet(samples, sample, false));
      }
      std::set<std::size_t> heard;
      for (const auto& [frame, samples] : gateway.frames) {
        for (std::size_t word = 0; word < samples.size() / format.word_bytes(); ++word) {
          if (read_word(format, samples, word) != 0) heard.insert(word % 4 + 1);
        }
      }
      return heard;
    };
    EXPECT_EQ(play(true, 3), (is_pair ? std::set<std::size_t>{1, 2} : std::set<std::size_t>{1, 2, 4}));
    EXPECT_THAT(gateway.alarms(),
                ElementsAre(HasSubstr(is_pair ? "channel 3+4 is silent" : "channel 3 is silent")));
    EXPECT_THAT(play(false, 3), ElementsAre(1, 2, 3, 4));
    EXPECT_THAT(gateway.alarms(), IsEmpty());
  }
}

TEST(FreeSound, NtpStampsPlaceItWhateverItsLatency) {
  Microphone microphone{.rate = 48'003, .first = 99, .signal = [](double seconds) { return seconds / 100; }};
  SoundGateway gateway(kStereo, Timing::kNtp64);
  for (int packet = 0; packet < 20'000; ++packet) {
    const Duration ntp = kKickOff.time_since_epoch() + from_seconds(packet * 48 / microphone.rate) -
                         tai_ahead_of_utc() + kNtpAheadOfUnix;
    Datagram datagram = microphone.next();
    if (packet % 500 == 0) {
      Buffer extension{0xbe, 0xde, 0, 3, 0x17};
      append_number<4>(extension, ntp / 1s);
      append_number<4>(extension, ticks_of(ntp % 1s, std::int64_t{1} << 32));
      extension.resize(16);
      datagram.bytes[0] |= 0x10;
      datagram.bytes.insert(datagram.bytes.begin() + 12, extension.begin(), extension.end());
    }
    gateway.receive(datagram.sent + 300ms, datagram.bytes);
  }
  EXPECT_EQ(gateway.missing(), 0);
  const auto& [frame, samples] = *gateway.frames.rbegin();
  EXPECT_NEAR(100 * level_at(samples, kStereo, 0), gateway.instant(frame, 0), 0.0003);
}

/// Twin gateways with one sound, and the hub that takes each frame from the first to send it. Their clocks
/// are 2 ms apart and their packets' delays differ, so their own measurements never agree.
class TwinSound {
 public:
  struct Twin {
    std::optional<TwinStreams> streams;
    std::optional<SoundGateway> gateway;
    Microphone microphone;
    Duration late{};
    double loss = 0;
    std::multimap<ShowTime, Buffer> on_their_way;
    std::multimap<ShowTime, std::map<Id, TwinReport>> said;
    ShowTime next_word;
    int sent = 0;
  };

  TwinSound(Timing timing, const Microphone& microphone) : hub(kStereo, timing), timing_(timing) {
    for (const int twin : {0, 1}) {
      twins[twin].microphone = microphone;
      start(twin);
    }
  }

  void start(int index) {
    Twin& twin = twins[index];
    twin.streams.emplace(Rate{}).set_place(true, index == 0);
    twin.gateway.emplace(kStereo, timing_, Rate{}, 0s, twin.streams->open(id_of("v1/mix"), Essence::kSound));
    twin.gateway->timebase.show_origin += index * 2ms;
    twin.gateway->sink = [this, &twin](const Picture& sound) {
      const auto [known, is_new] =
          hub.frames.try_emplace(sound.frame, sound.bytes().begin(), sound.bytes().end());
      ++twin.sent;
      both += is_new ? 0 : 1;
      unlike += std::ranges::equal(known->second, sound.bytes()) ? 0 : 1;
    };
  }

  void run_for(Duration span) {
    for (const ShowTime end = now_ + span; now_ < end; now_ += 1ms) {
      for (const int index : {0, 1}) {
        listen(twins[index]);
        exchange(twins[index], twins[1 - index]);
      }
    }
  }
  bool stands_by(int twin) { return !twins[twin].streams->left_to_twin(now_).empty(); }

  std::array<Twin, 2> twins;
  SoundGateway hub;
  int both = 0;
  int unlike = 0;

 private:
  void listen(Twin& twin) {
    Datagram datagram = twin.microphone.next();
    if (!std::bernoulli_distribution(twin.loss)(random_))
      twin.on_their_way.emplace(datagram.sent + twin.late + random_() % 900 * 1us, std::move(datagram.bytes));
    while (!twin.on_their_way.empty() && twin.on_their_way.begin()->first <= now_) {
      const auto packet = twin.on_their_way.extract(twin.on_their_way.begin());
      if (twin.gateway) twin.gateway->receive(packet.key(), packet.mapped());
    }
  }

  /// As routers would, which are 50 ms away. A decision is told at once, and all else in its turn.
  void exchange(Twin& twin, const Twin& other) {
    if (!twin.gateway) return;
    const bool is_due = now_ >= twin.next_word;
    if (is_due) twin.next_word = now_ + kTwinStatusRepeat;
    const SourceStatus status{.streams = twin.streams->reports(now_)};
    if (is_due || status.is_news_after({.streams = twin.said.rbegin()->second}))
      twin.said.emplace(now_, status.streams);
    auto heard = other.said.upper_bound(now_ - 100ms);
    if (heard == other.said.begin()) return;
    --heard;
    if (!is_due && heard->first != now_ - 100ms) return;
    twin.streams->hear(
        {.routers_said = now_ - 50ms, .twin_said = heard->first, .is_gone = now_ - heard->first > 300ms},
        heard->second);
  }

  Timing timing_;
  ShowTime now_ = kKickOff;
  std::mt19937 random_{1};
};

const Microphone kFreeTone{.rate = 48'005, .first = 1, .signal = tone};

void expect_one_unbroken_tone(const TwinSound& show) {
  EXPECT_EQ(show.unlike, 0);
  EXPECT_EQ(show.hub.missing(), 0);
  EXPECT_LT(worst_click(show.hub), 1e-4);
}

TEST(FreeSound, TwinGatewaysMakeTheSameBytesThroughARestartOfEach) {
  TwinSound show(Timing::kArrival, kFreeTone);
  for (const int twin : {0, 1}) {
    show.run_for(8s + twin * 300ms);
    show.twins[twin].gateway.reset();
    show.run_for(3s);
    show.start(twin);
  }
  show.run_for(7700ms);
  EXPECT_GT(show.both, 20 * 50);
  EXPECT_GT(show.hub.frames.size(), 27U * 50);
  expect_one_unbroken_tone(show);
}

TEST(FreeSound, RunsOnUnbrokenWhileATwinGatewayHearsLate) {
  for (const int twin : {0, 1}) {
    for (const Duration late : {25ms, 90ms, 600ms}) {
      SCOPED_TRACE(fmt::format("twin {}, {} ms", twin, to_ms(late)));
      TwinSound show(Timing::kArrival, kFreeTone);
      show.run_for(2s);
      show.twins[twin].late = late;
      show.run_for(5s);
      show.twins[twin].late = 0s;
      show.run_for(2s);
      EXPECT_GT(show.hub.frames.size(), 8U * 50);
      expect_one_unbroken_tone(show);
    }
  }
}

/// A queue that grows slowly looks like a source that is slow.
TEST(FreeSound, RunsOnUnbrokenWhileTheLeadsWayGrowsLonger) {
  TwinSound show(Timing::kArrival, kFreeTone);
  show.run_for(2s);
  for (int step = 0; step < 100; ++step) {
    show.twins[0].late += 800us;
    show.run_for(100ms);
  }
  show.twins[0].late = 0s;
  show.run_for(5s);
  EXPECT_GT(show.hub.frames.size(), 16U * 50);
  expect_one_unbroken_tone(show);
}

TEST(TwinSounds, OnlyTheLeadSendsIfTheyDifferUntilItLosesFrames) {
  for (const Timing timing : {Timing::kSt2110, Timing::kArrival}) {
    for (const auto& [other_ssrc, loss] : {std::pair(0U, 0.01), {1U, 0.01}, {1U, 0.6}}) {
      SCOPED_TRACE(fmt::format("timing {}, SSRC {}, loss {}", static_cast<int>(timing), other_ssrc, loss));
      TwinSound show(timing, {});
      show.twins[1].microphone.signal = tone;
      show.twins[1].microphone.packer.ssrc += other_ssrc;
      show.run_for(4s);
      EXPECT_GT(show.twins[0].sent, 3 * 50);
      EXPECT_EQ(show.twins[1].sent, 0);
      EXPECT_EQ(show.hub.missing(), 0);
      EXPECT_TRUE(show.stands_by(1));

      show.twins[0].loss = loss;
      show.run_for(1500ms);
      const FrameNumber lost = show.hub.missing();
      show.run_for(3s);
      EXPECT_GT(lost, 0);
      EXPECT_EQ(show.hub.missing(), lost);
      EXPECT_EQ(show.both, 0);
      EXPECT_GT(show.twins[1].sent, 3 * 50);
    }
  }
}

}  // namespace
}  // namespace framelock::rtp
