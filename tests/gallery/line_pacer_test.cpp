#include "desk/api/pictures/line_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace framelock {
namespace {

/// A viewer of 24 tiles, behind a line whose queue has no end.
struct HomeViewer {
  struct Seen {
    std::vector<Duration> ages;  ///< Since the instant was ready at the desk. In order.
    int worst_grade = 0;

    Duration age(double share) const {
      return ages.at(static_cast<std::size_t>(share * static_cast<double>(ages.size())));
    }
  };

  Seen watch(Duration span) {
    constexpr std::array<std::size_t, kTileGrades> kBytes{178'000, 72'000, 52'000, 41'000, 27'000};
    Seen seen;
    for (const MonoTime end = now + span; now < end; now += 1ms) {
      for (; !answers.empty() && answers.front().first <= now; answers.pop_front())
        pacer.note_got(now, answers.front().second);
      const FrameNumber newest = now.time_since_epoch() / 20ms;
      if (newest == shown || now.time_since_epoch() % 10ms != 0ms || !pacer.may_send(now)) continue;
      const int grade = pacer.choose_grade(kBytes[0]);
      pacer.note_sent(now, shown = newest, kBytes.at(grade));
      line_free =
          std::max(line_free, now) + from_seconds(static_cast<double>(kBytes.at(grade)) * 8e-6 / mbps);
      const MonoTime arrival = line_free + delay + scaled(jitter, std::uniform_real_distribution()(dice));
      answers.emplace_back(arrival + delay + sloth, shown);
      seen.ages.push_back(arrival.time_since_epoch() - shown * 20ms);
      seen.worst_grade = std::max(seen.worst_grade, grade);
    }
    std::ranges::sort(seen.ages);
    return seen;
  }

  double mbps = 10;
  Duration delay = 10ms;
  Duration jitter = 5ms;
  Duration sloth{};  ///< Of its answers.
  LinePacer pacer{Rate{}, true};
  MonoTime now{1h};
  MonoTime line_free;
  FrameNumber shown = 0;
  std::deque<std::pair<MonoTime, FrameNumber>> answers;
  std::mt19937 dice{1};
};

TEST(LinePacer, KeepsPicturesFreshAndMovingOnEachLine) {
  for (const double mbps : {6, 10, 20, 50}) {
    HomeViewer viewer{mbps};
    EXPECT_LT(viewer.watch(3s).ages.back(), 300ms) << mbps;
    const HomeViewer::Seen seen = viewer.watch(100s);
    EXPECT_GE(seen.ages.size(), 1800U) << mbps;
    EXPECT_LT(seen.age(0.95), 90ms) << mbps;
  }
}

TEST(LinePacer, LeavesAWideLineAloneThoughItIsLongAndUneven) {
  HomeViewer viewer{200, 80ms, 15ms};
  viewer.watch(5s);
  const HomeViewer::Seen seen = viewer.watch(100s);
  EXPECT_EQ(seen.ages.size(), 5000U);
  EXPECT_EQ(seen.worst_grade, 0);
}

TEST(LinePacer, FollowsALineDownAndUpAgain) {
  HomeViewer viewer{200};
  viewer.watch(5s);
  viewer.mbps = 10;
  viewer.watch(3s);
  EXPECT_LT(viewer.watch(10s).age(0.95), 90ms);
  viewer.mbps = 200;
  viewer.watch(10s);
  const HomeViewer::Seen seen = viewer.watch(2s);
  EXPECT_EQ(seen.ages.size(), 100U);
  EXPECT_EQ(seen.worst_grade, 0);
}

TEST(LinePacer, FollowsALineThatLosesOnlySomeOfItsRate) {
  for (const auto& [before, after] : {std::pair(200.0, 50.0), {80, 40}, {20, 14}, {10, 7}}) {
    HomeViewer viewer{before};
    viewer.watch(10s);
    viewer.mbps = after;
    viewer.watch(3s);
    EXPECT_LT(viewer.watch(20s).age(0.95), 90ms) << before;
  }
}

TEST(LinePacer, DoesNotTakeAPauseForANarrowLine) {
  for (const Duration pause : {100ms, 200ms, 400ms}) {
    HomeViewer viewer;
    viewer.watch(5s);
    for (int turn = 0; turn < 30; ++turn) {
      viewer.line_free = viewer.now + pause;
      viewer.watch(pause + 300ms);
      ASSERT_GE(viewer.watch(2s).ages.size(), 36U) << pause / 1ms << " ms, in turn " << turn;
    }
  }
}

TEST(LinePacer, KeepsItsRateThoughTheViewerIsSlowToAnswerInSpells) {
  for (unsigned seed = 0; seed < 5; ++seed) {
    HomeViewer viewer;
    viewer.dice.seed(seed);
    std::size_t instants = 0;
    for (int spell = 0; spell < 300; ++spell) {
      viewer.sloth = viewer.dice() % 3 == 0 ? static_cast<int>(20 + viewer.dice() % 60) * 1ms : 0ms;
      instants += viewer.watch(200ms).ages.size();
    }
    EXPECT_GE(instants, 18U * 60) << seed;
  }
}

TEST(LinePacer, RecoversFromAStallAndFromALongerRoute) {
  HomeViewer viewer{200};
  viewer.watch(5s);
  viewer.line_free = viewer.now + 2500ms;
  viewer.delay = 100ms;
  viewer.watch(30s);
  const HomeViewer::Seen seen = viewer.watch(2s);
  EXPECT_EQ(seen.ages.size(), 100U);
  EXPECT_EQ(seen.worst_grade, 0);
}

}  // namespace
}  // namespace framelock
