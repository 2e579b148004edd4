// Two gateways' rules for one stream, each behind a real Numberer.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "rtp/in/numberer.h"
#include "rtp/streams.h"
#include "venue/twins/twin_streams.h"

namespace framelock {
namespace {

constexpr FrameNumber kStart = 90'000'000'000;
constexpr Id kFlow{1};
constexpr std::array kRates{Rate{50, 1}, Rate{60'000, 1001}, Rate{24'000, 1001}};

class Twins {
 public:
  Twins(Rate rate, Essence essence, Timing timing, bool reorders = false)
      : rate_(rate), essence_(essence), timing_(timing), reorders_(reorders) {
    for (const int twin : {0, 1}) start(twin);
  }

  void start(int twin) {
    gateways_.at(twin) = std::make_unique<Gateway>(rate_, essence_, timing_, reorders_);
    gateways_.at(twin)->streams.set_place(true, twin == 0);
    tell(now_);
  }
  void kill(int twin) {
    gateways_.at(twin).reset();
    tell(now_);
  }

  /// The frames, counted from kStart, under which the twins send what is captured after so many periods.
  std::set<FrameNumber> send(double periods, double stamp_error = 0, std::optional<int> misses = {}) {
    const ShowTime captured = instant(periods);
    while (now_ + 200ms < captured) tell(now_ += 200ms);
    const std::uint32_t timestamp = rtp::timestamp_at(instant(periods + stamp_error));
    std::set<FrameNumber> sent;
    std::map<int, Sighting> waiting;
    const auto offer = [&](int twin, Sighting sighting) {
      TwinStream& stream = *gateways_.at(twin)->stream;
      const Placement placement = stream.place(sighting);
      if (placement.placed() && stream.admit(sighting.arrival, 7, placement.frame, {}))
        sent.insert(placement.frame - kStart);
      sighting.waits_since = sighting.arrival;
      if (!placement.placed() && essence_ == Essence::kData) waiting[twin] = sighting;
    };
    for (const int twin : {0, 1}) {
      Gateway* const gateway = gateways_.at(twin).get();
      if (gateway == nullptr || misses == twin) continue;
      const ShowTime arrival = captured + (twin == 0 ? 1ms : 2ms);
      const rtp::Numbering own =
          believes_arrivals
              ? rtp::Numbering{.frame = rate_.frame_at(captured + rate_.period() / 2), .captured = captured}
              : gateway->numberer.number(timestamp, rtp::ntp_of(captured), arrival);
      if (!own.frame) continue;
      offer(twin, {.arrival = arrival,
                   .ssrc = 7,
                   .timestamp = timestamp,
                   .frame = *own.frame,
                   .captured = own.captured,
                   .has_stamps = !own.mismatch,
                   .is_free = timing_ == Timing::kArrival,
                   .came = arrival,
                   .reorders = reorders_,
                   .is_out_of_order = reorders_});
    }
    while (revisions(captured + 3ms) != told_) tell(now_ = captured + 3ms);
    for (const auto& [twin, sighting] : std::exchange(waiting, {})) offer(twin, sighting);
    return sent;
  }

  bool believes_arrivals = false;  ///< So no Numberer smooths them, or waits for them to settle.

 private:
  struct Gateway {
    Gateway(Rate rate, Essence essence, Timing timing, bool reorders)
        : numberer(rate, timing, 0s, reorders, rtp::kTicksPerSecond, essence == Essence::kData),
          streams(rate),
          stream(streams.open(kFlow, essence)) {}
    rtp::Numberer numberer;
    TwinStreams streams;
    std::shared_ptr<TwinStream> stream;
  };

