#include "media/protection.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "media/sender.h"

namespace framelock {
namespace {

constexpr std::size_t kSymbolBytes = 1388;
const Shape kFullRate(750'000, kSymbolBytes);

Route route_of(int paths, int peers, Cover cover, double loss = 0.005) {
  Route route{.cover = cover, .loss = loss};
  for (int peer = 1; peer <= peers; ++peer) {
    for (int path = 1; path <= paths; ++path) route.lanes.push_back({Id(peer), static_cast<Path>(path)});
  }
  return route;
}

double bytes_ratio(const Route& route, const Shape& shape = kFullRate) {
  double packets = 0;
  for (const RowShare& share : allot_rows(route, shape, 0)) packets += shape.indexes(share.rows).size();
  return packets / shape.symbols;
}

Shape draw_shape() {
  return {*rc::gen::inRange<std::size_t>(1, 2 << *rc::gen::inRange(8, 21)), kSymbolBytes};
}

std::uint32_t rows_without(const std::vector<RowShare>& shares, Path path, Id peer) {
  Rows rows = 0;
  for (const RowShare& share : shares)
    rows |= share.lane.path == path || share.lane.peer == peer ? 0 : share.rows;
  return count_rows(rows);
}

RC_GTEST_PROP(Protection, EnoughRowsOutliveAnyOnePathOrHolder, (std::uint32_t turn, bool duplicate)) {
  const int paths = *rc::gen::inRange(2, kMaxPaths + 1);
  const int peers = *rc::gen::inRange(1, 4);
  Route route = route_of(paths, peers, Cover::kAnyPathOrPeer, *rc::gen::inRange(0, 100) / 100.0);
  route.protection = duplicate ? Protection::kDuplicate : Protection::kCoded;
  route.first_replica = Id(*rc::gen::inRange(0, 4));
  const Shape shape = draw_shape();
  const auto shares = allot_rows(route, shape, turn);
  for (const Lane& lane : route.lanes) {
    RC_ASSERT(rows_without(shares, lane.path, Id{}) >= shape.data_rows);
    RC_ASSERT(peers == 1 || rows_without(shares, kLan, lane.peer) >= shape.data_rows);
  }
}

RC_GTEST_PROP(Protection, ADeadHolderLeavesAFrameOnThreePaths, (std::uint32_t turn, bool duplicate)) {
  Route route = route_of(*rc::gen::inRange(4, kMaxPaths + 1), *rc::gen::inRange(2, 4), Cover::kAnyPathOrPeer);
  route.protection = duplicate ? Protection::kDuplicate : Protection::kCoded;
  const auto shares = allot_rows(route, draw_shape(), turn);
  for (const Id dead : route.peers()) {
    std::set<Path> paths;
    for (const RowShare& share : shares) {
      if (share.lane.peer != dead && share.rows != 0) paths.insert(share.lane.path);
    }
    RC_ASSERT(paths.size() >= 3U);
  }
}

// On full paths, the one with the most to carry overflows while the others have room.
RC_GTEST_PROP(Protection, OverARoundOfFramesEveryPathCarriesTheSame, (bool is_lean)) {
  const int paths = *rc::gen::inRange(2, kMaxPaths + 1);
  const Route route = route_of(paths, *rc::gen::inRange(1, 4), is_lean ? Cover::kLossOnly : Cover::kAnyPath,
                               *rc::gen::inRange(0, 10) / 100.0);
  const Shape shape = draw_shape();
  std::map<Path, std::size_t> packets;
  for (std::size_t turn = 0; turn < route.lanes.size(); ++turn) {
    for (const RowShare& share : allot_rows(route, shape, turn))
      packets[share.lane.path] += shape.indexes(share.rows).size();
  }
  for (const auto& [path, count] : packets) RC_ASSERT(count == packets.at(1));
}

Rows rows_on(const std::vector<RowShare>& shares, Path path) {
  Rows rows = 0;
  for (const RowShare& share : shares) rows |= share.lane.path == path ? share.rows : 0;
  return rows;
}

TEST(Protection, EachOfTwoPathsCarriesTheDataAndParityOfItsOwn) {
  const auto shares = allot_rows(route_of(2, 3, Cover::kAnyPathOrPeer), kFullRate, 0);
  EXPECT_EQ(rows_on(shares, 1) & rows_on(shares, 2), first_rows(kFullRate.data_rows));
  for (const Path path : {1, 2}) EXPECT_GT(count_rows(rows_on(shares, path)), kFullRate.data_rows + 2);
}

RC_GTEST_PROP(Protection, PathsThatFailTogetherEachCarryAllThatAShorterDelayWouldGiveThem,
              (std::uint32_t turn)) {
  const int peers = *rc::gen::inRange(1, 4);
  Route route = route_of(*rc::gen::inRange(3, kMaxPaths + 1), peers, Cover::kAnyPathOrPeer);
  route.covers_two_paths = true;
  const Shape shape = draw_shape();
  const auto shares = allot_rows(route, shape, turn);
  const auto hurried = allot_rows(route_of(2, peers, Cover::kAnyPathOrPeer), shape, turn);
  for (const Path path : {1, 2}) RC_ASSERT(rows_on(shares, path) == rows_on(hurried, path));
  RC_ASSERT(count_rows(rows_on(shares, 3)) >= shape.data_rows);
}

RC_GTEST_PROP(Protection, APathInDoubtCarriesAWholeCopyAndTakesNothingFromTheOther, (std::uint32_t turn)) {
  Route route = route_of(2, 3, Cover::kAnyPathOrPeer);
  for (Lane& lane : route.lanes) lane.is_in_doubt = lane.path == 2;
  const Shape shape = draw_shape();
  const auto shares = allot_rows(route, shape, turn);
  RC_ASSERT(rows_on(shares, 1) == rows_on(allot_rows(route_of(1, 3, Cover::kAnyPathOrPeer), shape, turn), 1));
  RC_ASSERT(count_rows(rows_on(shares, 2)) >= shape.data_rows);
}

TEST(Protection, AnOddWholeCopyGoesToTheRouterThatMakesTheFrameWhole) {
  Route route = route_of(4, 3, Cover::kAnyPathOrPeer);
  route.protection = Protection::kDuplicate;
  route.first_replica = Id{2};
  const Rows data = first_rows(kFullRate.data_rows);
  for (std::uint64_t turn = 0; turn < route.lanes.size(); ++turn) {
    std::multiset<Id> holders;
    for (const RowShare& share : allot_rows(route, kFullRate, turn)) {
      if ((share.rows & data) == data) holders.insert(share.lane.peer);
    }
    EXPECT_EQ(holders, (std::multiset{Id{1}, Id{2}, Id{2}, Id{3}})) << turn;
  }
}

TEST(Protection, WholeCopiesComeWithALittleParityForTheirHoles) {
  for (const int peers : {1, 3}) {
    Route route = route_of(4, peers, Cover::kAnyPathOrPeer);
    route.protection = Protection::kDuplicate;
    EXPECT_NEAR(bytes_ratio(route), 4.085, 0.01);
    EXPECT_EQ(bytes_ratio(route, {6 * kSymbolBytes, kSymbolBytes}), 5);
  }
}

TEST(Protection, AFullRateCameraCostsTwiceItsBytesAndLessUnderCongestion) {
  EXPECT_NEAR(bytes_ratio(route_of(4, 3, Cover::kAnyPathOrPeer)), 2.01, 0.01);
  EXPECT_NEAR(bytes_ratio(route_of(4, 1, Cover::kAnyPath)), 2.01, 0.01);
  EXPECT_LT(bytes_ratio(route_of(4, 3, Cover::kLossOnly)), 1.4);
  EXPECT_EQ(bytes_ratio({.lanes = {{Id{1}, kLan}}}), 1);
  EXPECT_EQ(bytes_ratio({}), 0);
}

// A run of loss takes one symbol from each of several blocks, so it is these packets that it must not use up.
TEST(Protection, ADeadRouterLeavesALargeFrameAThirdOfItsPacketsToSpare) {
  for (const std::size_t bytes : {375'000, 750'000, 2'000'000}) {
    const Shape shape(bytes, kSymbolBytes);
    for (const Id dead : {Id{1}, Id{2}, Id{3}}) {
      std::size_t left = 0;
      for (const RowShare& share : allot_rows(route_of(4, 3, Cover::kAnyPathOrPeer), shape, 0))
        left += share.lane.peer != dead ? shape.indexes(share.rows).size() : 0;
      EXPECT_GT(static_cast<double>(left) / shape.symbols, 1.3) << bytes;
    }
  }
}

TEST(Protection, ABareCopyOfASmallFrameIsFarSmallerThanALeanOne) {
  const Shape shape(20 * kSymbolBytes, kSymbolBytes);
  Route route = route_of(4, 3, Cover::kLossOnly, 0.007);
  EXPECT_GT(bytes_ratio(route, shape), 2);
  route.is_bare = true;
  EXPECT_NEAR(bytes_ratio(route, shape), 1.6, 0.01);
}

TEST(Protection, AFewPacketsGoWholeToEveryHolderUnlessThePathsAreFewOrLossy) {
  const auto is_whole_at_every_holder = [](const Route& route, std::size_t symbols) {
    const Shape shape(symbols * kSymbolBytes, kSymbolBytes);
    std::set<Id> served;
    for (const RowShare& share : allot_rows(route, shape, 0)) {
      if (share.rows == first_rows(shape.data_rows)) served.insert(share.lane.peer);
    }
    return served.size() == 3;
  };
  for (const std::size_t symbols : {1, 2, 3, 4})
    EXPECT_TRUE(is_whole_at_every_holder(route_of(4, 3, Cover::kAnyPathOrPeer), symbols));
  EXPECT_FALSE(is_whole_at_every_holder(route_of(4, 3, Cover::kAnyPathOrPeer), 5));
  EXPECT_FALSE(is_whole_at_every_holder(route_of(3, 3, Cover::kAnyPathOrPeer), 3));
  EXPECT_FALSE(is_whole_at_every_holder(route_of(4, 3, Cover::kAnyPathOrPeer, 0.01), 3));
}

TEST(Protection, HeavierLossSmallerFramesAndFewerPathsGetMoreParity) {
  const double usual = bytes_ratio(route_of(4, 3, Cover::kAnyPathOrPeer));
  EXPECT_GT(bytes_ratio(route_of(4, 3, Cover::kAnyPathOrPeer, 0.1)), usual);
  EXPECT_GT(bytes_ratio(route_of(4, 3, Cover::kAnyPathOrPeer), {5000, kSymbolBytes}), usual);
  EXPECT_GT(bytes_ratio(route_of(2, 3, Cover::kAnyPathOrPeer)), usual);
}

RC_GTEST_PROP(Parcels, GiveEachLaneItsRowsAndSealEachSymbolOnce, (const std::vector<Rows>& rows)) {
  const Shape shape(*rc::gen::inRange(1, 100'000), kSymbolBytes);
  std::vector<RowShare> shares;
  shares.reserve(rows.size());
  for (const Rows each : rows) shares.push_back({{Id(shares.size())}, each});
  std::vector<std::set<std::uint32_t>> got(shares.size());
  std::set<std::uint32_t> committed;
  for (const SymbolGroup& group : group_symbols(shares, shape)) {
    for (const std::uint32_t index : group.indexes) {
      RC_ASSERT(committed.insert(index).second);
      for (const Lane& lane : group.lanes) got[static_cast<std::size_t>(lane.peer)].insert(index);
    }
  }
  for (std::size_t i = 0; i < shares.size(); ++i)
    RC_ASSERT(std::ranges::equal(got[i], shape.indexes(rows[i])));
}

TEST(Protection, APathsLanesTakeTurnsInWholeRows) {
  const auto shares = allot_rows(route_of(4, 3, Cover::kAnyPathOrPeer), kFullRate, 0);
  std::map<Path, Id> last_peer;
  std::size_t packets = 0;
  for (const SymbolGroup& group : interleave(shares, kFullRate, kSymbolBytes)) {
    const Lane& lane = group.lanes.at(0);
    EXPECT_NE(std::exchange(last_peer[lane.path], lane.peer), lane.peer);
    EXPECT_EQ(group.indexes, kFullRate.indexes(kFullRate.row_of(group.indexes.front())));
    packets += group.indexes.size();
  }
  EXPECT_EQ(packets, 1087);
  // The short rows of a small frame still fill a batch.
  const Shape small(100'000, kSymbolBytes);
  EXPECT_EQ(
      interleave(allot_rows(route_of(4, 3, Cover::kAnyPathOrPeer), small, 0), small, kSymbolBytes).size(),
      12);
}

using Carried = std::map<Path, std::vector<std::pair<Id, std::uint32_t>>>;

/// Each path's symbols in order, with the first peer that each goes to.
Carried carried_by(const std::vector<SymbolGroup>& groups) {
  Carried carried;
  for (const SymbolGroup& group : groups) {
    std::set<Path> paths;
    for (const Lane& lane : group.lanes) {
      if (!paths.insert(lane.path).second) continue;
      for (const std::uint32_t index : group.indexes) carried[lane.path].emplace_back(lane.peer, index);
    }
  }
  return carried;
}

// That order sets what a long run of loss can take from a block.
RC_GTEST_PROP(Batches, LeaveEachPathsPacketsInTheOrderOfTheTable, (std::uint32_t turn, bool duplicate)) {
  Route route = route_of(*rc::gen::inRange(1, 5), *rc::gen::inRange(1, 4), Cover::kAnyPathOrPeer);
  route.protection = duplicate ? Protection::kDuplicate : Protection::kCoded;
  const Shape shape(*rc::gen::inRange(400'000, 4'000'000), kSymbolBytes);
  const auto shares = allot_rows(route, shape, turn);
  RC_ASSERT(carried_by(interleave(shares, shape, kSymbolBytes)) ==
            carried_by(group_symbols(shares, shape, 1)));
}

TEST(Batches, AreFullWhereOneLaneHasAPathToItself) {
  const auto groups =
      interleave(allot_rows(route_of(4, 1, Cover::kAnyPath), kFullRate, 0), kFullRate, kSymbolBytes);
  EXPECT_EQ(groups.size(), 26);
  for (const SymbolGroup& group : groups)
    EXPECT_LE(group.indexes.size(), Encryptor::batch_packets(kSymbolBytes));
}

TEST(Batches, TakeAWholeRowOfAFrameThatIsALittleTooLargeForTwelve) {
  for (std::size_t symbols = 500; symbols <= 585; ++symbols) {
    const Shape shape(symbols * kSymbolBytes, kSymbolBytes);
    const auto groups =
        interleave(allot_rows(route_of(4, 3, Cover::kAnyPathOrPeer), shape, 0), shape, kSymbolBytes);
    EXPECT_EQ(groups.size(), symbols <= 540 ? 24 : 26) << symbols;
    for (const SymbolGroup& group : groups)
      ASSERT_LE(group.indexes.size(), Encryptor::batch_packets(kSymbolBytes));
  }
}

/// By router, in two hubs whose first replicas are 2 and 13.
std::map<Id, Rows> rows_held_in_two_hubs(const Shape& shape, std::uint64_t turn) {
  std::vector<RowShare> shares;
  RowTrade trade;
  for (const Id first : {Id{2}, Id{13}}) {
    Route route = route_of(4, 3, Cover::kAnyPathOrPeer);
    for (Lane& lane : route.lanes) lane.peer = Id(static_cast<int>(lane.peer) + (first == Id{2} ? 0 : 10));
    route.first_replica = first;
    const auto copy = allot_rows(route, shape, turn);
    trade.add_copy(copy, first);
    shares.insert(shares.end(), copy.begin(), copy.end());
  }
  std::map<Id, Rows> held;
  for (const SymbolGroup& group : interleave(shares, shape, kSymbolBytes, trade)) {
    for (const Lane& lane : group.lanes) held[lane.peer] |= shape.row_of(group.indexes.front());
  }
  return held;
}

TEST(RowTrade, GivesTheFirstReplicaOfEachHubOnlyData) {
  for (std::uint64_t turn = 0; turn < 12; ++turn) {
    const auto held = rows_held_in_two_hubs({540 * kSymbolBytes, kSymbolBytes}, turn);
    ASSERT_EQ(held.size(), 6);
    for (const auto& [peer, rows] : held) {
      EXPECT_EQ(count_rows(rows), 8);
      EXPECT_EQ(count_rows(rows & first_rows(12)), peer == Id{2} || peer == Id{13} ? 8 : 2);
    }
  }
}

TEST(RowTrade, DoesSoInATableOfThirteenRowsToo) {
  for (std::uint64_t turn = 0; turn < 12; ++turn) {
    const auto held = rows_held_in_two_hubs(kFullRate, turn);
    for (const Id first : {Id{2}, Id{13}}) {
      EXPECT_GE(count_rows(held.at(first)), 8);
      EXPECT_EQ(held.at(first) & ~first_rows(13), 0);
    }
    for (const auto& [peer, rows] : held) EXPECT_LE(count_rows(rows), 9);
  }
}

RC_GTEST_PROP(RowTrade, LeavesEachCopyItsOwnRows, (std::uint32_t turn)) {
  const Shape shape = draw_shape();
  RowTrade trade;
  std::vector<Rows> copies(*rc::gen::inRange(1, 4));
  for (Rows& rows : copies) {
    Route route = route_of(*rc::gen::element(1, 2, 3, 4), *rc::gen::element(1, 3), Cover::kAnyPathOrPeer);
    route.part = *rc::gen::element(Part::kAllRows, Part::kEvenRows, Part::kOddRows);
    const auto shares = allot_rows(route, shape, turn);
    trade.add_copy(shares, Id{1});
    for (const RowShare& share : shares) rows |= share.rows;
  }
  const RowTrade::Result traded = trade.result(shape);
  for (const Rows rows : copies) {
    Rows sent = 0;
    for_each_row(rows, [&](std::uint32_t row) { sent |= Rows{1} << traded.at(row); });
    RC_ASSERT(sent == rows);
  }
}

TEST(Protection, EveryHolderGetsSomethingEvenOfTwoWholeCopies) {
  Route route{.protection = Protection::kDuplicate, .cover = Cover::kAnyPathOrPeer};
  for (const Id peer : {Id{1}, Id{2}, Id{3}}) {
    for (const Path path : {1, 2}) route.lanes.push_back({.peer = peer, .path = path});
  }
  for (std::uint64_t turn = 0; turn < 6; ++turn) {
    std::set<Id> served;
    for (const RowShare& share : allot_rows(route, {600, 1388}, turn)) served.insert(share.lane.peer);
    EXPECT_EQ(served.size(), 3);
  }
}

TEST(Protection, WholeCopiesGoToTwoHoldersWhicheverLanesAreDown) {
  const Route all = route_of(2, 3, Cover::kAnyPathOrPeer);
  for (unsigned up = 0; up < 1U << all.lanes.size(); ++up) {
    Route route{.protection = Protection::kDuplicate, .cover = Cover::kAnyPathOrPeer};
    for (std::size_t lane = 0; lane < all.lanes.size(); ++lane) {
      if ((up >> lane & 1) != 0) route.lanes.push_back(all.lanes[lane]);
    }
    if (route.paths() < 2 || route.peers().size() < 2) continue;
    for (std::uint64_t turn = 0; turn < all.lanes.size(); ++turn) {
      std::set<Id> holders;
      for (const RowShare& share : allot_rows(route, kFullRate, turn)) {
        if (count_rows(share.rows) >= kFullRate.data_rows) holders.insert(share.lane.peer);
      }
      EXPECT_EQ(holders.size(), 2U) << "lanes " << up << ", turn " << turn;
    }
  }
}

TEST(Protection, OnlyWholeCopiesOnManyPathsOutlastTwoFailures) {
  const auto outlasts = [](std::size_t frame_bytes, Path paths) {
    Route route{.cover = Cover::kAnyPathOrPeer};
    for (const Id peer : {Id{1}, Id{2}, Id{3}}) {
      for (Path path = 1; path <= paths; ++path) route.lanes.push_back({peer, path});
    }
    return outlasts_two_failures(route, {frame_bytes, 1388});
  };
  EXPECT_TRUE(outlasts(600, 4));
  EXPECT_FALSE(outlasts(600, 2));
  EXPECT_FALSE(outlasts(23'000, 4));
  EXPECT_FALSE(outlasts(750'000, 4));
}

RC_GTEST_PROP(Protection, AnyOneFailureLeavesEachSliceAndParityForARunOfLoss, (std::uint32_t turn)) {
  Route route{.protection = *rc::gen::element(Protection::kCoded, Protection::kDuplicate),
              .cover = Cover::kAnyPathOrPeer};
  const int paths = *rc::gen::inRange(2, 6);
  for (std::uint32_t peer = 1, peers = *rc::gen::inRange(2U, 6U); peer <= peers; ++peer) {
    for (Path path = 1; path <= paths; ++path) route.lanes.push_back({Id{peer}, path});
  }
  route.lanes.erase(route.lanes.begin() + *rc::gen::inRange<int>(0, std::ssize(route.lanes)));
  const Shape shape(*rc::gen::inRange(200'000, 5'000'000), kSymbolBytes);
  RC_ASSERT(is_worth_slicing(shape));
  for (const Lane& failed : route.lanes) {
    for (const bool is_path : {false, true}) {
      const auto is_left = [&](const Lane& lane) {
        return is_path ? lane.path != failed.path : lane.peer != failed.peer;
      };
      RC_ASSERT(std::ranges::any_of(lanes_for_slice(route, turn, 0), is_left));
      Rows left = 0;
      for (const RowShare& share : parity_after_slices(route, shape, turn))
        left |= is_left(share.lane) ? share.rows : 0;
      RC_ASSERT((left & first_rows(shape.data_rows)) == 0U);
      RC_ASSERT(count_rows(left) >= 3U);
    }
  }
}

}  // namespace
}  // namespace framelock
