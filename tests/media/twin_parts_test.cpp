// The rows that each of two twin gateways sends.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "media/protection.h"

namespace framelock {
namespace {

constexpr std::size_t kSymbolBytes = 1388;
const Shape kFullRate(750'000, kSymbolBytes);

Route route_for(Part part, int paths = 4, Cover cover = Cover::kAnyPathOrPeer, double loss = 0.005) {
  Route route{.cover = cover, .loss = loss, .part = part};
  for (const Id peer : {Id{1}, Id{2}, Id{3}}) {
    for (int path = 1; path <= paths; ++path) route.lanes.push_back({peer, static_cast<Path>(path)});
  }
  return route;
}

Rows rows_of(const std::vector<RowShare>& shares, Path lost_path = kLan, Id lost_peer = {}) {
  Rows rows = 0;
  for (const RowShare& share : shares)
    rows |= share.lane.path == lost_path || share.lane.peer == lost_peer ? 0 : share.rows;
  return rows;
}

RC_GTEST_PROP(TwinParts, OutliveEitherTwinOrAnyPathOrRouter, (std::uint32_t turn)) {
  const int paths = *rc::gen::inRange(2, kMaxPaths + 1);
  // A frame of up to three packets may go as whole copies, like any lone gateway's.
  const Shape shape(*rc::gen::inRange<std::size_t>(3 * kSymbolBytes + 1, 2 << *rc::gen::inRange(12, 21)),
                    kSymbolBytes);
  // Each measures the loss for itself.
  const auto draw = [&](Part part) {
    return allot_rows(route_for(part, paths, Cover::kAnyPathOrPeer, *rc::gen::inRange(0, 100) / 100.0), shape,
                      turn);
  };
  const auto even = draw(Part::kEvenRows);
  const auto odd = draw(Part::kOddRows);
  RC_ASSERT((rows_of(even) & rows_of(odd)) == 0U);
  RC_ASSERT(std::min(count_rows(rows_of(even)), count_rows(rows_of(odd))) > shape.data_rows);
  for (const Lane& lane : route_for(Part::kAllRows, paths).lanes) {
    RC_ASSERT(count_rows(rows_of(even, lane.path) | rows_of(odd, lane.path)) > shape.data_rows);
    RC_ASSERT(count_rows(rows_of(even, kLan, lane.peer) | rows_of(odd, kLan, lane.peer)) > shape.data_rows);
  }
}

TEST(TwinParts, AreEachAThirdMoreThanAFullRateFrame) {
  ASSERT_EQ(kFullRate.data_rows, 13);
  for (const Part part : {Part::kEvenRows, Part::kOddRows})
    EXPECT_EQ(count_rows(rows_of(allot_rows(route_for(part), kFullRate, 0))), 17);
}

TEST(TwinParts, CostNoMoreThanOneGatewayWhenThePathsAreFull) {
  const auto rows = [](Part part) {
    return count_rows(rows_of(allot_rows(route_for(part, 4, Cover::kLossOnly), kFullRate, 0)));
  };
  EXPECT_LE(rows(Part::kEvenRows) + rows(Part::kOddRows), rows(Part::kAllRows) + 1);
}

TEST(TwinParts, AreToppedUpWithRowsThatHaveNotBeenSent) {
  for (const Part part : {Part::kEvenRows, Part::kOddRows}) {
    const Rows more = rows_of(top_up(route_for(Part::kAllRows), part, kFullRate, 0));
    EXPECT_EQ(count_rows(more), 2);
    EXPECT_EQ(more & rows_of(allot_rows(route_for(part), kFullRate, 0)), 0);
  }
}

/// A twin's route for a camera that scans, as it has measured the paths for itself.
Route narrowed(Part part, const std::vector<Duration>& usual_ways, const std::vector<Duration>& ways) {
  Route route = route_for(part, static_cast<int>(ways.size()));
  route.own_paths = paths_of_twin(part, usual_ways);
  for (Lane& lane : route.lanes) lane.way = ways[lane.path - 1];
  route.narrow(Supply::scanned({}), 80ms);
  return route;
}

RC_GTEST_PROP(TwinParts, OutliveAnyOneFailureHoweverEachJudgesThePathsAndWhetherToSlice,
              (std::uint32_t turn)) {
  const int paths = *rc::gen::inRange(2, kMaxPaths + 1);
  const auto draw_ways = [&] {
    std::vector<Duration> ways(paths);
    for (Duration& way : ways) way = *rc::gen::inRange(40, 80) * 1ms;
    return ways;
  };
  const auto usual_ways = draw_ways();
  std::vector<std::tuple<Part, Lane, std::uint32_t>> sent;
  for (const Part part : {Part::kEvenRows, Part::kOddRows}) {
    const Route route = narrowed(part, usual_ways, draw_ways());
    const bool slices = *rc::gen::arbitrary<bool>();
    for (std::uint32_t index = 0; slices && index < kFullRate.symbols; ++index) {
      for (const Lane& lane : lanes_for_slice(route, turn, index / 32)) sent.emplace_back(part, lane, index);
    }
    for (const RowShare& share :
         slices ? parity_after_slices(route, kFullRate, turn) : allot_rows(route, kFullRate, turn)) {
      for (const std::uint32_t index : kFullRate.indexes(share.rows))
        sent.emplace_back(part, share.lane, index);
    }
  }
  const auto least_spare = [&](Part lost_twin, Path lost_path, Id lost_peer) {
    std::vector<Rows> held(kFullRate.blocks);
    for (const auto& [part, lane, index] : sent) {
      if (part != lost_twin && lane.path != lost_path && lane.peer != lost_peer)
        held[kFullRate.block_of(index)] |= kFullRate.row_of(index);
    }
    for (auto index = kFullRate.symbols; kFullRate.is_padding(index); ++index)
      held[kFullRate.block_of(index)] |= kFullRate.row_of(index);
    return static_cast<int>(count_rows(std::ranges::min(held, {}, count_rows)) - kFullRate.data_rows);
  };
  for (const Part twin : {Part::kEvenRows, Part::kOddRows}) RC_ASSERT(least_spare(twin, kLan, Id{}) >= 4);
  for (Path path = 1; path <= paths; ++path) RC_ASSERT(least_spare(Part::kAllRows, path, Id{}) >= 4);
  for (const Id peer : {Id{1}, Id{2}, Id{3}}) RC_ASSERT(least_spare(Part::kAllRows, kLan, peer) >= 4);
}

}  // namespace
}  // namespace framelock
