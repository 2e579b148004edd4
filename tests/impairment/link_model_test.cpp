#include <gtest/gtest.h>

#include <cmath>

#include "impairment/network_model.h"

namespace framelock {
namespace {

using Kind = NetworkEvent::Kind;

/// Where a packet comes from, or goes to.
struct Place {
  Id site{};
  Id node{};
};

/// As the emulator and the simulator use the model.
Fate carry(NetworkModel& network, MonoTime now, Place from, Place to, Path path, std::size_t payload_bytes) {
  LinkModel* link = network.link({from.site, to.site, path});
  return network.passage(now, from.node, to.node, path, link).carry(payload_bytes);
}

constexpr Place kVenue{Id{1}, Id{11}};
constexpr Place kHub{Id{2}, Id{21}};
constexpr Place kNeighbour{Id{2}, Id{22}};
constexpr Place kOtherHub{Id{3}, Id{31}};
constexpr MonoTime kZero{1000s};
constexpr std::size_t kPayloadBytes = 1222;  // 10,000 bits with its headers.

NetworkPlan plan_of(LinkSettings settings, std::vector<NetworkEvent> events = {}) {
  NetworkPlan plan{.events = std::move(events)};
  for (const Place from : {kVenue, kHub, kOtherHub}) {
    for (const Place to : {kVenue, kHub, kOtherHub}) {
      for (Path path = 1; path <= 2 && from.site != to.site; ++path) {
        settings.name = {from.site, to.site, path};
        plan.links.push_back(settings);
      }
    }
  }
  return plan;
}

/// What became of evenly spaced packets from the venue to the hub.
struct Trial {
  std::vector<Fate> fates;
  std::vector<double> delays_ms;
  double lost = 0;
  double mean_run = 0;
  double overtaken = 0;

  Trial(const NetworkPlan& plan, int count, Duration gap) {
    NetworkModel network(plan);
    network.start(kZero);
    int runs = 0;
    MonoTime latest;
    for (MonoTime now = kZero; std::ssize(fates) < count; now += gap) {
      const Fate fate = carry(network, now, kVenue, kHub, 1, kPayloadBytes);
      if (fate.copies == 0) {
        lost += 1;
        runs += fates.empty() || fates.back().copies > 0 ? 1 : 0;
      } else {
        delays_ms.push_back(to_ms(fate.arrivals[0] - now));
        overtaken += fate.arrivals[0] < latest ? 1 : 0;
        latest = std::max(latest, fate.arrivals[0]);
      }
      fates.push_back(fate);
    }
    mean_run = lost / runs;
    lost /= count;
    overtaken /= count;
    std::sort(delays_ms.begin(), delays_ms.end());
  }

