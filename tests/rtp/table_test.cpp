// What a camera's table keeps together, at twin gateways and at a lone one.
#include <gmock/gmock.h>

#include "media/grain.h"
#include "rtp/free_venue.h"

namespace framelock::rtp {
namespace {

using enum FreeVenue::Kind;
using testing::SizeIs;

/// From that shot on, each picture that airs has its key, and each cue airs once, with its picture if that
/// airs. Returns how many pictures did not.
int expect_together(FreeVenue& venue, std::int64_t first) {
  const auto end = std::ssize(venue.shots);
  venue.run_for(500ms);
  int left_out = 0;
  for (std::int64_t shot = first; shot < end && !testing::Test::HasFailure(); ++shot) {
    SCOPED_TRACE(shot);
    const std::set<FrameNumber>& fill = venue.frames[kFill][shot];
    const std::set<FrameNumber>& cue = venue.frames[kData][2 * shot];
    EXPECT_EQ(venue.frames[kKey][shot], fill);
    EXPECT_THAT(cue, SizeIs(1));
    EXPECT_TRUE(fill.empty() || fill == cue);
    EXPECT_TRUE(!venue.has_second_stamp || venue.frames[kData][2 * shot + 1] == cue);
    left_out += fill.empty() ? 1 : 0;
  }
  return left_out;
}

TEST(Table, KeepsAKeyAndItsDataWithTheirFillThroughSlips) {
  for (const int gateways : {1, 2}) {
    for (const double drift : {-1000e-6, 1000e-6}) {
      FreeVenue venue({}, gateways, 1);
      venue.drift = drift;
      venue.run_for(61s);
      EXPECT_EQ(expect_together(venue, 50), drift < 0 ? 3 : 0) << gateways << " " << drift;
    }
  }
}

TEST(Table, KeepsACueWithItsPictureAtASlipThoughOneTwinHearsDataLate) {
  for (const int twin : {0, 1}) {
    FreeVenue venue({}, 2, 2);
    venue.drift = 1000e-6;
    venue.ways.at(twin).data_late = 60ms;
    venue.run_for(45s);
    EXPECT_EQ(expect_together(venue, 50), 0);
  }
}

TEST(Table, KeepsACueWithItsPictureAtASlipThoughEachTwinInTurnHasNoPictures) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    FreeVenue venue({}, 2, seed);
    venue.drift = 1000e-6;
    for (int turn = 0; turn < 4; ++turn) {
      venue.run_for(3s);
      venue.ways.at(turn % 2).loss = {1, 1, 0};
      venue.run_for(5s);
      venue.ways = {};
    }
    EXPECT_EQ(expect_together(venue, 50), 0) << seed;
  }
}

TEST(Table, KeepsTwoTimestampsOfDataInTheirFrameThoughOneTwinHearsThemUnevenly) {
  FreeVenue venue({}, 2, 3);
  venue.has_second_stamp = true;
  venue.ways[0].jitter = 25ms;
  venue.ways[0].loss.fill(0.1);
  venue.run_for(20s);
  EXPECT_EQ(expect_together(venue, 150), 0);
}

TEST(Table, OfTwinsTwoVersionsOfDataOnlyOneIsCalledWhole) {
  FreeVenue venue({}, 2, 3);
  venue.has_second_stamp = true;
  venue.run_for(2s);
  venue.data.clear();
  venue.ways[0].loss[kData] = 0.2;
  venue.run_for(10s);
  venue.ways = {};
  venue.run_for(1s);
  int with_two = 0;
  for (const auto& [frame, versions] : venue.data) {
    with_two += versions.size() == 2 ? 1 : 0;
    ASSERT_EQ(
        std::ranges::count_if(versions, [](const Buffer& data) { return !is_partial_data(data.size()); }), 1);
  }
  EXPECT_GT(with_two, 100);
}

/// Any other needs proof at twin receivers, which two faults can withhold.
TEST(Table, TwinsCallALoneCueWhole) {
  FreeVenue venue({}, 2, 3);
  venue.cue_every = 50;
  venue.run_for(2500ms);
  venue.data.clear();
  venue.run_for(10s);
  ASSERT_THAT(venue.data, SizeIs(10));
  for (const auto& [frame, versions] : venue.data) {
    ASSERT_THAT(versions, SizeIs(1));
    EXPECT_FALSE(is_partial_data(versions.begin()->size()));
  }
}

/// A PC's clock ticks 64 times a second.
TEST(Table, KeepsDataWithItsPictureUnderCoarseTimestamps) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    FreeVenue venue({}, 1 + static_cast<int>(seed % 2), seed);
    venue.stamp_step = kTicksPerSecond / 64.0;
    venue.run_for(20s);
    EXPECT_EQ(expect_together(venue, 450), 0) << seed;
  }
}

TEST(Table, AirsNothingTwiceWhileTheDelayToBothTwinsGrows) {
  for (const Duration time : {1500ms, 4000ms}) {
    FreeVenue venue({}, 2, 4);
    venue.run_for(4s);
    venue.growth = 150ms / (time / 20ms);
    venue.run_for(time);
    venue.growth = 0s;
    venue.run_for(6s);
    for (const auto& frames : venue.frames)
      EXPECT_THAT(frames, testing::Each(testing::Pair(testing::_, SizeIs(1))));
    EXPECT_EQ(expect_together(venue, std::ssize(venue.shots) - 100), 0);
  }
}

