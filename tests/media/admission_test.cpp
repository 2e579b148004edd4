#include "media/admission.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

/// A machine that can carry so many flows. Eight are on air, four on preview and twelve carried.
class Admitting : public testing::Test {
 protected:
  Admitting() {
    for (std::uint32_t place = 0; place < 24; ++place) {
      const Priority priority = place < 8    ? Priority::kOnAir
                                : place < 12 ? Priority::kPreview
                                             : Priority::kCarried;
      claims.push_back({Id{place}, {priority, place}, 1});
    }
  }

  int sent() const { return static_cast<int>(std::ranges::count_if(claims, &FlowClaim::is_sent)); }

  void run_for(Duration span, double capacity) {
    constexpr Duration kTick = 50ms;
    for (const MonoTime end = now + span; now < end; now += kTick) {
      double load = 0;
      for (const FlowClaim& claim : claims) load += claim.is_sent ? claim.load : 0;
      const double share = load / capacity;
      worker.lag = std::clamp<Duration>(worker.lag + scaled(kTick, share - 1), 0ms, 150ms);
      behind_for = worker.lag > 3ms ? behind_for + kTick : 0ms;
      worker.late = worker.too_late = {keeps_stopping ? kLastingQueue : behind_for,
                                       to_seconds(worker.lag) / to_seconds(std::max(behind_for, kTick))};
      worker.time_too_late += behind_for > 0ms ? kTick : 0ms;
      worker.cpu_time += scaled(
          kTick, only_waits ? 0.01 + 0.001 * load : own_share_of_core * (worker.lag > 0ms ? 1 : share));
      worker.busy_time += scaled(kTick, worker.lag > 0ms ? 1 : own_share_of_core * share);
      if (loses_air && worker.lag > 80ms) air_lost += 8 * kTick;
      admission.update(now, {{worker}, air_lost, 100ms, [this] { return claims; }, partners});
      const int before = sent();
      for (FlowClaim& claim : claims)
        claim.is_sent = is_covered_for || !admission.limit() || claim.rank < admission.limit();
      cuts += sent() < before ? 1 : 0;
      fewest = std::min(fewest, sent());
    }
  }

  std::vector<FlowClaim> claims;
  Admission admission;
  MonoTime now{1h};
  WorkerLoad worker;
  Duration behind_for{};
  Duration air_lost{};
  double own_share_of_core = 1;
  bool loses_air = true;
  bool is_covered_for = false;
  bool only_waits = false;
  bool keeps_stopping = false;
  int partners = 1;
  int cuts = 0;
  int fewest = 24;
};

TEST_F(Admitting, CarriedCamerasGoFirstAndThoseThatFitStay) {
  run_for(25s, 21);
  EXPECT_GE(fewest, 12);
  EXPECT_EQ(sent(), 18);
  EXPECT_EQ(cuts, 1);
  EXPECT_EQ(admission.shed().size(), 6);
}

TEST_F(Admitting, PreviewsGoBeforeAnyOutput) {
  run_for(25s, 8.5);
  EXPECT_EQ(fewest, 8);
}

TEST_F(Admitting, TheFewestOutputsGoThatWillDo) {
  run_for(2min, 6.8);
  EXPECT_EQ(fewest, 6);
  EXPECT_EQ(sent(), 6);
  EXPECT_EQ(cuts, 2);
}

TEST_F(Admitting, OutputsComeBackSoonToAWorkerThatOnlyWaitedForACore) {
  only_waits = true;
  own_share_of_core = 0.05;
  run_for(3s, 5.5);
  ASSERT_LT(fewest, 8);
  run_for(3s, 100);
  EXPECT_GE(sent(), 8);
}

TEST_F(Admitting, LargeOutputsComeBackBehindASmallOne) {
  only_waits = true;
  claims.front().load = 0.001;
  run_for(1min, 0.5);
  ASSERT_EQ(fewest, 1);
  run_for(15s, 100);
  EXPECT_GE(sent(), 8);
}

TEST_F(Admitting, AllOutputsComeBackAtOnceWhenAPartnerIsLost) {
  own_share_of_core = 0.05;
  run_for(1min, 5.5);
  run_for(500ms, 100);
  ASSERT_EQ(sent(), 5);
  partners = 0;
  run_for(50ms, 100);
  EXPECT_EQ(sent(), 8);
}

TEST_F(Admitting, AWorkerThatIsSeenToBeFullTakesNoMoreWhenAPartnerIsLost) {
  run_for(10s, 6.5);
  partners = 0;
  cuts = 0;
  run_for(5s, 6.5);
  EXPECT_EQ(sent(), 6);
  EXPECT_EQ(cuts, 0);
}

