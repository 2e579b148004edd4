// The rows that the state machine numbers for the as-run log.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "as_run/follower.h"
#include "as_run/holdings.h"
#include "support/adopt.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FrameNumber kFirst = 90'000'000'000;
const Id kOne{1};
const Id kTwo{2};
const Id kCamera{10};

class LogNumbersTest : public testing::Test {
 protected:
  LogNumbersTest() {
    begin(1, 0, kFirst);
    apply_slot(state, kFirst, 0, {.adopt = adopt_of({{kOne, {kCamera}}, {kTwo, {kCamera}}})});
  }
  void begin(std::uint64_t volume, FrameNumber saved, FrameNumber first) {
    begin_volume(state, VolumeId{volume}, saved, state.rate.capture(first));
    apply_cold_start(state, first);
  }
  void book(FrameNumber tick, FrameNumber frame, const Changes& changes) {
    const Command take{{"anna", ++sequence}, "anna", tick, Take{changes, frame, frame, true}};
    ASSERT_EQ(
        apply_slot(state, tick, 0, {.commands = {{take}}, .version = state.adoption.version}).at(0).result,
        Result::kAck);
  }
  void change(FrameNumber tick) { apply_slot(state, tick, 0, {.lead = 30ms}); }

  ScheduleState state;
  std::uint64_t sequence = 0;
};

auto is_row(RowNumber number, FrameNumber frame, Id output, RowCause cause = RowCause::kExactTake) {
  return testing::AllOf(
      testing::Field(&NumberedRow::number, number), testing::Field(&NumberedRow::frame, frame),
      testing::Field(&NumberedRow::output, output), testing::Field(&NumberedRow::cause, cause));
}

TEST_F(LogNumbersTest, ARowHasTheSameNumberOverEmptyTicksAsWhenTheStateNextChanges) {
  book(kFirst + 1, kFirst + 60, {{kOne, {kCamera}}});
  book(kFirst + 2, kFirst + 50, {{kOne, {kCamera}}, {kTwo, {kCamera}}});
  LogFollower early;
  EXPECT_THAT(early.follow(state, kFirst + 49).rows, IsEmpty());
  EXPECT_THAT(early.follow(state, kFirst + 59).rows,
              ElementsAre(is_row(1, kFirst + 50, kOne), is_row(2, kFirst + 50, kTwo)));
  change(kFirst + 70);
  EXPECT_THAT(early.follow(state, kFirst + 70).rows, ElementsAre(is_row(3, kFirst + 60, kOne)));
  EXPECT_THAT(
      LogFollower().follow(state, kFirst + 70).rows,
      ElementsAre(is_row(1, kFirst + 50, kOne), is_row(2, kFirst + 50, kTwo), is_row(3, kFirst + 60, kOne)));
}

TEST_F(LogNumbersTest, AFollowerStopsAtWhatAPeerHasConfirmedAndNoticesWhatItNeverSaw) {
  book(kFirst + 1, kFirst + 50, {{kOne, {kCamera}}});
  book(kFirst + 2, kFirst + 60, {{kOne, {kCamera}}});
  change(kFirst + 70);
  LogFollower follower;
  EXPECT_THAT(follower.follow(state, kFirst + 55).rows, ElementsAre(is_row(1, kFirst + 50, kOne)));
  EXPECT_EQ(follower.head().rows, 1);
  change(kFirst + 500);
  const LogFollower::News news = follower.follow(state, kFirst + 500);
  EXPECT_THAT(news.rows, IsEmpty());
  EXPECT_TRUE(news.has_skipped);
  EXPECT_EQ(follower.head().rows, 2);
}

TEST_F(LogNumbersTest, ANewGenerationNeverUsesANumberThatALostTickMayHaveUsed) {
  book(kFirst + 1, kFirst + 50, {{kOne, {kCamera}}});
  book(kFirst + 2, kFirst + 150, {{kTwo, {kCamera}}});
  begin(2, kFirst + 100, kFirst + 200);
  const std::vector<NumberedRow> rows = LogFollower().follow(state, kFirst + 200).rows;
  ASSERT_THAT(rows, ElementsAre(is_row(1, kFirst + 50, kOne), is_row(1, kFirst + 150, kTwo),
                                is_row(2, kFirst + 200, kOne, RowCause::kRestart),
                                is_row(3, kFirst + 200, kTwo, RowCause::kRestart)));
  EXPECT_EQ(std::pair(rows[0].volume, rows[0].is_off_air), std::pair(VolumeId{1}, false));
  EXPECT_EQ(std::pair(rows[1].volume, rows[1].is_off_air), std::pair(VolumeId{2}, true));
  EXPECT_EQ(rows[2].id.sequence, kFirst + 100);
  EXPECT_EQ(state.log.volumes.back().previous, VolumeId{1});
}

