#include "router/carrier/voters_lists.h"

#include "router/needs.h"
#include "show/shows.h"

namespace framelock {
namespace {

const Id kOut = id_of("world/out1");
const Id kOne = id_of("london/r1");
const Id kTwo = id_of("london/r2");

Id camera(int number) { return id_of(fmt::format("v1/cam{}", number)); }

class MergedLists : public testing::Test {
 protected:
  /// The output is on camera 1, and from frame 100 on `then`.
  CutsMessage list(FrameNumber committed, int then, std::uint64_t era = 0) {
    ++sequence;
    return {.sequence = sequence,
            .head = {.edition = {1, sequence}, .era = era, .airable = {50, committed, committed}},
            .outputs = {{kOut, {.layers = 1, .cuts = {{0, {camera(1)}}, {100, {camera(then)}}}}}}};
  }
  /// The same list at a later tick.
  CutsMessage tick(CutsMessage message, FrameNumber committed) {
    message.sequence = ++sequence;
    message.since = message.head.edition.number;
    message.head.airable.committed = committed;
    message.outputs.clear();
    return message;
  }
  void hear(Id voter, const CutsMessage& message) {
    EXPECT_TRUE(lists.hear(now, voter, message));
    lists.merge(known_era, 99, shows);
  }
  Id shown(FrameNumber frame) const { return cut_at(lists.merged().outputs->at(kOut), frame)->cameras.at(0); }

  std::vector<ShowPtr> shows{parse_show(small_show())};
  VotersLists lists;
  MonoTime now{1s};
  std::uint64_t sequence = 0;
  std::uint64_t known_era = 0;
};

TEST_F(MergedLists, GoByTheFirstWordOfEachTick) {
  hear(kOne, list(100, 2));
  hear(kTwo, list(99, 1));
  EXPECT_EQ(lists.merged().committed, 100);
  EXPECT_EQ(shown(100), camera(2));
  EXPECT_FALSE(lists.is_disputed());
}

TEST_F(MergedLists, NeedNoNewCutsForAPlainTick) {
  const CutsMessage first = list(100, 2);
  hear(kOne, first);
  const auto before = lists.merged().outputs;
  hear(kOne, tick(first, 101));
  EXPECT_EQ(lists.merged().committed, 101);
  EXPECT_EQ(lists.merged().outputs, before);
}

TEST_F(MergedLists, ThatDifferGiveRepeatsOnceBothHaveCommittedTheFrame) {
  const CutsMessage odd = list(99, 3);
  hear(kOne, list(105, 2));
  hear(kTwo, odd);
  EXPECT_EQ(shown(100), camera(2));
  hear(kTwo, tick(odd, 100));
  EXPECT_EQ(shown(99), camera(1));
  EXPECT_EQ(shown(100), kDisputedSource);
  EXPECT_EQ(shown(105), kDisputedSource);
  EXPECT_THAT(lists.merged().outputs->at(kOut).standby, testing::ElementsAre(Standby{camera(2), 100, true}));

  hear(kTwo, tick(odd, -1));  // It has left the schedule.
  EXPECT_EQ(shown(100), camera(2));
}

TEST_F(MergedLists, OfAnEarlierEraAreDropped) {
  hear(kOne, list(100, 2, 5));
  hear(kTwo, list(110, 3, 4));
  EXPECT_EQ(lists.merged().committed, 100);
  EXPECT_EQ(shown(100), camera(2));
  known_era = 6;
  hear(kOne, list(101, 2, 5));
  EXPECT_EQ(lists.merged().committed, -1);
}

TEST_F(MergedLists, IgnoreOneThatWasOvertakenOrThatBuildsOnAnUnknownEdition) {
  const CutsMessage earlier = list(100, 3);
  hear(kOne, list(101, 2));
  hear(kOne, earlier);
  hear(kOne, tick(list(0, 4), 102));
  EXPECT_EQ(lists.merged().committed, 101);
  EXPECT_EQ(shown(100), camera(2));
}

TEST_F(MergedLists, ForgetAVoterThatHasFallenSilent) {
  hear(kOne, list(5000, 3));
  now += VotersLists::kLife + 1ms;
  hear(kTwo, list(100, 2));
  EXPECT_EQ(lists.merged().committed, 100);
  EXPECT_EQ(shown(100), camera(2));
}

TEST_F(MergedLists, PassOverAVoterThatHasOnlyJustJoined) {
  CutsMessage newcomer = list(103, 2);
  newcomer.head.airable.first = 103;
  hear(kOne, list(102, 2));
  hear(kTwo, newcomer);
  EXPECT_EQ(lists.merged().first, 50);
}

TEST_F(MergedLists, KeepWarmWhatAnyVoterAwaits) {
  CutsMessage other = list(99, 1);
  other.outputs[kOut].standby = {{camera(4), 120, true}};
  hear(kOne, list(100, 1));
  hear(kTwo, other);
  EXPECT_EQ(lists.merged().outputs->at(kOut).standby, other.outputs[kOut].standby);
}

TEST_F(MergedLists, RefuseNonsense) {
  CutsMessage message = list(100, 2);
  message.outputs[kOut].layers = 3;
  EXPECT_FALSE(lists.hear(now, kOne, message));
}

}  // namespace
}  // namespace framelock