TEST_F(Admitting, RareRepeatsNeverAddUpToThePriceOfAnOutput) {
  keeps_stopping = true;
  for (int second = 0; second < 300; ++second, air_lost += 20ms) run_for(1s, 100);
  EXPECT_EQ(fewest, 8);
}

TEST_F(Admitting, ALagThatCostsNoPictureNeitherShedsMoreOutputsNorKeepsThemShed) {
  run_for(5s, 6.5);
  keeps_stopping = true;
  run_for(20s, 100);
  EXPECT_EQ(fewest, 6);
  EXPECT_EQ(sent(), 8);
}

TEST_F(Admitting, ALagThatOnlyWandersIsNotTakenToBeDraining) {
  claims.resize(8);
  worker.late = worker.too_late = {kLastingQueue};
  claims.push_back({Id{8}, {Priority::kCarried}, 1});
  for (int tick = 0; tick < 40; ++tick, now += 50ms) {
    worker.lag = 60ms - tick % 7 * 5ms;
    air_lost += 300ms;
    admission.update(now, {{worker}, air_lost, 100ms, [this] { return claims; }});
    claims.back().is_sent = false;
  }
  EXPECT_LT(admission.limit().value(), Rank{Priority::kPreview});
}

TEST_F(Admitting, NoOutputGoesForABriefOverloadOrWhileTheAirIsClean) {
  run_for(500ms, 2);
  run_for(10s, 100);
  loses_air = false;
  run_for(10s, 7);
  EXPECT_EQ(fewest, 8);
}

TEST_F(Admitting, AllComeBackAtOnceWhenTheMachineIsMuchQuickerAndOtherwiseInSteps) {
  run_for(5s, 5);
  run_for(1s, 100);
  EXPECT_EQ(admission.limit(), std::nullopt);
  run_for(5min, 100);
  run_for(5s, 20);
  cuts = 0;
  run_for(15s, 28);
  EXPECT_EQ(admission.limit(), std::nullopt);
  EXPECT_EQ(cuts, 0);
}

TEST_F(Admitting, OnSharedCoresItTriesEverMoreRarely) {
  own_share_of_core = 0.3;
  run_for(1min, 18.5);
  cuts = 0;
  run_for(5min, 18.5);
  EXPECT_LE(cuts, 5);
  EXPECT_GE(fewest, 8);
}

TEST_F(Admitting, MoreOnAirPushesIdleFlowsOutBeforeAnyWorkerFallsBehind) {
  run_for(25s, 21);
  claims.front().load = 5;
  run_for(50ms, 21);
  EXPECT_EQ(sent(), 14);
}

TEST_F(Admitting, ARouterThatOthersCoveredForHasNoLimitOnceItIsWell) {
  is_covered_for = true;
  run_for(5s, 20);
  EXPECT_GE(admission.limit(), Rank{Priority::kPreview});
  run_for(1500ms, 40);
  EXPECT_EQ(admission.limit(), std::nullopt);
}

TEST(Shortfall, OneWorkerAmongManyMustBeBehindForLonger) {
  std::vector<WorkerLoad> workers(12);
  const auto shortfall = [&] { return shortfall_of(workers, &WorkerLoad::late); };
  workers.front().late = {600ms, 0.25};
  EXPECT_EQ(shortfall(), std::nullopt);
  workers.front().late.age = 1s;
  EXPECT_EQ(shortfall(), 0.25);
  for (WorkerLoad& worker : workers) worker.late = {kLastingQueue, 0.25};
  EXPECT_NEAR(shortfall().value(), 0.25, 1e-9);
}

TEST(Limits, OneRouterOfThreeIsCoveredForUnlessAnotherIsDown) {
  constexpr Rank kCarried{Priority::kCarried};
  constexpr Rank kPreview{Priority::kPreview};
  using Limits = std::vector<std::optional<Rank>>;
  EXPECT_FALSE(is_outvoted(kCarried, Limits{kPreview, {}, {}}, 0));
  EXPECT_TRUE(is_outvoted(kCarried, Limits{kPreview, kCarried, {}}, 0));
  EXPECT_FALSE(is_outvoted(kPreview, Limits{kPreview, kCarried, {}}, 0));
  EXPECT_TRUE(is_outvoted(kPreview, Limits{kPreview, {}}, 1));
  EXPECT_FALSE(is_outvoted(kCarried, Limits(1), 2));
  EXPECT_TRUE(is_outvoted(kCarried, Limits{kCarried}, 0));
}

}  // namespace
}  // namespace framelock
