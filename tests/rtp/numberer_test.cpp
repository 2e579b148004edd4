#include "rtp/in/numberer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "rtp/formats/media_clock.h"
#include "rtp/streams.h"
#include "venue/twins/twin_stream.h"

namespace framelock::rtp {
namespace {

using testing::HasSubstr;
using testing::Optional;

const Rate kRate;

/// A Numberer, and the table that has the last word.
class LoneGateway {
 public:
  LoneGateway(Rate rate, Timing timing, Duration offset, bool reorders = false)
      : numberer_(rate, timing, offset, reorders), stream_(rate, Essence::kPicture), reorders_(reorders) {}

  Numbering number(std::uint32_t timestamp, std::optional<std::uint64_t> ntp, ShowTime arrival) {
    Numbering own = numberer_.number(timestamp, ntp, arrival);
    if (!own.frame) return own;
    const Placement placement = stream_.place({.arrival = arrival,
                                               .timestamp = timestamp,
                                               .frame = *own.frame,
                                               .captured = own.captured,
                                               .has_stamps = !own.mismatch,
                                               .is_free = numberer_.timing() == Timing::kArrival,
                                               .came = arrival - numberer_.offset(),
                                               .reorders = reorders_,
                                               .is_out_of_order = reorders_});
    // A spare picture has the number of the one before.
    const bool is_spare = placement.fate == Placement::Fate::kSpare;
    own.frame = is_spare ? placement.frame - placement.periods_early : placement.placed();
    return own;
  }