  double delay_ms(double quantile) const {
    return delays_ms[static_cast<std::size_t>(quantile * static_cast<double>(delays_ms.size() - 1))];
  }
  double share(auto predicate) const {
    return static_cast<double>(std::count_if(fates.begin(), fates.end(), predicate)) /
           static_cast<double>(fates.size());
  }
};

Drop drop_of(const NetworkEvent& event, Place from, Place to, Path path, Duration after_zero = 0s) {
  NetworkModel network(plan_of({}, {event}));
  network.start(kZero);
  return carry(network, kZero + after_zero, from, to, path, kPayloadBytes).drop;
}

TEST(LinkModel, LosesItsShareInRunsOfItsLength) {
  for (const auto& [loss, burst] : {std::pair{0.005, 4.0}, {0.01, 1.0}, {0.2, 30.0}}) {
    const Trial trial(plan_of({.loss = loss, .loss_burst = burst}), 1'000'000, 1us);
    EXPECT_NEAR(trial.lost, loss, loss * 0.1);
    EXPECT_NEAR(trial.mean_run, burst, burst * 0.1);
  }
}

TEST(LinkModel, KeepsAShareOfLossThatIsTooHighForItsRuns) {
  EXPECT_NEAR(Trial(plan_of({.loss = 0.9, .loss_burst = 1}), 100'000, 1us).lost, 0.9, 0.01);
  EXPECT_EQ(Trial(plan_of({.loss = 1}), 1000, 1us).lost, 1);
  EXPECT_EQ(Trial(plan_of({.loss = 0}), 1000, 1us).lost, 0);
}

TEST(LinkModel, JitterIsUniformAndKeepsOrderAtAnyLoad) {
  for (const Duration gap : {Duration(10us), Duration(20ms)}) {
    const Trial trial(plan_of({.delay = 50ms, .jitter = 5ms}), 1'000'000, gap);
    EXPECT_EQ(trial.overtaken, 0);
    EXPECT_GE(trial.delay_ms(0), 50);
    EXPECT_LE(trial.delay_ms(1), 55);
    for (const double share : {0.01, 0.25, 0.5, 0.75, 0.99})
      EXPECT_NEAR(trial.delay_ms(share), 50 + 5 * share, 0.2);
  }
}

TEST(LinkModel, CountsHeadersAgainstTheMtu) {
  NetworkModel network(plan_of({.mtu = 1400}));
  EXPECT_EQ(carry(network, kZero, kVenue, kHub, 1, 1372).drop, Drop::kNone);
  EXPECT_EQ(carry(network, kZero, kVenue, kHub, 1, 1373).drop, Drop::kTooLarge);
}

TEST(LinkModel, TheSeedFixesEveryDraw) {
  NetworkPlan plan = plan_of({.jitter = 5ms, .loss = 0.1});
  const Trial first(plan, 1000, 1ms);
  EXPECT_EQ(first.delays_ms, Trial(plan, 1000, 1ms).delays_ms);
  plan.seed += 1;
  EXPECT_NE(first.delays_ms, Trial(plan, 1000, 1ms).delays_ms);
}

TEST(LinkModel, JudgingByTheBatchGivesEachPacketItsOwnFate) {
  constexpr std::size_t kBatch = 44;
  const NetworkPlan plan =
      plan_of({.delay = 20ms, .jitter = 5ms, .loss = 0.02, .loss_burst = 4},
              {{.kind = Kind::kLoss, .at = 100ms, .lasts = 50ms, .site = kHub.site, .share = 0.2},
               {.kind = Kind::kJitter, .at = 200ms, .lasts = 50ms, .site = kHub.site, .extra = 9ms},
               {.kind = Kind::kCorrupt, .at = 300ms, .lasts = 50ms, .site = kHub.site, .share = 0.1},
               {.kind = Kind::kDuplicate, .at = 400ms, .lasts = 50ms, .site = kHub.site, .share = 0.1}});
  std::size_t joined = 0;
  const auto fates = [&](bool is_by_batch) {
    NetworkModel network(plan);
    network.start(kZero);
    std::vector<std::tuple<int, int, MonoTime>> all;
    for (MonoTime now = kZero; now < kZero + 500ms; now += 1ms) {
      Passage passage =
          network.passage(now, kVenue.node, kHub.node, 1, network.link({kVenue.site, kHub.site, 1}));
      for (std::size_t left = kBatch; left > 0;) {
        const Fate fate = passage.carry(kPayloadBytes);
        const std::size_t more = is_by_batch && fate.copies == 1 ? passage.carry_alike(left - 1) : 0;
        all.insert(all.end(), 1 + more, {fate.copies, fate.corrupt_mask, fate.arrivals[0]});
        left -= 1 + more;
        joined += more;
      }
    }
    return all;
  };
  EXPECT_EQ(fates(true), fates(false));
  EXPECT_GT(joined, 250 * kBatch);
}

TEST(LinkModel, SpikesKeepOrderAndChangeNoOtherDraw) {
  NetworkPlan plan = plan_of({.delay = 50ms, .jitter = 5ms, .loss = 0.01});
  const Trial even(plan, 200'000, 500us);
  plan.trouble.spikes.per_minute = 600;  // So many that some overlap.
  const Trial spiky(plan, 200'000, 500us);
  EXPECT_EQ(spiky.overtaken, 0);
  EXPECT_NEAR(spiky.delay_ms(1), 50 + 5 + 50, 3);
  EXPECT_TRUE(std::ranges::equal(even.fates, spiky.fates, {}, &Fate::drop, &Fate::drop));
}

TEST(LinkModel, OutagesTakeTheirShareOfTheTimeFromTheEventsZeroOn) {
  NetworkPlan plan = plan_of({});
  plan.trouble.outages = {12, 100ms, 100ms};
  const Trial trial(plan, 1'000'000, 10ms);
  EXPECT_NEAR(trial.lost, 0.01, 0.001);  // Half of them are on the other path.
  EXPECT_NEAR(trial.mean_run, 10, 0.3);

  plan.trouble.outages = {600, 10s, 10s};
  NetworkModel network(plan);
  EXPECT_EQ(carry(network, kZero + 5s, kVenue, kHub, 1, kPayloadBytes).drop, Drop::kNone);
  network.start(kZero);
  EXPECT_EQ(carry(network, kZero + 6s, kVenue, kHub, 1, kPayloadBytes).drop, Drop::kCut);
}

TEST(NetworkEvents, JitterHoldsEachPacketOnItsOwnAndAddsToDelaySteps) {
  const NetworkEvent step{.kind = Kind::kDelay, .site = kHub.site, .extra = 15ms};
  const NetworkEvent jitter{.kind = Kind::kJitter, .site = kVenue.site, .extra = 150ms};
  const Trial trial(plan_of({.delay = 20ms}, {step, step, jitter}), 100'000, 0ns);
  EXPECT_GT(trial.overtaken, 0.9);
  for (const double share : {0.0, 0.5, 1.0}) EXPECT_NEAR(trial.delay_ms(share), 50 + 150 * share, 1);
}

TEST(NetworkEvents, LossReplacesTheLinksOwnAndAddsToOtherEvents) {
  const NetworkEvent loss{.kind = Kind::kLoss, .site = kHub.site, .share = 0.1, .loss_burst = 8};
  const Trial one(plan_of({.loss = 0.5}, {loss}), 500'000, 1us);
  EXPECT_NEAR(one.lost, 0.1, 0.01);
  EXPECT_NEAR(one.mean_run, 8, 0.5);
  EXPECT_NEAR(Trial(plan_of({}, {loss, loss}), 500'000, 1us).lost, 0.19, 0.01);
}

TEST(NetworkEvents, DuplicatesAndCorruptsTheirShares) {
  const Trial trial(plan_of({}, {{.kind = Kind::kDuplicate, .site = kHub.site, .share = 0.2},
                                 {.kind = Kind::kCorrupt, .site = kHub.site, .share = 0.05}}),
                    100'000, 1us);
  EXPECT_NEAR(trial.share([](const Fate& fate) { return fate.copies == 2; }), 0.2, 0.005);
  EXPECT_NEAR(trial.share([](const Fate& fate) { return fate.corrupt_mask != 0; }), 0.05, 0.005);
  EXPECT_EQ(trial.share([](const Fate& fate) { return fate.corrupt_at < kPayloadBytes; }), 1);
}

TEST(NetworkEvents, ALimitFillsItsQueueAndThenDropsTheExcess) {
  const NetworkEvent limit{.kind = Kind::kLimit, .site = kVenue.site, .mbps = 100, .queue = 40ms};
  const Trial over(plan_of({.delay = 10ms, .jitter = 1ms}, {limit}), 200'000, 50us);
  EXPECT_NEAR(over.lost, 0.5, 0.005);
  EXPECT_NEAR(over.delay_ms(0.5), 50.5, 0.3);
  EXPECT_EQ(over.overtaken, 0);
  const Trial under(plan_of({.delay = 10ms}, {limit}), 10'000, 101us);
  EXPECT_EQ(under.lost, 0);
  EXPECT_NEAR(under.delay_ms(1), 10.1, 0.001);
}

TEST(NetworkEvents, ASitesLimitIsOneQueueForEachPathOutOfIt) {
  NetworkModel network(plan_of({}, {{.kind = Kind::kLimit, .site = kVenue.site, .mbps = 10}}));
  network.start(kZero);
  const auto delay = [&](Place from, Place to, Path path) {
    return carry(network, kZero, from, to, path, kPayloadBytes).arrivals[0] - kZero;
  };
  EXPECT_EQ(delay(kVenue, kHub, 1), 1ms);
  EXPECT_EQ(delay(kVenue, kOtherHub, 1), 2ms);
  EXPECT_EQ(delay(kVenue, kHub, 2), 1ms);
  EXPECT_EQ(delay(kHub, kVenue, 1), 0ms);
}

TEST(NetworkEvents, TouchOnlyTheirOwnLinksAndTime) {
  NetworkEvent cut{.at = 1s, .lasts = 2s, .site = kHub.site, .paths = {1}};
  EXPECT_EQ(drop_of(cut, kVenue, kHub, 1, 1s - 1ns), Drop::kNone);
  EXPECT_EQ(drop_of(cut, kVenue, kHub, 1, 1s), Drop::kCut);
  EXPECT_EQ(drop_of(cut, kVenue, kHub, 1, 3s), Drop::kNone);
  EXPECT_EQ(drop_of(cut, kHub, kOtherHub, 1, 2s), Drop::kCut);
  EXPECT_EQ(drop_of(cut, kVenue, kHub, 2, 2s), Drop::kNone);
  EXPECT_EQ(drop_of(cut, kVenue, kOtherHub, 1, 2s), Drop::kNone);
  cut.other = kOtherHub.site;
  cut.one_way = true;
  EXPECT_EQ(drop_of(cut, kHub, kOtherHub, 1, 2s), Drop::kCut);
  EXPECT_EQ(drop_of(cut, kOtherHub, kHub, 1, 2s), Drop::kNone);
  EXPECT_EQ(drop_of(cut, kHub, kVenue, 1, 2s), Drop::kNone);
}

TEST(NetworkEvents, NoneHappensBeforeTheZeroIsKnown) {
  NetworkModel network(plan_of({}, {{.site = kHub.site}}));
  EXPECT_EQ(carry(network, kZero, kVenue, kHub, 1, kPayloadBytes).drop, Drop::kNone);
}

TEST(NetworkEvents, IsolationReachesInsideTheSite) {
  const NetworkEvent isolate{.kind = Kind::kIsolate, .nodes = {kHub.node}};
  EXPECT_EQ(drop_of(isolate, kHub, kNeighbour, kLan), Drop::kIsolated);
  EXPECT_EQ(drop_of(isolate, kNeighbour, kHub, kLan), Drop::kIsolated);
  EXPECT_EQ(drop_of(isolate, kVenue, kHub, 2), Drop::kIsolated);
  EXPECT_EQ(drop_of(isolate, kVenue, kNeighbour, 2), Drop::kNone);
}

TEST(NodeEvents, HitOneMachineOnEveryPathAndItsLanInTheDirectionsNamed) {
  for (const auto& [one_way, inbound] : {std::pair{false, false}, {true, false}, {false, true}}) {
    const NetworkEvent cut{.one_way = one_way, .nodes = {kHub.node}, .inbound = inbound};
    for (const auto& [peer, path] : {std::pair{kNeighbour, kLan}, {kVenue, 1}, {kOtherHub, 2}}) {
      EXPECT_EQ(drop_of(cut, kHub, peer, path), inbound ? Drop::kNone : Drop::kCut);
      EXPECT_EQ(drop_of(cut, peer, kHub, path), one_way ? Drop::kNone : Drop::kCut);
    }
    EXPECT_EQ(drop_of(cut, kVenue, kNeighbour, 1), Drop::kNone);
    EXPECT_EQ(drop_of(cut, kHub, kHub, kLan), Drop::kNone);
  }
  const NetworkEvent one_path{.paths = {2}, .nodes = {kHub.node}};
  EXPECT_EQ(drop_of(one_path, kVenue, kHub, 2), Drop::kCut);
  EXPECT_EQ(drop_of(one_path, kVenue, kHub, 1), Drop::kNone);
  EXPECT_EQ(drop_of(one_path, kNeighbour, kHub, kLan), Drop::kNone);
}

TEST(NodeEvents, AddUpWithTheLinkAndTheOtherMachine) {
  NetworkModel network(
      plan_of({.delay = 20ms}, {{.kind = Kind::kDelay, .extra = 3ms, .nodes = {kVenue.node, kHub.node}},
                                {.kind = Kind::kDuplicate, .share = 1, .nodes = {kVenue.node}},
                                {.kind = Kind::kCorrupt, .share = 1, .nodes = {kHub.node}}}));
  network.start(kZero);
  const Fate fate = carry(network, kZero, kVenue, kHub, 1, kPayloadBytes);
  EXPECT_EQ(fate.copies, 2);
  EXPECT_EQ(fate.arrivals, (std::array{kZero + 26ms, kZero + 26ms}));
  EXPECT_NE(fate.corrupt_mask, 0);
}

TEST(NodeEvents, LossReplacesTheLinksOwn) {
  const Trial trial(plan_of({.loss = 0.5}, {{.kind = Kind::kLoss, .share = 0.2, .nodes = {kHub.node}}}),
                    20'000, 10us);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(trial.fates, Drop::kLoss, &Fate::drop)), 4000, 300);
}

TEST(NodeEvents, ALimitIsOneQueueForAllThatTheMachineGets) {
  NetworkModel network(
      plan_of({.delay = 60ms}, {{.kind = Kind::kLimit, .mbps = 10, .queue = 2ms, .nodes = {kHub.node}}}));
  network.start(kZero);
  const auto send = [&](Place from, Place to, Path path) {
    return carry(network, kZero, from, to, path, kPayloadBytes);
  };
  EXPECT_EQ(send(kVenue, kHub, 1).arrivals[0], kZero + 61ms);
  EXPECT_EQ(send(kNeighbour, kHub, kLan).arrivals[0], kZero + 2ms);
  EXPECT_EQ(send(kOtherHub, kHub, 2).arrivals[0], kZero + 63ms);
  EXPECT_EQ(send(kNeighbour, kHub, kLan).drop, Drop::kQueueFull);
  EXPECT_EQ(send(kHub, kNeighbour, kLan).arrivals[0], kZero);
}

}  // namespace
}  // namespace framelock
