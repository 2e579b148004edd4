// A version whose still takes far longer to reach one hub than any wait lasts by itself.
#include <numeric>

#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

constexpr std::size_t kStillBytes = 15 << 20;

/// Hub c is 80 ms from the others, on paths of that capacity.
drill::Drill with_far_hub(const std::string& hubs, const std::string& productions, int capacity_mbps) {
  return drill::parse_drill(fmt::format(R"(
      video = {{ mbps = 0.05 }}
      venue = [{{ name = "v1", cameras = 4 }}]
      hub = [{}]
      network = {{ delay_ms = 20, loss = 0 }}
      link = [{{ between = ["c", "*"], delay_ms = 80, capacity_mbps = {} }}]
      production = [{}])",
                                        hubs, capacity_mbps, productions));
}

std::shared_ptr<std::optional<ApplyAnswer>> begin_apply_with_still(Studio& studio, const std::string& text) {
  Node& desk = *machine_of(studio, "a/desk").node();
  ShowFile file = studio.cluster.engineer().approve(*desk.version(), text, Insistence::kAsk);
  Buffer& still = file.stills["still/slate.png"] = Buffer(kStillBytes);
  std::iota(still.begin(), still.end(), 0);
  studio.cluster.engineer().sign(file);
  auto answer = std::make_shared<std::optional<ApplyAnswer>>();
  desk.apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
  return answer;
}

const std::string kRouterInEach =
    R"({ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })";
const std::string kHomeInEach =
    R"({ name = "home", outputs = 1, hub = "a", deliver = ["a"], delay_ms = 500, routers = ["a/r1", "c/r1", "b/r1"] })";

Duration time_to_reach_far_hub(int capacity_mbps) {
  Studio studio(with_far_hub(kRouterInEach, kHomeInEach, capacity_mbps));
  const auto answer = begin_apply_with_still(studio, with_camera(text_at(studio), 5));
  return studio.world.run_until([&] { return version_at(studio, "c/r1") == 2; }, 1min);
}

TEST(LargeStills, CrossAWideLineInSecondsAndANarrowOneAPieceAtATime) {
  EXPECT_LT(time_to_reach_far_hub(1000), 8s);
  EXPECT_GT(time_to_reach_far_hub(20), 15s);
}

TEST(LargeStills, AProductionWaitsForAReplicaThatIsStillFetching) {
  Studio studio(with_far_hub(kRouterInEach, kHomeInEach, 20));
  const FrameNumber first = studio.leaving_in(0s);
  const auto answer = begin_apply_with_still(studio, with_camera(text_at(studio), 5));
  studio.world.run_until([&] { return version_at(studio, "a/r1") == 2 && version_at(studio, "b/r1") == 2; },
                         1min);
  studio.world.run_for(6s);
  ASSERT_EQ(version_at(studio, "c/r1"), 1) << "The race was not met.";
  stop(studio, {"a/r1"});
  EXPECT_THAT(await(studio, answer).frames, testing::Contains(testing::Key(kHome)));
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(LargeStills, AProductionThatIsStillFetchingAProposalIsNotTakenToBeSilent) {
  Studio studio(with_far_hub(
      R"({ name = "a" }, { name = "c" })",
      R"({ name = "home", outputs = 1, hub = "a" }, { name = "far", outputs = 1, hub = "c" })", 20));
  const ShowTime began = studio.world.now();
  const ApplyAnswer answer =
      await(studio, begin_apply_with_still(studio, without_camera(text_at(studio), 4)));
  EXPECT_EQ(answer.result, ApplyResult::kApplied);
  EXPECT_THAT(answer.objections, testing::IsEmpty());
  EXPECT_GT(studio.world.now() - began, 16s) << "The race was not met.";
}

}  // namespace
}  // namespace framelock::sim