TEST(Table, OneWildTimestampCostsTwinsAtMostOneMorePicture) {
  for (const Duration wrong : {15ms, 30ms, 100ms, 1000ms, 60'000ms, -30ms, -1000ms, -60'000ms}) {
    FreeVenue venue({}, 2, 6);
    venue.run_for(3s);
    venue.jump(wrong);
    venue.run_for(20ms);
    venue.jump(-wrong);
    venue.run_for(3s);
    const auto& pictures = venue.frames[kFill];
    EXPECT_GE(std::distance(pictures.lower_bound(100), pictures.lower_bound(290)), 190 - 2) << to_ms(wrong);
  }
}

/// The timestamps gain half a period with each picture, and the second twin hears a period later.
TEST(Table, AirsNothingTwiceIfATwinThatNumbersByArrivalIsCutOff) {
  for (Duration lasting = 100ms; lasting < 2800ms; lasting += 70ms) {
    SCOPED_TRACE(to_ms(lasting));
    FreeVenue venue({}, 2, 1);
    const auto run_for = [&](Duration span) {
      for (; span > 0s; span -= 10ms) {
        venue.jump(5ms);
        venue.run_for(10ms);
      }
    };
    venue.ways[1].late = 20ms;
    run_for(5s);
    venue.ways[0].is_cut_off = true;
    run_for(lasting);
    EXPECT_TRUE(lasting < 2550ms || venue.frames[FreeVenue::kFill].contains(std::ssize(venue.shots) - 3));
    EXPECT_TRUE(lasting < 1750ms ||
                venue.frames[FreeVenue::kData].contains(2 * (std::ssize(venue.shots) - 4)))
        << "cues do not wait for the pictures";
    venue.ways[0].is_cut_off = false;
    run_for(3s);
    EXPECT_TRUE(venue.frames[FreeVenue::kData].contains(2 * (std::ssize(venue.shots) - 10)));
    for (const auto& sent : venue.frames)
      EXPECT_EQ(std::ranges::count_if(sent, [](const auto& each) { return each.second.size() > 1; }), 0);
  }
}

/// The first twin numbers a camera by arrival, since its timestamps gain half a period with each picture.
class TableTakeover : public testing::Test {
 protected:
  void run_for(Duration span) {
    for (; span > 0s; span -= 10ms) {
      venue.jump(5ms);
      venue.run_for(10ms);
    }
  }
  void TearDown() override {
    run_for(3s);
    EXPECT_TRUE(venue.frames[FreeVenue::kFill].contains(std::ssize(venue.shots) - 50));
    for (const auto& sent : venue.frames)
      EXPECT_EQ(std::ranges::count_if(sent, [](const auto& each) { return each.second.size() > 1; }), 0);
  }

  FreeVenue venue{{}, 2, 1};
};

TEST_F(TableTakeover, AirsNothingTwiceIfTheTakerHearsTheCameraFarLater) {
  run_for(3s);
  venue.ways[1].late = 700ms;
  run_for(3s);
  venue.ways[0].is_cut_off = true;
}

TEST_F(TableTakeover, AirsNothingTwiceIfOldNewsReachesTheTwinThatWasCutOff) {
  venue.ways[1].late = 20ms;
  run_for(5s);
  venue.ways[0].is_cut_off = true;
  run_for(600ms);
  venue.ways[0] = {.news_late = 600ms};
  run_for(100ms);
  venue.ways[0] = {};
}

/// Both twins hear the camera through a long queue, and the lead's drains just before it is cut off.
TEST(Table, NothingAirsTwiceIfTheWayToATwinShortensAsItIsCutOff) {
  const auto aired_twice = [](Duration drains_each_step) {
    std::ptrdiff_t twice = 0;
    for (Duration before_the_cut = 730ms; before_the_cut <= 880ms; before_the_cut += 30ms) {
      FreeVenue venue({}, 2, 1);
      const auto run_for = [&](Duration span, Duration drains = {}) {
        for (; span > 0s; span -= 10ms) {
          venue.ways[0].late = std::max(0ns, venue.ways[0].late - drains);
          venue.jump(5ms);
          venue.run_for(10ms);
        }
      };
      run_for(3s);
      venue.ways[0].late = venue.ways[1].late = 700ms;
      run_for(3s);
      run_for(before_the_cut, drains_each_step);
      venue.ways[0].is_cut_off = true;
      run_for(3s);
      for (const auto& sent : venue.frames)
        twice += std::ranges::count_if(sent, [](const auto& each) { return each.second.size() > 1; });
    }
    return twice;
  };
  ASSERT_EQ(aired_twice(0ms), 0);
  EXPECT_EQ(aired_twice(9ms), 0);
}

TEST(Table, CountsEachCueThatAJumpMakesLate) {
  FreeVenue venue({}, 2, 6);
  venue.run_for(3s);
  ASSERT_EQ(venue.late_data(0), 0);
  venue.jump(60s);
  venue.news_delay = 150ms;
  venue.run_for(3s);
  const auto& cues = venue.frames[kData];
  const auto shares_next_ones_frame = [&](const auto& cue) {
    return cues.contains(cue.first + 2) && cues.at(cue.first + 2) == cue.second;
  };
  const auto late = std::count_if(cues.lower_bound(200), cues.end(), shares_next_ones_frame);
  ASSERT_GT(late, 0);
  EXPECT_EQ(venue.late_data(0), late);
}

TEST(Table, AirsNothingTwiceBehindABacklog) {
  FreeVenue venue({}, 2, 5);
  venue.late = 600ms;
  venue.growth = -19ms;
  venue.run_for(8s);
  for (const auto& frames : venue.frames)
    EXPECT_THAT(frames, testing::Each(testing::Pair(testing::_, SizeIs(1))));
  EXPECT_EQ(expect_together(venue, 150), 0);
}

}  // namespace
}  // namespace framelock::rtp
