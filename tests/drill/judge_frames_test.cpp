// Checks 1, 2, 4 and 7, and the excuses, each on a record with its fault planted.
#include "drill/stage.h"

namespace framelock::drill {
namespace {

class JudgeFrames : public Stage {
 protected:
  JudgeFrames() { air(); }

  void stall(FrameNumber frame, Duration length) {
    record.stalls.push_back({due(frame) - 5ms, due(frame) - 5ms + length});
  }
  std::map<FrameNumber, Held>& held(std::string_view camera) {
    return record.held.at({id_of(camera), id_of("london")});
  }
};

TEST_F(JudgeFrames, PassesAPerfectRecordHavingLookedAtAllOfIt) {
  ASSERT_TRUE(passes());
  const Verdict found = verdict();
  EXPECT_EQ(found.pictures, 2 * kFrames);
  EXPECT_EQ(found.checks[kInstant].checked, 6 * kFrames);
  EXPECT_EQ(found.checks[kCameras].checked, 6 * kFrames);
  EXPECT_EQ(found.checks[kOnTime].checked, 4 * kFrames);
  EXPECT_EQ(found.merged_frames, 8 * kFrames);
  EXPECT_EQ(found.playout.at(viewed(out1)), 200ms + show.outputs.at(out1).deliveries[0].window);
}

TEST_F(JudgeFrames, FailsAnEmptyRecord) {
  record = {};
  for (const Check check : {kPlayout, kOnTime, kCarried})
    EXPECT_GT(verdict().checks[check].failures, 0) << check;
}

TEST_F(JudgeFrames, FailsASkippedFrameAtEitherEndOrBetween) {
  for (const FrameNumber frame : {-10, 100, 489}) {
    const Record whole = record;
    drop(viewed(out1), frame, frame + 1);
    EXPECT_TRUE(fails(kPlayout, fmt::format("world/out1 frame {} ", kZero + frame)));
    record = whole;
  }
}

TEST_F(JudgeFrames, FailsAFrameHandedOnTwice) {
  auto& rows = record.streams.at(viewed(out1)).rows;
  rows.insert(rows.begin() + 100, rows[100]);
  EXPECT_TRUE(fails(kPlayout, "twice or out of order"));
}

TEST_F(JudgeFrames, FailsFramesOutOfOrder) {
  std::swap(row(viewed(out1), 100), row(viewed(out1), 101));
  EXPECT_TRUE(fails(kPlayout, "twice or out of order"));
}

TEST_F(JudgeFrames, FailsAStaleFrameFromBeforeTheJudgedTime) {
  auto& rows = record.streams.at(viewed(out1)).rows;
  Row stale = rows.front();
  stale.at = rows[200].at;
  rows.insert(rows.begin() + 200, stale);
  EXPECT_TRUE(fails(kPlayout, "twice or out of order"));
}

TEST_F(JudgeFrames, AllowsPlayoutHalfAPeriodEitherWay) {
  row(viewed(out1), 100).at += 10ms;
  row(viewed(out1), 200).at -= 10ms;
  EXPECT_TRUE(passes());
  row(viewed(out1), 100).at += 1us;
  row(viewed(out1), 200).at -= 1us;
  EXPECT_TRUE(fails(kPlayout, "+10.00 ms"));
  EXPECT_TRUE(fails(kPlayout, "-10.00 ms"));
}

TEST_F(JudgeFrames, FailsAWindowOverItsLimit) {
  show.outputs.at(out1).deliveries[0].window = 16ms;
  EXPECT_TRUE(fails(kPlayout, "may have 15.0"));
}

TEST_F(JudgeFrames, FailsCopiesFromARouterThatIsNoReplica) {
  record.streams[{out1, receiver, id_of("london/desk")}] = record.streams.at(copied(out1));
  EXPECT_TRUE(fails(kPlayout, "no way for world/out1 from london/desk"));
}

TEST_F(JudgeFrames, FailsABadChecksumEvenOnACopyThatNobodySaw) {
  row(copied(out1, 1), 100).intact = false;
  EXPECT_TRUE(fails(kInstant, "checksum"));
}

TEST_F(JudgeFrames, FailsLayersOfTwoInstants) {
  --layer(viewed(out1), 100, 1).number;
  EXPECT_TRUE(fails(kInstant, fmt::format("holds frame {}", kZero + 99)));
}

TEST_F(JudgeFrames, FailsALayerWithTheRightNumberFromAWrongClock) {
  layer(viewed(out1), 100, 1).captured -= 10ms;
  EXPECT_TRUE(passes());
  layer(viewed(out1), 100, 1).captured -= 1us;
  EXPECT_TRUE(fails(kInstant, "captured -10.00 ms"));
}

TEST_F(JudgeFrames, LetsAPictureLeaveEarlyButNotLate) {
  row(sent(out1), 100).at = due(100) + 2ms;
  row(sent(out1), 200).at = due(200) - 150ms;
  EXPECT_TRUE(passes());
  row(sent(out1), 100).at += 1us;
  EXPECT_TRUE(fails(kOnTime, "2.00 ms late"));
}

TEST_F(JudgeFrames, GivesEachCopyTheTimeAtWhichItLeft) {
  judge(show, terms, record);
  EXPECT_EQ(row(copied(out1), 100).at, due(100) - 10ms);
}

TEST_F(JudgeFrames, TakesAKillForTheDepartureOfACopyThatItsRouterNeverWroteDown) {
  drop(sent(out1), 100, 101);
  EXPECT_TRUE(fails(kOnTime, "no record of sending it"));
  happen(EventKind::kKill, 109, 200, {sent(out1).from});
  EXPECT_TRUE(passes());
  terms.incidents[0].done = due(100) + 3ms;
  EXPECT_TRUE(fails(kOnTime, "3.00 ms late"));
}

TEST_F(JudgeFrames, TakesAPauseForThatDepartureOnlyIfATwinMayHaveEndedTheRouter) {
  drop(sent(out1), 100, 101);
  happen(EventKind::kTwin, 200, 210, {sent(out1).from});
  EXPECT_TRUE(fails(kOnTime, "no record of sending it"));
  happen(EventKind::kPause, 109, 120, {sent(out1).from});
  EXPECT_TRUE(fails(kOnTime, "no record of sending it"));
  terms.incidents[1].span.end = terms.incidents[0].span.end;
  EXPECT_TRUE(passes());
}

TEST_F(JudgeFrames, LetsAMachineTakeItsRecordWithItOnlyInARehearsal) {
  drop(sent(out1), -30, 300);
  happen(EventKind::kKill, 309, 400, {sent(out1).from});
  EXPECT_TRUE(fails(kOnTime, "no record of sending it"));
  terms.kills_lose_records = true;
  EXPECT_TRUE(passes());
  EXPECT_EQ(verdict().untimed_copies, 330);
}

TEST_F(JudgeFrames, FailsAReplicaThatLeansOnTheOther) {
  drop(copied(out1), 100, 104);
  EXPECT_TRUE(passes());
  drop(copied(out1), 104, 106);
  EXPECT_TRUE(fails(kOnTime, "first of 6 pictures"));
}

TEST_F(JudgeFrames, WantsAReplicaBackThreeSecondsAfterAnEvent) {
  happen(EventKind::kKill, 100, 150, {copied(out1).from});
  drop(copied(out1), 90, 290);
  EXPECT_TRUE(passes());
  drop(copied(out1), 290, 300);
  EXPECT_TRUE(fails(kOnTime, "never came"));
}

TEST_F(JudgeFrames, CountsRepeatsAgainstTheLimit) {
  repeat(out1, 100, 103);
  EXPECT_TRUE(fails(kExpected, "3 repeats"));
  EXPECT_THAT(verdict().repeat_runs,
              testing::ElementsAre(testing::HasSubstr("3 repeated, on v1/cam1+v2/cam1")));
  terms.expect.max_repeats = 3;
  EXPECT_TRUE(passes());
}

TEST_F(JudgeFrames, ExcusesRepeatsOnlyOfWhatIsNamedAndOnlyThen) {
  happen(EventKind::kCut, 100, 150, {}, {id_of("v2/cam1")});
  repeat(out1, 90, 201);
  EXPECT_TRUE(passes());
  EXPECT_EQ(verdict().excused_repeats, 111);
  repeat(out1, 89, 202);
  repeat(out2, 120, 121);
  EXPECT_EQ(verdict().repeats, 3);
  for (const auto* wider : {"v2", "world"}) {
    terms.incidents[0].excuses = {id_of(wider)};
    EXPECT_EQ(verdict().repeats, 2);
  }
}

TEST_F(JudgeFrames, ExcusesNothingButRepeats) {
  happen(EventKind::kCut, 0, kFrames, {}, {id_of("world")});
  drop(viewed(out1), 100, 101);
  row(viewed(out1), 110).intact = false;
  show_everywhere(out1, 120, 121, pair(4));
  row(sent(out1), 130).at += 20ms;
  for (const Check check : {kPlayout, kInstant, kCameras, kOnTime})
    EXPECT_GT(verdict().checks[check].failures, 0) << check;
}

TEST_F(JudgeFrames, ExcusesTheGapOfAReceiverThatIsNamed) {
  drop(viewed(out1), 100, 150);
  happen(EventKind::kKill, 105, 140, {receiver}, {id_of("world")});
  EXPECT_TRUE(fails(kPlayout, "50 missing"));
  terms.incidents[0].excuses = {receiver};
  EXPECT_TRUE(passes());
}

TEST_F(JudgeFrames, LetsAStallExcuseItsLengthAndOneFrameOnEachStream) {
  stall(100, 45ms);
  drop(viewed(out1), 100, 101);
  row(viewed(out1), 101).at += 15ms;
  repeat(out1, 102, 103);
  repeat(out2, 103, 106);
  row(sent(out1), 100).at += 40ms;
  EXPECT_TRUE(passes());
  EXPECT_EQ(verdict().stalled_frames, 7);
  repeat(out2, 106, 107);
  EXPECT_TRUE(fails(kExpected, "1 repeats"));
  EXPECT_THAT(verdict().repeat_runs.at(0), testing::HasSubstr("a stall of 45 ms"));
}

TEST_F(JudgeFrames, LetsAStallExcuseOnlyFramesOnTheirWay) {
  stall(100, 45ms);
  repeat(out1, 98, 99);
  repeat(out1, 113, 114);
  EXPECT_TRUE(fails(kExpected, "2 repeats"));
}

TEST_F(JudgeFrames, LetsAPauseCatchOneFrameOfItsOwnRouter) {
  happen(EventKind::kPause, 109, 150, {sent(out1).from});
  row(sent(out1), 100).at = capture(150);
  EXPECT_TRUE(passes());
  row(sent(out1), 101).at = capture(150);
  row(sent(out1, 1), 100).at = capture(150);
  EXPECT_EQ(verdict().checks[kOnTime].failures, 2);
}

TEST_F(JudgeFrames, FailsACarriedCameraThatNeverComes) {
  held("v2/cam4").clear();
  EXPECT_TRUE(fails(kCarried, "v2/cam4 lost 490 of 490"));
  happen(EventKind::kCameraOff, 0, kFrames, {id_of("v2/cam4")});
  EXPECT_TRUE(passes());
}

TEST_F(JudgeFrames, OwesCarriedCamerasToAHubWhileOneRouterThereHasAHealthyLink) {
  held("v2/cam4").clear();
  const auto routers = show.productions.begin()->second.routers;
  happen(EventKind::kLoss, 0, kFrames, {routers[0], routers[1]});
  happen(EventKind::kDuplicate, 0, kFrames, {routers[2]});
  EXPECT_TRUE(fails(kCarried, "v2/cam4 lost 490 of 490"));
  happen(EventKind::kCut, 0, kFrames, {routers[2]});
  EXPECT_TRUE(passes());
}

TEST_F(JudgeFrames, ASickLinkExcusesNoCarriedFrameThatWasDueBeforeIt) {
  for (FrameNumber frame = 100; frame < 120; ++frame) held("v2/cam4").erase(kZero + frame);
  const auto routers = show.productions.begin()->second.routers;
  happen(EventKind::kCut, 135, 200, {routers.begin(), routers.end()});
  EXPECT_TRUE(fails(kCarried, "v2/cam4 lost 20 of 490"));
  terms.incidents.back().kind = EventKind::kKill;
  EXPECT_TRUE(passes());
}

TEST_F(JudgeFrames, OwesCarriedCamerasToRoutersWhoseLinksAreOnlyMildlyAtFault) {
  held("v2/cam4").clear();
  const auto is_owed = [&](Event event) {
    for (const Id router : show.productions.begin()->second.routers)
      event.nodes.push_back(show.name_of(router));
    terms.incidents = {Incident::of(event, capture(0))};
    return !passes();
  };
  using enum EventKind;
  EXPECT_TRUE(is_owed({.kind = kCut, .links = {.paths = {2}}}));
  EXPECT_FALSE(is_owed({.kind = kCut, .links = {.paths = {2, 3}}}));
  EXPECT_TRUE(is_owed({.kind = kLoss, .share = 0.02}));
  EXPECT_FALSE(is_owed({.kind = kLoss, .share = 0.3}));
  EXPECT_TRUE(is_owed({.kind = kJitter, .amount = 4ms}));
  EXPECT_FALSE(is_owed({.kind = kDelay, .amount = 100ms}));
}

TEST_F(JudgeFrames, WantsAllButOneCarriedFrameInAThousandWhole) {
  show.protection = Protection::kDuplicate;
  for (const auto* camera : {"v1/cam1", "v1/cam2", "v1/cam3"}) held(camera).at(kZero + 100).whole = false;
  EXPECT_TRUE(passes());
  held("v1/cam4").at(kZero + 100).whole = false;
  EXPECT_TRUE(fails(kCarried, "4 of 3920 frames"));
}

TEST_F(JudgeFrames, UnitesTheCodedRowsOfAHubsRouters) {
  show.protection = Protection::kCoded;
  held("v1/cam3").clear();
  const auto hold = [&](Id router, std::uint32_t version, const std::vector<Rows>& blocks) {
    for (FrameNumber frame = 0; frame < kFrames; ++frame)
      EXPECT_TRUE(
          record.add_line(show.nodes.at(router), held_line("v1/cam3", kZero + frame, version, 4, blocks)));
  };
  hold(r1, 7, {0b111, 0b111, 0b011});
  EXPECT_TRUE(fails(kCarried, "v1/cam3"));
  hold(r2, 7, {0b111, 0b111, 0b111});
  EXPECT_TRUE(fails(kCarried, "v1/cam3")) << "a row that two routers have counts once";
  hold(r2, 8, {0b1000, 0b1000, 0b1000});
  EXPECT_TRUE(fails(kCarried, "v1/cam3")) << "a row of another picture is of no use";
  hold(r2, 7, {0b1000, 0b1000, 0});
  EXPECT_TRUE(fails(kCarried, "v1/cam3")) << "every block must have enough";
  hold(r2, 7, {0, 0, Rows{1} << 63});
  EXPECT_TRUE(passes());
  show.protection = Protection::kDuplicate;
  EXPECT_TRUE(fails(kCarried, "v1/cam3"));
}

TEST_F(JudgeFrames, TakesNoTornLine) {
  for (const auto* line :
       {"", "frame", "frame,,world/out1,12,picture,v1/cam1,12,5,1",
        "frame,,world/out1,12,picture,v1/cam1,12,5,1,5,0,0", "sent,world/out1,12,pic",
        "sent,world/out1,12,picture,5x", "merged,v1/cam1,12,1", "merged,v1/cam1,-12", "held,v1/cam1,12,7,4",
        "held,v1/cam1,12,7,4,15", "held,v1/cam1,12,7,4,15*0", "held,v1/cam1,12,7,4,15*2+",
        "held,v1/cam1,12,7,4,15*4000000000", "sent,world/out1,9223372036854775807,picture,5"}) {
    EXPECT_FALSE(record.add_line(show.nodes.at(r1), line)) << line;
  }
  EXPECT_TRUE(passes());
}

}  // namespace
}  // namespace framelock::drill