  ShowTime instant(double periods) const {
    return rate_.capture(kStart) + from_seconds(periods / rate_.per_second());
  }
  std::map<Id, TwinReport> reports(int twin, ShowTime now) const {
    return gateways_.at(twin) ? gateways_.at(twin)->streams.reports(now) : std::map<Id, TwinReport>{};
  }
  std::array<std::uint32_t, 2> revisions(ShowTime now) const {
    return {reports(0, now)[kFlow].revision, reports(1, now)[kFlow].revision};
  }
  void tell(ShowTime now) {
    told_ = revisions(now);
    const std::array said{reports(0, now), reports(1, now)};
    for (const int twin : {0, 1}) {
      if (gateways_.at(twin)) said_at_.at(twin) = now;
    }
    for (const int twin : {0, 1}) {
      if (!gateways_.at(twin)) continue;
      gateways_.at(twin)->streams.hear(
          {.routers_said = now, .twin_said = said_at_.at(1 - twin), .is_gone = !gateways_.at(1 - twin)},
          said.at(1 - twin));
    }
  }

  Rate rate_;
  Essence essence_;
  Timing timing_;
  bool reorders_;
  ShowTime now_ = instant(0);
  std::array<std::unique_ptr<Gateway>, 2> gateways_;
  std::array<std::uint32_t, 2> told_{};
  std::array<ShowTime, 2> said_at_;
};

/// Cues come at random, on the grid for even seeds. Either twin misses some, or leaves and returns. A free
/// inserter's timestamps now and then jump ahead.
TEST(TwinStream, EachCueIsSentUnderOneNumberNearItsInstant) {
  for (unsigned seed = 0; seed < 600; ++seed) {
    std::mt19937 dice(seed);
    const Rate rate = kRates.at(seed % 3);
    const bool is_free = seed % 4 < 2;
    Twins twins(rate, Essence::kData, is_free ? Timing::kArrival : Timing::kSt2110);
    const unsigned longest_gap = std::array{5U, 40U, 100U, 600U, 20U}.at(seed % 5);
    double frame = 20;
    double jumped = 0;
    int down = -1;
    for (int cue = 0; cue < 200; ++cue) {
      frame += static_cast<double>(2 + dice() % longest_gap);
      const double instant = frame + (seed % 2 == 0 ? 0 : static_cast<double>(dice() % 100) / 100);
      std::optional<int> misses;
      const auto event = cue < 3 ? 99 : dice() % 40;
      const int twin = static_cast<int>(dice() % 2);
      if (down >= 0) {
        if (event < 4) twins.start(std::exchange(down, -1));
      } else if (event == 4) {
        twins.kill(down = twin);
      } else if (event < 8) {
        misses = twin;
      } else if (event == 8 && is_free) {
        jumped += static_cast<double>(rate.frames_in(200ms) + 3) + static_cast<double>(dice() % 50) / 10;
      }
      const auto sent = twins.send(instant, jumped, misses);
      ASSERT_EQ(sent.size(), 1U) << "seed " << seed << ", cue " << cue;
      ASSERT_NEAR(static_cast<double>(*sent.begin()), instant, 1.2) << "seed " << seed << ", cue " << cue;
    }
  }
}

TEST(TwinStream, NoCueIsLostWhenItsTimestampsJumpAhead) {
  for (int jump = 1; jump < 30; ++jump) {
    Twins twins({}, Essence::kData, Timing::kArrival);
    for (int cue = 1; cue < 10; ++cue)
      EXPECT_EQ(twins.send(60 * cue, cue < 4 ? 0 : jump).size(), 1U) << jump << " periods, cue " << cue;
  }
}

TEST(TwinStream, TheFirstCueAfterAJumpIsSentAtItsInstant) {
  for (const int jump : {-13, 5}) {
    Twins twins({}, Essence::kData, Timing::kArrival);
    ASSERT_EQ(twins.send(60), std::set<FrameNumber>{60});
    EXPECT_EQ(twins.send(120, jump), std::set<FrameNumber>{120}) << jump;
  }
}

TEST(TwinStream, ACueIsSentOnceAMinuteAfterTheLastThatTheFirstHeard) {
  for (const double next : {3040.52, 3100.52, 4000.52, 20'000.52}) {
    Twins twins({}, Essence::kData, Timing::kArrival);
    ASSERT_EQ(twins.send(50).size(), 1U);
    ASSERT_EQ(twins.send(2000.3, 0, 0).size(), 1U);
    EXPECT_EQ(twins.send(next).size(), 1U) << next;
    EXPECT_EQ(twins.send(next + 4000).size(), 1U) << next;
  }
}

/// The cues are 40 s apart, and the second gateway misses the last.
TEST(TwinStream, ACueIsSentThoughEachTwinInTurnMissesOne) {
  const auto copies_of_the_last = [](std::optional<int> misses_the_one_before) {
    Twins twins({}, Essence::kData, Timing::kArrival);
    EXPECT_EQ(twins.send(50).size(), 1U);
    EXPECT_EQ(twins.send(2050.3, 0, misses_the_one_before).size(), 1U);
    return twins.send(4050.5, 0, 1).size();
  };
  ASSERT_EQ(copies_of_the_last({}), 1U);
  EXPECT_EQ(copies_of_the_last(0), 1U);
}

TEST(TwinStream, EachRareCueIsSentOnceWhileEitherIsDownAndAfterItReturns) {
  for (int step = 0; step < 40; ++step) {
    Twins twins({}, Essence::kData, Timing::kArrival);
    double instant = step / 40.0;
    for (const int twin : {0, 1, 1, 0, 0}) {
      twins.kill(twin);
      ASSERT_EQ(twins.send(instant += 4000).size(), 1U) << step;
      twins.start(twin);
      ASSERT_EQ(twins.send(instant += 4000).size(), 1U) << step;
    }
  }
}

TEST(TwinStream, ATimestampThatIsHalfAPeriodOutMovesNoOtherPicture) {
  for (const Rate rate : kRates) {
    for (const double error : {-0.5, 0.5}) {
      for (int wrong = 100; wrong < 112; ++wrong) {
        Twins twins(rate, Essence::kPicture, Timing::kSt2110);
        for (int frame = 1; frame < 200; ++frame) {
          const auto sent = twins.send(frame, frame == wrong ? error : 0);
          if (frame == wrong) continue;
          ASSERT_EQ(sent, std::set<FrameNumber>{frame}) << wrong << " " << error;
        }
      }
    }
  }
}

/// As those of an encoder that stamps each picture by its own clock as it comes.
TEST(TwinStream, TimestampsThatWanderAcrossTheGridDoNotFlap) {
  for (const int step : {1, 2}) {
    Twins twins({}, Essence::kPicture, Timing::kArrival);
    int breaks = 0;
    FrameNumber last = 0;
    for (int picture = 1; picture < 2000; ++picture) {
      const auto sent = twins.send(picture * (step + 0.0004) + (picture % 2) * 0.05);
      if (picture < 100) continue;
      ASSERT_EQ(sent.size(), 1U) << picture;
      breaks += std::exchange(last, *sent.begin()) + step != *sent.begin() && picture > 100 ? 1 : 0;
    }
    EXPECT_LE(breaks, 1) << step;
  }
}

/// A free camera's timestamps jump by so many periods at frame 100. It never has two numbers for a picture.
struct AfterAJump {
  AfterAJump(Rate rate, double jump) {
    Twins twins(rate, Essence::kPicture, Timing::kArrival);
    for (int frame = 1; frame < 400; ++frame) {
      const auto sent = twins.send(frame, frame < 100 ? 0 : jump);
      EXPECT_LE(sent.size(), 1U) << "frame " << frame;
      if (!sent.empty() && *sent.begin() > frame + 1) ++early;
      if (sent != std::set<FrameNumber>{frame}) frames_out = frame - 100;
    }
  }
  int early = 0;
  int frames_out = 0;  ///< From the jump to the last picture that is not at its instant.
};

/// Each rate with each jump that is over 200 ms, or with each that is not.
void for_each_jump(bool is_large, const std::function<void(Rate, const AfterAJump&)>& check) {
  for (const Rate rate : kRates) {
    for (const double jump : {-13.0, -8.0, -3.4, -2.0, 2.0, 3.4, 8.0, 13.0}) {
      SCOPED_TRACE(testing::Message() << jump << " periods at " << rate.per_second());
      if ((std::abs(jump) / rate.per_second() > 0.2) == is_large) check(rate, AfterAJump(rate, jump));
    }
  }
}

TEST(TwinStream, PicturesAreBackAtTheirInstantsWithinFourFramesOfALargeJump) {
  for_each_jump(true, [](Rate /*rate*/, const AfterAJump& pictures) {
    EXPECT_LE(pictures.frames_out, 4);
    EXPECT_EQ(pictures.early, 0);
  });
}

TEST(TwinStream, PicturesAreBackAtTheirInstantsWithinFourFramesOfASmallJump) {
  for_each_jump(false, [](Rate /*rate*/, const AfterAJump& pictures) {
    EXPECT_LE(pictures.frames_out, 4);
    EXPECT_EQ(pictures.early, 0);
  });
}

TEST(TwinStream, AnEncodersRestartIsFollowedByNoSlip) {
  for (const double phase : {0.3, 0.35, 0.55, 0.6}) {
    for (const double jump : {5000.35, 5000.45, 5000.55, 5000.65}) {
      Twins twins({}, Essence::kPicture, Timing::kArrival);
      std::set<FrameNumber> shifts;
      for (int picture = 1; picture < 750; ++picture) {
        const auto sent = twins.send(picture + phase, picture < 300 ? 0 : jump);
        if (picture < 330) continue;
        ASSERT_EQ(sent.size(), 1U);
        shifts.insert(*sent.begin() - picture);
      }
      EXPECT_EQ(shifts.size(), 1U) << "phase " << phase << ", jump " << jump;
    }
  }
}

/// A PC's clock ticks 64 times a second.
TEST(TwinStream, EvenPicturesWithCoarseTimestampsKeepStep) {
  for (const Rate rate : {Rate{25, 1}, Rate{30'000, 1001}, Rate{50, 1}, Rate{60, 1}}) {
    for (int phase = 0; phase < 20; ++phase) {
      Twins twins(rate, Essence::kPicture, Timing::kArrival);
      FrameNumber last = 0;
      for (int picture = 1; picture < 1000; ++picture) {
        if (picture == 700) twins.kill(0);
        const double instant = picture + phase / 20.0;
        const auto sent = twins.send(instant, -std::fmod(instant + phase, rate.per_second() / 64));
        if (picture < 400) continue;
        SCOPED_TRACE(testing::Message() << rate.frames << " fps, phase " << phase << ", picture " << picture);
        ASSERT_EQ(sent.size(), 1U);
        ASSERT_NEAR(static_cast<double>(*sent.begin()), instant, 1.2);
        ASSERT_TRUE(std::exchange(last, *sent.begin()) + 1 == *sent.begin() || picture == 400);
      }
    }
  }
}

/// H.264 sends each picture that B-frames refer to ahead of them.
TEST(TwinStream, PicturesThatComeOutOfTurnEachHaveANumberOfTheirOwn) {
  for (const double drift : {-500e-6, 0.0, 500e-6}) {
    Twins twins({}, Essence::kPicture, Timing::kArrival, true);
    std::map<int, FrameNumber> shifts;
    for (int turn = 3; turn < 6000; ++turn) {
      if (turn == 3000) twins.kill(0);
      const int picture = turn + (turn % 3 == 0 ? 2 : -1);
      const auto sent = twins.send(turn * (1 + drift), picture - turn * (1 + drift));
      if (turn < 50) continue;
      ASSERT_EQ(sent.size(), 1U) << drift << ", turn " << turn;
      shifts[picture] = *sent.begin() - picture;
    }
    FrameNumber slips = 0;
    FrameNumber last = shifts.begin()->second;
    for (const auto& [picture, shift] : shifts) slips += std::abs(shift - std::exchange(last, shift));
    EXPECT_NEAR(static_cast<double>(slips), std::abs(drift) * 6000, drift == 0 ? 0 : 1) << drift;
  }
}

// The rest of a period is needed for what a gateway cannot know of the camera's way.
TEST(TwinStream, ACameraThatDriftsFastIsNoFurtherFromItsFramesForTheNoticeOfItsSlips) {
  for (const double drift : {-1000e-6, 1000e-6}) {
    Twins twins({60, 1}, Essence::kPicture, Timing::kNtp64);
    double furthest = 0;
    std::set<FrameNumber> shifts;
    for (int picture = 1; picture < 65 * 60; ++picture) {
      for (const FrameNumber frame : twins.send(picture * (1 + drift), -picture * drift)) {
        furthest = std::max(furthest, std::abs(static_cast<double>(frame) - picture * (1 + drift)));
        shifts.insert(frame - picture);
      }
    }
    EXPECT_LT(furthest, 0.76) << drift;
    EXPECT_EQ(shifts.size(), 5U) << drift;
  }
}

/// The frames by which each picture is numbered late, if it arrives so many periods late at both twins.
std::map<int, FrameNumber> shifts_under(const std::function<double(int)>& lateness, double jump = 0) {
  Twins twins({}, Essence::kPicture, Timing::kArrival);
  std::map<int, FrameNumber> shifts;
  double arrival = 0;
  for (int picture = 1; picture < 1000; ++picture) {
    arrival = std::max(arrival, picture + (picture < 100 ? 0 : lateness(picture)));
    for (const FrameNumber frame : twins.send(arrival, picture - arrival + (picture < 200 ? 0 : jump)))
      shifts[picture] = frame - picture;
  }
  return shifts;
}

TEST(TwinStream, ADelayThatPassesMovesAndCostsNoPicture) {
  for (const double periods : {0.8, 1.5, 6.5}) {
    for (const int pictures : {1, 6, 40}) {
      const auto shifts = shifts_under([&](int picture) { return picture < 100 + pictures ? periods : 0; });
      for (int picture = 50; picture < 1000; ++picture)
        ASSERT_TRUE(shifts.contains(picture) && shifts.at(picture) == 0)
            << periods << ", " << pictures << ": " << picture;
    }
  }
}

TEST(TwinStream, ASlipIsCalledOffIfTheDelayPasses) {
  for (const double periods : {-2.0, 0.8, 1.5, 6.5}) {
    for (const int pictures : {1, 6, 40}) {
      Twins twins({}, Essence::kPicture, Timing::kArrival);
      twins.believes_arrivals = true;
      twins.send(0);  // Neither leads until both have timed the stream.
      for (int picture = 1; picture <= 600; ++picture) {
        const double late = picture >= 100 && picture < 100 + pictures ? periods : 0;
        ASSERT_EQ(twins.send(picture + late, -late), std::set<FrameNumber>{picture})
            << periods << ", " << pictures;
      }
    }
  }
}

TEST(TwinStream, AJumpIsFollowedThoughTheDelayKeepsWandering) {
  for (const int jump : {-8, 8}) {
    const auto shifts =
        shifts_under([](int picture) { return 2 - std::abs(picture % 60 - 30) / 15.0; }, jump);
    for (int picture = 600; picture < 1000; ++picture)
      ASSERT_TRUE(shifts.contains(picture) && std::abs(shifts.at(picture)) <= 2) << jump << ": " << picture;
  }
}

/// Pictures are 150 ms late for four fifths of each second.
TEST(TwinStream, KnownBugADelayThatKeepsComingBackIsFollowed) {
  const auto shifts = shifts_under([](int picture) { return picture % 50 < 40 ? 7.5 : 0; });
  const auto slipped = std::ranges::count_if(shifts, [](const auto& each) { return each.second != 0; });
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(slipped, 0), "slipped");
}

}  // namespace
}  // namespace framelock
