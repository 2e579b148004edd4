#include "router/needs.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

/// With a path of 80 ms up, and one of 50 that has been silent for this long.
Duration round_trip_after(Duration silence) {
  Show show;
  show.flows[Id{1}] = {.mbps = 30};
  LinkHealth link{.up = true};
  link.paths[1] = {.delay = 50ms, .silence = silence};
  link.paths[2] = {.up = true, .delay = 80ms};
  return time_need(show, {Id{1}, 0, kForever, Priority::kOnAir, 300ms}, Id{2}, link).round_trip;
}

TEST(Need, AResendIsHopedForByAPathThatHasOnlyJustFallenSilent) {
  EXPECT_EQ(round_trip_after(100ms), 110ms);
  EXPECT_EQ(round_trip_after(1s), 170ms);
}

TEST(Need, ACarriedCameraIsAskedForInTheNameOfTheReplicaThatMakesItWhole) {
  constexpr Id kHub{1};
  constexpr Id kOutput{2};
  Show show;
  const Production production{.routers = {Id{11}, Id{12}, Id{13}},
                              .outputs = {kOutput},
                              .carried = {Id{kMaxWorkers * 2}, Id{kMaxWorkers * 3}}};
  for (const Id router : production.routers) show.nodes[router].site = kHub;
  show.outputs[kOutput].replicas = {Id{11}, Id{12}};
  const auto named = [&](const std::vector<Id>& out_of_reach) {
    const CutList cut_list{.outputs = std::make_shared<std::map<Id, OutputCuts>>()};
    std::vector<Id> routers;
    for (const Subscription& each : frames_kept_warm(show, production, cut_list, 0, 10, kHub, out_of_reach))
      routers.push_back(each.first_replica);
    return routers;
  };
  show.protection = Protection::kDuplicate;
  EXPECT_EQ(named({}), (std::vector{Id{11}, Id{12}}));
  EXPECT_EQ(named({Id{11}}), (std::vector{Id{12}, Id{12}}));
  show.protection = Protection::kCoded;
  EXPECT_EQ(named({}), std::vector<Id>(2));
}

}  // namespace
}  // namespace framelock
