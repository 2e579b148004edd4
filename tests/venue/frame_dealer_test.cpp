#include "venue/frame_dealer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace framelock {
namespace {

constexpr Id kHub{1};
constexpr Id kOtherHub{2};

struct Gateway {
  explicit Gateway(int count) : workers(count), dealer(plan, count) {}

  std::vector<Id> add(int count, double mbps = 300) {
    std::vector<Id> added;
    for (; count > 0; --count) {
      const Id id = added.emplace_back(id_of("cam" + std::to_string(show.flows.size())));
      show.flows[id] = {.id = id, .source = id, .mbps = mbps};
    }
    return added;
  }
  void order(const std::vector<Id>& flows, Id hub = kHub) {
    for (const Id flow : flows) orders[flow].emplace_back().hub = hub;
    plan.publish({std::make_shared<const Show>(show), 1s, orders});
  }
  int worker_for(Id flow, FrameNumber frame) { return dealer.deal_of(frame)->worker_for(flow, frame); }
  /// How many more of these frames the busiest worker has than the idlest.
  int spread(const std::vector<Id>& flows, FrameNumber frame) {
    std::vector<int> frames(workers);
    for (const Id flow : flows) ++frames.at(worker_for(flow, frame));
    return std::ranges::max(frames) - std::ranges::min(frames);
  }

  int workers;
  Show show;
  std::map<Id, std::vector<SendOrder>> orders;
  Latest<VenuePlan> plan;
  FrameDealer dealer;
};

RC_GTEST_PROP(FrameDealer, DealsTheOrderedCamerasEvenly, (std::uint32_t frame)) {
  Gateway gateway(*rc::gen::inRange(1, kMaxWorkers + 1));
  gateway.add(*rc::gen::inRange(0, 50));
  const std::vector<Id> ordered = gateway.add(*rc::gen::inRange(1, 100));
  gateway.order(ordered);
  RC_ASSERT(gateway.spread(ordered, frame) <= 1);
}

TEST(FrameDealer, KeepsTheLargestFramesApart) {
  Gateway gateway(4);
  gateway.order(gateway.add(12, 50));
  const std::vector<Id> large = gateway.add(4, 1500);
  gateway.order(large);
  for (FrameNumber frame = 0; frame < 100; ++frame) EXPECT_EQ(gateway.spread(large, frame), 0);
}

TEST(FrameDealer, CountsACameraOnceForEachHub) {
  Gateway gateway(2);
  const std::vector<Id> cameras = gateway.add(3);
  gateway.order(cameras);
  gateway.order({cameras[0], cameras[0]});
  gateway.order({cameras[2]}, kOtherHub);
  EXPECT_EQ(gateway.worker_for(cameras[0], 7), gateway.worker_for(cameras[1], 7));
  EXPECT_NE(gateway.worker_for(cameras[0], 7), gateway.worker_for(cameras[2], 7));
}

TEST(FrameDealer, SendsASoundWithItsPicture) {
  Gateway gateway(5);
  const std::vector<Id> cameras = gateway.add(7);
  const Id sound = id_of("sound");
  gateway.show.flows[sound] = {.id = sound, .source = cameras[3], .essence = Essence::kSound, .mbps = 2};
  gateway.order(cameras);
  gateway.order({sound});
  for (FrameNumber frame = 0; frame < 50; ++frame)
    EXPECT_EQ(gateway.worker_for(sound, frame), gateway.worker_for(cameras[3], frame));
}

TEST(FrameDealer, MovesNoFrameOfARoundThatHasBegun) {
  Gateway gateway(4);
  const std::vector<Id> first = gateway.add(6);
  const std::vector<Id> later = gateway.add(8, 600);
  gateway.order(first);
  const auto all_workers = [&] {
    std::vector<int> workers;
    for (const auto& [id, flow] : gateway.show.flows) {
      for (FrameNumber frame = 40; frame < 44; ++frame) workers.push_back(gateway.worker_for(id, frame));
    }
    return workers;
  };
  const std::vector<int> before = all_workers();
  gateway.order(later);
  // An encoder's wild timestamp must not disturb the rounds of the present, or those to come.
  gateway.worker_for(first[0], 1'000'000);
  gateway.dealer.keep_only(43, 100);
  EXPECT_EQ(all_workers(), before);
  for (FrameNumber frame = 44; frame < 100; ++frame) EXPECT_EQ(gateway.spread(later, frame), 0);
}

TEST(FrameDealer, ForgetsRoundsOnBothSides) {
  Gateway gateway(4);
  gateway.order(gateway.add(2));
  const std::weak_ptr old = gateway.dealer.deal_of(3);
  const std::weak_ptr kept = gateway.dealer.deal_of(8);
  const std::weak_ptr wild = gateway.dealer.deal_of(1'000'000);
  gateway.dealer.keep_only(4, 8);
  EXPECT_TRUE(old.expired());
  EXPECT_FALSE(kept.expired());
  EXPECT_TRUE(wild.expired());
}

// A backlog's pace rests on this.
TEST(FrameDealer, EachRoundOfACamerasFramesVisitsEveryWorker) {
  Gateway gateway(5);
  const std::vector<Id> cameras = gateway.add(12);
  gateway.order({cameras.begin(), cameras.begin() + 7});
  for (const Id id : cameras) {
    std::set<int> visited;
    for (FrameNumber frame = 35; frame < 40; ++frame) visited.insert(gateway.worker_for(id, frame));
    EXPECT_EQ(visited.size(), 5U);
  }
}

}  // namespace
}  // namespace framelock