TEST_F(LogNumbersTest, KnownBugALiveTakeThatFellWhileTheRoutersWereDownIsNotMarkedOffAir) {
  const Command take{{"anna", 1}, "anna", kFirst + 1, Take{{{kOne, {kCamera}}}, kFirst + 10}};
  ASSERT_EQ(apply_slot(state, kFirst + 1, 0, {.commands = {{take}}, .version = state.adoption.version})
                .at(0)
                .result,
            Result::kAck);
  begin(2, kFirst + 2, kFirst + 200);
  const NumberedRow row = LogFollower().follow(state, kFirst + 200).rows.at(0);
  ASSERT_EQ(row.frame, kFirst + 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(row.is_off_air), "is_off_air");
}

TEST_F(LogNumbersTest, AFollowerCountsANoticeOnce) {
  begin(2, kFirst + 100, kFirst + 200);
  LogFollower follower;
  EXPECT_EQ(follower.follow(state, kFirst + 200).rows.size(), 2);
  EXPECT_THAT(follower.follow(state, kFirst + 201).rows, IsEmpty());
}

TEST_F(LogNumbersTest, AGenerationThatCommitsNothingHandsItsDoubtOn) {
  begin(2, kFirst + 100, kFirst + 200);
  begin(3, kFirst + 200, kFirst + 300);
  EXPECT_EQ(LogFollower().follow(state, kFirst + 300).rows.at(0).id.sequence, kFirst + 100);
}

TEST_F(LogNumbersTest, ANoticeNamesACutThatALaterSlotPutsOnItsFrame) {
  const auto report = [&](FrameNumber tick, std::uint64_t file) {
    Adopt adopt = adopt_of({{kOne, {kCamera}}, {kTwo, {kCamera}}}, tick, file);
    adopt.sounds[kOne] = {file};
    apply_slot(state, tick, 0, {.adopt = adopt});
  };
  report(kFirst + 1, 7);
  report(kFirst + 50, 8);
  book(kFirst + 50, kFirst + 50, {{kOne, {Id{11}}}});
  const std::vector<NumberedRow> rows = LogFollower().follow(state, kFirst + 50).rows;
  ASSERT_THAT(rows,
              ElementsAre(is_row(1, kFirst + 50, kOne), is_row(2, kFirst + 50, kOne, RowCause::kShowFile)));
  EXPECT_THAT(rows[1].sources, ElementsAre(Id{11}));
  EXPECT_EQ(rows[0].file, 8);
}

TEST_F(LogNumbersTest, ABurstKeepsNoCutTwiceAndEveryFollowerCountsAlike) {
  LogFollower steady;
  std::vector<NumberedRow> rows;
  for (FrameNumber tick = kFirst + 1; tick <= kFirst + 1000; ++tick) {
    if (tick == kFirst + 500) apply_slot(state, tick, 0, {.adopt = adopt_of({{kOne, {kCamera}}}, tick, 2)});
    book(tick, tick + 5, {{tick < kFirst + 490 ? kTwo : kOne, {kCamera}}});
    std::ranges::move(steady.follow(state, tick).rows, std::back_inserter(rows));
    ASSERT_TRUE(state.log.recent.empty() || (tick >= kFirst + 500 && tick < kFirst + 700)) << tick - kFirst;
    const std::vector<NumberedRow> at_a_join = LogFollower().follow(state, tick).rows;
    ASSERT_GE(at_a_join.size(), std::min<std::size_t>(rows.size(), 150));
    for (const NumberedRow& row : at_a_join) ASSERT_EQ(encode(row), encode(rows.at(row.number - 1)));
  }
  EXPECT_EQ(rows.size(), 995);
}

TEST_F(LogNumbersTest, TheStateStaysSmallThroughManyGenerations) {
  std::size_t bytes = 0;
  for (FrameNumber first = kFirst + 1000; first <= kFirst + 100'000; first += 1000) {
    begin(first, first - 100, first);
    change(first + 1);
    change(first + 500);
    if (first == kFirst + 50'000) bytes = encode(state).size();
  }
  EXPECT_LE(encode(state).size(), bytes);
}

TEST(RowRuns, AgreeWithASetOfNumbers) {
  const auto time_of = [](RowNumber number) { return ShowTime(number * 1s); };
  RowRuns runs;
  std::set<RowNumber> numbers;
  for (RowNumber step = 0; step < 60; ++step) {
    const RowNumber first = 1 + step * 37 % 100;
    const RowNumber last = first + step % 3;
    add_run(runs, {first, last, time_of(first), time_of(last)});
    for (RowNumber number = first; number <= last; ++number) numbers.insert(number);
    const RowRuns gaps = gaps_in({5, 90, time_of(4), time_of(91)}, runs);
    for (RowNumber number = 1; number < 110; ++number) {
      ASSERT_EQ(has_row(runs, number), numbers.contains(number));
      ASSERT_EQ(has_row(gaps, number), number >= 5 && number <= 90 && !numbers.contains(number));
    }
    for (const RowRun& gap : gaps)
      ASSERT_EQ(std::pair(gap.first_time, gap.last_time),
                std::pair(time_of(gap.first - 1), time_of(gap.last + 1)));
  }
}

}  // namespace
}  // namespace framelock
