#include "venue/ladder.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <numeric>

namespace framelock {
namespace {

using testing::ElementsAre;

constexpr Id kHub{1};
constexpr Id kOtherHub{2};

/// A row takes 1 Mbit/s, and a frame has ten of data.
PathClaim camera(Priority priority, std::uint32_t place, int paths = 2, Id hub = kHub) {
  return {hub, {priority, place}, Paths((2U << paths) - 2), 1, 12, 14, {0, 20, 16, 10, 7}, 50};
}
PathClaim output(std::uint32_t place, int paths = 2, Id hub = kHub) {
  return camera(Priority::kOnAir, place, paths, hub);
}

PathRooms rooms_of(std::initializer_list<double> paths) {
  PathRooms rooms;
  for (Path path = 0; const double mbps : paths) rooms.at(++path) = {mbps, mbps};
  return rooms;
}

/// Each claim's rows on each path, such as "16+16".
std::vector<std::string> walk(const std::vector<PathClaim>& claims, const Rooms& rooms) {
  std::vector<std::string> all;
  for (const PathGrant& grant : walk_ladder(claims, rooms)) {
    std::string text;
    for (Path path = 1; claims[all.size()].paths[path]; ++path)
      text += (path > 1 ? "+" : "") + std::to_string(static_cast<int>(grant.rows.at(path)));
    all.push_back(grant.is_shed() ? "shed" : text);
  }
  return all;
}
std::vector<std::string> walk(const std::vector<PathClaim>& claims, std::initializer_list<double> paths) {
  return walk(claims, Rooms{.hubs = {{kHub, rooms_of(paths)}}});
}

TEST(Ladder, WhatFitsIsLeftAsItIs) {
  const std::vector claims{output(0), output(1), camera(Priority::kCarried, 0)};
  EXPECT_THAT(walk(claims, {48, 48}), testing::Each("16+16"));
  EXPECT_THAT(walk_ladder(claims, {}), testing::Each(testing::Field(&PathGrant::is_whole, true)));
}

TEST(Ladder, AThinPathCarriesTheFirstOutputsWholeAndNothingOfTheOthers) {
  const std::vector claims{output(0), output(1), output(2)};
  EXPECT_THAT(walk(claims, {kUnlimited, 25}), ElementsAre("16+16", "20+0", "20+0"));
  EXPECT_THAT(walk(claims, {kUnlimited, 29}), ElementsAre("16+16", "16+13", "20+0"));
  EXPECT_THAT(walk(claims, {kUnlimited, 11}), testing::Each("20+0"));
}

TEST(Ladder, AFlowThatAThinPathHasNoRoomForIsCoveredByTheRest) {
  EXPECT_THAT(walk({output(0, 4), output(1, 4)}, {kUnlimited, 9, kUnlimited, kUnlimited}),
              ElementsAre("7+7+7+7", "10+0+10+10"));
}

TEST(Ladder, IdleCamerasGoFirstThenSpareProtectionThenParityThenOutputs) {
  const std::vector claims{output(0), output(1), camera(Priority::kPreview, 0),
                           camera(Priority::kCarried, 0)};
  EXPECT_THAT(walk(claims, {55, 55}), ElementsAre("16+16", "16+16", "16+16", "7+7"));
  EXPECT_THAT(walk(claims, {48, 48}), ElementsAre("16+16", "16+16", "16+16", "shed"));
  EXPECT_THAT(walk(claims, {32, 32}), ElementsAre("16+16", "16+16", "shed", "shed"));
  EXPECT_THAT(walk(claims, {23, 23}), ElementsAre("16+16", "7+7", "shed", "shed"));
  EXPECT_THAT(walk(claims, {13, 13}), ElementsAre("7+6", "6+7", "shed", "shed"));
  EXPECT_THAT(walk(claims, {11, 11}), ElementsAre("7+7", "shed", "shed", "shed"));
}

TEST(Ladder, TheFirstOutputIsNeverShed) {
  EXPECT_THAT(walk({output(3), output(3), output(4)}, {1, 1}), ElementsAre("6+6", "6+6", "shed"));
  EXPECT_THAT(walk({camera(Priority::kPreview, 0)}, {1, 1}), ElementsAre("shed"));
}

TEST(Ladder, NothingPassesAClaimThatIsShed) {
  PathClaim small = output(2, 1);
  small.row_mbps = 0.01;
  EXPECT_THAT(walk({output(0, 1), output(1, 1), small}, {21}), ElementsAre("20", "shed", "shed"));
}

TEST(Ladder, OnlyBareCopiesOnAirFillAPathToTheTop) {
  Rooms rooms;
  rooms.own[1] = {.most = 26, .easy = 19};
  EXPECT_THAT(walk({output(0, 1), output(1, 1)}, rooms), ElementsAre("12", "12"));
  EXPECT_THAT(walk({output(0, 1), camera(Priority::kPreview, 0, 1)}, rooms), ElementsAre("14", "shed"));
}

TEST(Ladder, APathThatIsTriedIsFilledWithParityForWhatIsSentAnyway) {
  Rooms rooms{.hubs = {{kHub, rooms_of({30})}}};
  rooms.hubs[kHub][1].tried = 45;
  const std::vector claims{output(0, 1), output(1, 1), output(2, 1)};
  EXPECT_THAT(walk(claims, rooms), ElementsAre("23", "22", "shed"));
  rooms.hubs[kHub][1].tried = 500;
  EXPECT_THAT(walk(claims, rooms), ElementsAre("50", "50", "shed"));
}

TEST(Ladder, HubsShareTheSendersOwnLineByRank) {
  const std::vector claims{output(0, 1), output(1, 1, kOtherHub), camera(Priority::kCarried, 0, 1),
                           camera(Priority::kCarried, 1, 1, kOtherHub)};
  EXPECT_THAT(walk(claims, Rooms{.own = rooms_of({45})}), ElementsAre("20", "20", "shed", "shed"));
  EXPECT_THAT(walk(claims, {25}), ElementsAre("20", "20", "shed", "20"));
}

TEST(Ladder, NoPathIsGivenMoreThanItsRoomAndNoFlowLessThanABareCopy) {
  EXPECT_TRUE(rc::check([] {
    Rooms rooms;
    for (Path path = 1; path <= 4; ++path) {
      const double mbps = *rc::gen::inRange(12, 150);
      rooms.own.at(path) = {mbps, 0.9 * mbps};
    }
    std::vector<PathClaim> claims;
    for (std::uint32_t place = 0, count = *rc::gen::inRange(1, 20); place < count; ++place)
      claims.push_back(
          camera(place < 8 ? Priority::kOnAir : Priority::kCarried, place, *rc::gen::inRange(1, 5)));
    const std::vector<PathGrant> grants = walk_ladder(claims, rooms);
    ByPath used{};
    for (std::size_t at = 0; at < claims.size(); ++at) {
      const ByPath& rows = grants[at].rows;
      RC_ASSERT(grants[at].is_shed() || std::reduce(rows.begin(), rows.end()) + 1e-6 >= claims[at].bare_rows);
      for (Path path = 0; path <= kMaxPaths; ++path) {
        RC_ASSERT(claims[at].paths[path] || rows.at(path) == 0);
        used.at(path) += rows.at(path);
        RC_ASSERT(used.at(path) <= rooms.own.at(path).most + 1e-6);
      }
    }
    RC_ASSERT(std::ranges::is_partitioned(grants, std::not_fn(&PathGrant::is_shed)));
  }));
}

}  // namespace
}  // namespace framelock
