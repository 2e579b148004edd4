#include "drill/emulator/shares.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace framelock {
namespace {

EmulatorPlan four_nodes() {
  EmulatorPlan plan;
  for (std::uint32_t number = 1; number <= 4; ++number) {
    // The last is expected to get next to nothing, which a failure may prove wrong.
    EmulatedNode node{Id{number}, Id{1}, true, 3, {{}}, number < 4 ? 3000.0 : 1.0};
    for (const int port : {23'000, 23'010}) {
      const Address front = *Address::parse(
          fmt::format("127.{}.{}.{}:{}", 128 + (getpid() >> 8 & 63), getpid() & 255, number, port));
      node.paths.push_back({front, front.plus(100)});
    }
    plan.nodes.push_back(node);
  }
  return plan;
}

TEST(EmulatorShares, KeepAWorkersPathsTogetherAndANodesWorkersApart) {
  const EmulatorPlan plan = four_nodes();
  const Wiring wiring(plan);
  const CrewWork media = share_out(wiring, 8).at(1);
  EXPECT_GT(media.shares.size(), media.most_threads);
  for (const Share& share : media.shares) {
    std::map<Id, std::vector<int>> lanes;
    for (const Front* front : share.fronts) lanes[front->node().id].push_back(front->lane());
    for (const auto& [node, own] : lanes) EXPECT_EQ(own, std::vector(2, own.front()));
  }
}

TEST(EmulatorShares, ExpectToHoldWhatIsReplayedLater) {
  EmulatorPlan plan = four_nodes();
  plan.meddlings.push_back({.nodes = {Id{1}}, .share = 1, .extra = 80ms});
  const Wiring wiring(plan);
  const CrewWork media = share_out(wiring, 8).at(1);
  std::size_t held_bytes = 0;
  for (const Share& share : media.shares) held_bytes += share.held_bytes;
  EXPECT_GE(held_bytes, 30'000'000) << "80 ms of 3,000 Mbit/s";
}

}  // namespace
}  // namespace framelock
