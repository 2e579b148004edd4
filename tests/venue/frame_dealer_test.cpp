#include "venue/frame_dealer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace framelock {
namespace {

struct Cameras {
  Show show;
  std::vector<Id> ids;

  void add(int count, double mbps = 300) {
    for (; count > 0; --count) {
      const Id id = ids.emplace_back(id_of("cam" + std::to_string(show.flows.size())));
      show.flows[id] = {.id = id, .mbps = mbps};
    }
  }
};

/// How many more of these frames the busiest worker has than the idlest.
int spread(const FrameDealer& dealer, const std::vector<Id>& cameras, FrameNumber frame, int workers) {
  std::vector<int> frames(workers);
  for (const Id camera : cameras) ++frames.at(dealer.worker_for(camera, frame, workers));
  return std::ranges::max(frames) - std::ranges::min(frames);
}

RC_GTEST_PROP(FrameDealer, DealsEachPeriodEvenly, (std::uint32_t frame)) {
  Cameras cameras;
  cameras.add(*rc::gen::inRange(1, 100));
  const FrameDealer dealer(cameras.show, cameras.ids, {});
  RC_ASSERT(spread(dealer, cameras.ids, frame, *rc::gen::inRange(1, kMaxWorkers + 1)) <= 1);
}

TEST(FrameDealer, KeepsTheLargestFramesApart) {
  Cameras cameras;
  std::vector<Id> large;
  for (int each = 0; each < 4; ++each) {
    cameras.add(3, 50);
    cameras.add(1, 1500);
    large.push_back(cameras.ids.back());
  }
  const FrameDealer dealer(cameras.show, cameras.ids, {});
  for (FrameNumber frame = 0; frame < 100; ++frame) EXPECT_EQ(spread(dealer, large, frame, 4), 0);
}

TEST(FrameDealer, MovesNoCameraAtAReloadAndFillsTheGaps) {
  Cameras cameras;
  cameras.add(24);
  const FrameDealer before(cameras.show, cameras.ids, {});
  cameras.ids.erase(cameras.ids.begin() + 2, cameras.ids.begin() + 7);
  const std::vector<Id> kept = cameras.ids;
  cameras.add(5, 600);
  std::ranges::reverse(cameras.ids);
  const FrameDealer after(cameras.show, cameras.ids, before);
  for (FrameNumber frame = 0; frame < 100; ++frame) {
    for (const Id id : kept) EXPECT_EQ(after.worker_for(id, frame, 8), before.worker_for(id, frame, 8));
    EXPECT_EQ(spread(after, cameras.ids, frame, 8), 0);
  }
}

// A backlog's pace rests on this.
TEST(FrameDealer, EachRoundOfACamerasFramesVisitsEveryWorker) {
  Cameras cameras;
  cameras.add(12);
  const FrameDealer dealer(cameras.show, cameras.ids, {});
  for (const Id id : cameras.ids) {
    std::set<int> visited;
    for (FrameNumber frame = 35; frame < 40; ++frame) visited.insert(dealer.worker_for(id, frame, 5));
    EXPECT_EQ(visited.size(), 5U);
  }
}

}  // namespace
}  // namespace framelock
