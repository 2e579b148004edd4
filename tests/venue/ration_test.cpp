#include "media/ration.h"

#include <gmock/gmock.h>

#include "venue/shed_flows.h"

namespace framelock {
namespace {

const Shape kTenRows(10'000, 1000);

Route rationed(float first, float second, Part part = Part::kAllRows) {
  Route route{.part = part};
  route.ration[1] = first;
  route.ration[2] = second;
  for (std::uint32_t peer = 1; peer <= 3; ++peer) {
    for (Path path = 1; path <= 2; ++path) route.lanes.push_back({Id{peer}, path});
  }
  return route;
}

Rows rows_on(const Route& route, Path path, std::uint64_t turn = 0) {
  Rows rows = 0;
  for (const RowShare& share : allot_rows(route, kTenRows, turn))
    rows |= share.lane.path == path ? share.rows : 0;
  return rows;
}

TEST(Ration, EachPathCarriesItsRowsAndPartsOfRowsAddUp) {
  const Route route = rationed(1.25F, 0.25F);
  std::uint32_t on_second = 0;
  for (std::uint64_t turn = 0; turn < 8; ++turn) {
    EXPECT_EQ(rows_on(route, 1, turn) ^ rows_on(route, 2, turn), first_rows(15));
    on_second += count_rows(rows_on(route, 2, turn));
  }
  EXPECT_EQ(on_second, 20);
}

TEST(Ration, APathThatIsLeftAloneCarriesTheWholeFrame) {
  Route route = rationed(1, 0.3F);
  std::erase_if(route.lanes, [](const Lane& lane) { return lane.path == 1; });
  EXPECT_EQ(rows_on(route, 2), first_rows(11));
}

TEST(Ration, TwinsSendDifferentRows) {
  EXPECT_EQ(rows_on(rationed(0.7F, 0, Part::kEvenRows), 1) ^ rows_on(rationed(0.7F, 0, Part::kOddRows), 1),
            first_rows(14));
}

TEST(ShedFlows, OnlyWhatIsOnAirAndHasRoomIsSentTheFramesThatItMissed) {
  const auto first_after = [](Priority shed, Priority sent, bool has_room) {
    ShedFlows flows;
    flows.begin(100, 90);
    flows.add({.flow = Id{1}, .priority = shed});
    EXPECT_EQ(flows.off_air().size(), shed == Priority::kOnAir ? 1 : 0);
    flows.begin(110, 100);
    Subscription subscription{.flow = Id{1}, .priority = sent};
    flows.let_go(subscription, has_room);
    EXPECT_THAT(flows.all(), testing::SizeIs(1));
    flows.begin(130, 120);
    EXPECT_THAT(flows.all(), testing::IsEmpty());
    return subscription.first;
  };
  EXPECT_EQ(first_after(Priority::kOnAir, Priority::kOnAir, true), 0);
  EXPECT_EQ(first_after(Priority::kOnAir, Priority::kOnAir, false), 111);
  EXPECT_EQ(first_after(Priority::kCarried, Priority::kCarried, true), 111);
  EXPECT_EQ(first_after(Priority::kBacklog, Priority::kPreview, true), 0);
}

}  // namespace
}  // namespace framelock