 private:
  Numberer numberer_;
  TwinStream stream_;
  bool reorders_;
};

RC_GTEST_PROP(Numberer, ReadsSt2110StampsOffTheGridAndAcrossTheirWrap, ()) {
  const Rate rate = *rc::gen::element(Rate{50}, Rate{60'000, 1001}, Rate{24'000, 1001}, Rate{25}, Rate{120});
  const ShowTime wrap(span_of(std::int64_t{*rc::gen::inRange(37'000, 40'000)} << 32));
  LoneGateway numberer(rate, Timing::kSt2110, 0s);
  for (FrameNumber frame = rate.frame_at(wrap) - 20; frame < rate.frame_at(wrap) + 20; ++frame) {
    const std::uint32_t timestamp = timestamp_of(rate, frame) + *rc::gen::inRange(-150, 150);
    const Duration latency = *rc::gen::inRange(0, 1000) * 1ms;
    RC_ASSERT(numberer.number(timestamp, {}, rate.capture(frame) + latency).frame == frame);
  }
}

TEST(Numberer, NamesAWrongClockAndGivesNoNumber) {
  const ShowTime now = kRate.capture(kToday);
  const auto stamped = [&](Duration error, Duration offset = 0s) {
    return Numberer(kRate, Timing::kSt2110, offset).number(timestamp_at(now + error), {}, now + 5ms);
  };
  EXPECT_THAT(stamped(-37s).mismatch,
              Optional(HasSubstr("37.005 s before they arrive: it takes UTC for TAI")));
  EXPECT_THAT(stamped(3h).mismatch, Optional(HasSubstr("set timing = \"arrival\"")));
  for (const Duration error : {-37'000ms, -2100ms, 30ms, 37'000ms})
    EXPECT_EQ(stamped(error).frame, std::nullopt);
  EXPECT_EQ(stamped(-37s, -37s).frame, kToday);
}

TEST(Numberer, FollowsNtpStampsThatComeOnlyNowAndThenAndAcross2036) {
  const FrameNumber era_end = kRate.frame_at(ShowTime(4'294'967'296s - 2'208'988'800s + 37s));
  LoneGateway numberer(kRate, Timing::kNtp64, 0s);
  std::uint32_t timestamp = 0xffff'0000;
  EXPECT_THAT(numberer.number(timestamp, {}, kRate.capture(era_end - 101)).mismatch,
              Optional(HasSubstr("ntp-64")));
  for (FrameNumber frame = era_end - 100; frame < era_end + 100; ++frame) {
    const auto ntp = frame % 50 == 0 ? std::optional(ntp_of(kRate.capture(frame))) : std::nullopt;
    ASSERT_EQ(numberer.number(timestamp += 1800, ntp, kRate.capture(frame) + 30ms).frame, frame);
  }
  EXPECT_EQ(numberer.number(timestamp + 450'000, {}, kRate.capture(era_end + 349)).frame, std::nullopt);
}

struct FreeRun {
  int irregular_steps = 0;
  Duration worst_error{};
};

/// A source whose frames reach the venue 40 ms after capture, and then queue for up to 15 ms more.
FreeRun run_free(Duration phase, double drift, int frames) {
  LoneGateway numberer(kRate, Timing::kArrival, 40ms);
  std::mt19937 random(7);
  FreeRun run;
  std::optional<FrameNumber> last;
  for (int count = 0; count < frames; ++count) {
    const ShowTime captured = kRate.capture(kToday) + phase + from_ms(20.0 * count * (1 + drift));
    const ShowTime arrival = captured + 40ms + random() % 15'000 * 1us;
    const auto frame = numberer.number(0xfff0'0000 + 1800U * count, {}, arrival).frame;
    EXPECT_TRUE(frame || count < 15);
    if (!frame) continue;
    run.irregular_steps += *frame != last.value_or(*frame - 1) + 1 ? 1 : 0;
    run.worst_error = std::max(run.worst_error, std::chrono::abs(kRate.capture(*frame) - captured));
    last = frame;
  }
  return run;
}

TEST(Numberer, AFreeRunningSourceNeverFlapsWhateverItsPhase) {
  for (Duration phase = 0ms; phase < 20ms; phase += 250us) {
    const FreeRun run = run_free(phase, 0, 3000);
    EXPECT_EQ(run.irregular_steps, 0) << to_ms(phase);
    EXPECT_LT(run.worst_error, 14ms);
  }
}

TEST(Numberer, ADriftingSourceSlipsOnceForEachPeriodThatItDrifts) {
  for (const double drift : {100e-6, -100e-6}) {
    const FreeRun run = run_free(0ms, drift, 50'000);
    EXPECT_EQ(run.irregular_steps, 5);
    EXPECT_LT(run.worst_error, 15ms);
  }
}

TEST(Numberer, AFreeRunningSourceThatPausesIsNeverGivenAnOldInstant) {
  LoneGateway numberer(kRate, Timing::kArrival, 0s);
  int numbered = 0;
  for (int count = 0; count < 200; ++count) {
    const FrameNumber truth = kToday + count + (count < 100 ? 0 : 20);
    const auto frame = numberer.number(1800 * count, {}, kRate.capture(truth)).frame;
    EXPECT_EQ(frame.value_or(truth), truth);
    numbered += frame && count >= 100 ? 1 : 0;
  }
  EXPECT_GE(numbered, 60);
}

TEST(Numberer, AShortPauseMisplacesThreeFramesAndAQueueOfTheSameLengthNone) {
  LoneGateway paused(kRate, Timing::kArrival, 0s);
  LoneGateway queued(kRate, Timing::kArrival, 0s);
  int misplaced = 0;
  for (int count = 0; count < 200; ++count) {
    const FrameNumber truth = kToday + count + (count < 100 ? 0 : 8);
    misplaced += paused.number(1800 * count, {}, kRate.capture(truth)).frame.value_or(truth) != truth ? 1 : 0;
    const ShowTime arrival = kRate.capture(kToday + (count < 100 ? count : std::max(count, 108)));
    const auto frame = queued.number(1800 * count, {}, arrival).frame;
    EXPECT_TRUE(count < 15 || frame == kToday + count) << count;
  }
  EXPECT_EQ(misplaced, 3);
}

TEST(Numberer, KnownBugEvenPicturesWithScatteredTimestampsKeepStep) {
  const auto breaks_with = [](std::uint32_t scatter_ticks) {
    LoneGateway numberer(kRate, Timing::kArrival, 0s);
    std::mt19937 dice(1);
    int breaks = 0;
    FrameNumber last = 0;
    for (int count = 0; count < 1000; ++count) {
      const auto timestamp = static_cast<std::uint32_t>(1800 * count + dice() % scatter_ticks);
      const auto frame = numberer.number(timestamp, {}, kRate.capture(kToday + count)).frame;
      breaks += std::exchange(last, frame.value_or(0)) + 1 != frame && count > 200 ? 1 : 0;
    }
    return breaks;
  };
  ASSERT_EQ(breaks_with(900), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(breaks_with(1790), 0), "breaks_with");
}

TEST(Numberer, KnownBugAShortPauseMisplacesNoFrame) {
  const auto misplaced_by = [](int pause) {
    LoneGateway numberer(kRate, Timing::kArrival, 0s);
    int misplaced = 0;
    for (int count = 0; count < 200; ++count) {
      const FrameNumber truth = kToday + count + (count < 100 ? 0 : pause);
      misplaced +=
          numberer.number(1800 * count, {}, kRate.capture(truth)).frame.value_or(truth) != truth ? 1 : 0;
    }
    return misplaced;
  };
  ASSERT_EQ(misplaced_by(0), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misplaced_by(8), 0), "misplaced_by");
}

TEST(Numberer, KnownBugAStampThatIsASecondOutAirsAtNoOtherInstant) {
  const auto frame_with = [](Duration error) {
    const ShowTime now = kRate.capture(kToday);
    return Numberer(kRate, Timing::kSt2110, 0s)
        .number(timestamp_at(now + error), {}, now + 5ms)
        .frame.value_or(kToday);
  };
  ASSERT_EQ(frame_with(-3s), kToday);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_with(-1s), kToday), "frame_with");
}

/// A PC's clock ticks 64 times a second.
TEST(Numberer, EvenPicturesWithCoarseTimestampsKeepStep) {
  const auto breaks_at = [](Duration phase) {
    LoneGateway numberer(kRate, Timing::kArrival, 0s);
    int breaks = 0;
    FrameNumber last = 0;
    for (int count = 0; count < 500; ++count) {
      const auto timestamp = static_cast<std::uint32_t>(count * 64 / 50 * 90'000 / 64);
      const auto frame = numberer.number(timestamp, {}, kRate.capture(kToday + count) + phase).frame;
      breaks += std::exchange(last, frame.value_or(0)) + 1 != frame && count > 200 ? 1 : 0;
    }
    return breaks;
  };
  for (Duration phase = 0ms; phase < 20ms; phase += 1ms) EXPECT_EQ(breaks_at(phase), 0) << to_ms(phase);
}

TEST(Numberer, ASenderThatIsStarvedOfCpuKeepsItsInstants) {
  LoneGateway numberer(kRate, Timing::kArrival, 0s);
  std::mt19937 random(7);
  ShowTime arrival;
  int wrong = 0;
  for (int count = 0; count < 30'000; ++count) {
    // In every other second, it waits up to 45 ms for a core before half of its frames.
    const bool waits = count / 50 % 2 == 1 && random() % 2 == 0;
    arrival = std::max(arrival, kRate.capture(kToday + count)) + (waits ? random() % 45'000 : 0) * 1us;
    const Numbering numbering = numberer.number(1800 * count, {}, arrival);
    wrong += count >= 15 && (numbering.frame != kToday + count || numbering.mismatch) ? 1 : 0;
  }
  EXPECT_EQ(wrong, 0);
}

TEST(Numberer, BFramesKeepTheirOwnInstants) {
  LoneGateway numberer(kRate, Timing::kArrival, 0s, true);
  for (int count = 0; count < 200; ++count) {
    const int shown = count + std::array{5, -1, -1, -1, -1, -1}[count % 6];
    const auto frame = numberer.number(1800 * shown, {}, kRate.capture(kToday + count + 5)).frame;
    EXPECT_TRUE(count < 15 || frame == kToday + shown) << count;
  }
}

TEST(Numberer, AWildNtpStampCostsNoFrame) {
  LoneGateway numberer(kRate, Timing::kNtp64, 0s);
  for (int count = 0; count < 200; ++count) {
    const ShowTime captured = kRate.capture(kToday + count);
    const auto ntp =
        count % 50 == 0 ? std::optional(ntp_of(captured + (count == 100 ? 1h : 0h))) : std::nullopt;
    ASSERT_EQ(numberer.number(1800 * count, ntp, captured + 5ms).frame, kToday + count);
  }
}

}  // namespace
}  // namespace framelock::rtp
