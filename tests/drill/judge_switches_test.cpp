// Checks 3, 5 and 6, each on a record with its fault planted.
#include "drill/judge/needed_bytes.h"
#include "drill/stage.h"

namespace framelock::drill {
namespace {

class JudgeSwitches : public Stage {
 protected:
  /// A hundred prompt switches of the second output, three frames apart.
  void keep_busy() {
    for (int count = 0; count < 100; ++count) take("op9", 100 + 3 * count, {{out2, pair(1 + count % 4)}});
  }
  void go_dark(FrameNumber from, FrameNumber to) {
    happen(EventKind::kKill, from, to, {r1}, {id_of("world")});
    repeat(out1, from, to);
    for (const int replica : {0, 1}) drop(copied(out1, replica), from, to);
  }
};

TEST_F(JudgeSwitches, FailsACutThatIsOneFrameOffEitherWay) {
  take("op1", 100, {{out1, pair(3)}});
  air();
  ASSERT_TRUE(passes());
  for (const int off : {-1, 1}) {
    record.switches[0].frame = kZero + 100 + off;
    EXPECT_TRUE(
        fails(kCameras, off < 0 ? "not v1/cam3+v2/cam3 (acknowledged to op1-1" : "its first cameras"));
  }
}

TEST_F(JudgeSwitches, FailsOneReplicaThatMissesACut) {
  take("op1", 100, {{out1, pair(3)}});
  air();
  show_on(copied(out1, 1), 100, 101, pair(1));
  EXPECT_TRUE(fails(kCameras, "from " + show.name_of(copied(out1, 1).from) + " shows v1/cam1+v2/cam1"));
}

TEST_F(JudgeSwitches, AllowsALeasedCopyToBeWithdrawnOnlyInTheTenFramesFromACut) {
  take("op1", 100, {{out1, pair(3)}});
  air();
  const Record whole = record;
  for (const FrameNumber frame : {99, 100, 109, 110}) {
    record = whole;
    show_on(copied(out1, 1), frame, frame + 1, pair(2));
    row(copied(out1, 1), frame).leased = true;
    EXPECT_TRUE(frame == 100 || frame == 109 ? passes() : fails(kCameras, "shows v1/cam2+v2/cam2")) << frame;
  }
}

TEST_F(JudgeSwitches, FailsAWithdrawnCopyThatIsHandedOn) {
  take("op1", 100, {{out1, pair(3)}});
  air();
  show_everywhere(out1, 100, 101, pair(1));
  for (const int replica : {0, 1}) row(copied(out1, replica), 100).leased = true;
  EXPECT_TRUE(fails(kCameras, "shows v1/cam1+v2/cam1"));
}

TEST_F(JudgeSwitches, FailsLayersThatChangePlaces) {
  air();
  std::swap(layer(viewed(out1), 100, 0), layer(viewed(out1), 100, 1));
  EXPECT_TRUE(fails(kCameras, "shows v2/cam1+v1/cam1"));
}

TEST_F(JudgeSwitches, FailsARefusedSwitchThatShows) {
  terms.expect.min_acked_share = 0;
  take("op1", 100, {{out1, pair(3)}}, Result::kRefused);
  air();
  ASSERT_TRUE(passes());
  show_everywhere(out1, 100, kFrames, pair(3));
  EXPECT_TRUE(fails(kCameras, "op1-1 asked for that, and was refused"));
}

class JudgeUnknown : public JudgeSwitches {
 protected:
  JudgeUnknown() {
    terms.expect.min_acked_share = 0;
    terms.patience = 1s;
    take("op1", 100, {{out1, pair(3)}}, Result::kUnknown);
    take("op2", 400, {{out1, pair(4)}});
    air();
  }
};

TEST_F(JudgeUnknown, MayShowOrNot) {
  EXPECT_TRUE(passes());
  show_everywhere(out1, 120, 400, pair(3));
  EXPECT_TRUE(passes());
}

TEST_F(JudgeUnknown, MustShowOnAllReplicasAlike) {
  show_on(viewed(out1), 120, 400, pair(3));
  show_on(copied(out1, 0), 120, 400, pair(3));
  EXPECT_TRUE(fails(kCameras, ", but "));
}

TEST_F(JudgeUnknown, MayNotShowBeforeItsPress) {
  show_everywhere(out1, 97, 400, pair(3));
  EXPECT_TRUE(fails(kCameras, fmt::format("frame {}", kZero + 97)));
}

TEST_F(JudgeUnknown, MayNotLandPastItsPatience) {
  show_everywhere(out1, 149, 400, pair(3));
  EXPECT_TRUE(fails(kCameras, "its first cameras"));
}

TEST_F(JudgeUnknown, LandsOnlyOnItsFrameIfExact) {
  record.switches[0].exact = kZero + 110;
  show_everywhere(out1, 111, 400, pair(3));
  EXPECT_TRUE(fails(kCameras, "its first cameras"));
  show_everywhere(out1, 110, 400, pair(3));
  EXPECT_TRUE(passes());
}

TEST_F(JudgeUnknown, MayNotOutlastTheNextAcknowledgedSwitch) {
  show_everywhere(out1, 120, 401, pair(3));
  EXPECT_TRUE(fails(kCameras, "op2-2"));
}

TEST_F(JudgeUnknown, MayBeGoneOnlyAfterAColdStart) {
  show_everywhere(out1, 120, 200, pair(3));
  EXPECT_TRUE(fails(kCameras, "an unanswered switch had put there"));
  go_dark(200, 250);
  EXPECT_TRUE(fails(kCameras, "an unanswered switch had put there"));
  terms.incidents[0].subjects = {r1, r2};
  EXPECT_TRUE(passes());
}

TEST_F(JudgeUnknown, HappensWholeIfASalvo) {
  record.switches[0].changes[out2] = pair(4);
  show_everywhere(out1, 120, 400, pair(3));
  EXPECT_TRUE(fails(kCameras, "lacks its part of salvo op1-1"));
  show_everywhere(out2, 120, kFrames, pair(4));
  EXPECT_TRUE(passes());
}

TEST_F(JudgeSwitches, FailsAnAcknowledgedSwitchThatAColdStartLoses) {
  take("op1", 100, {{out1, pair(3)}});
  air();
  go_dark(200, 250);
  terms.incidents[0].subjects = {r1, r2};
  show_on(viewed(out1), 250, kFrames, pair(1));
  for (const int replica : {0, 1}) show_on(copied(out1, replica), 250, kFrames, pair(1));
  EXPECT_TRUE(fails(kCameras, "acknowledged to op1-1"));
}

TEST_F(JudgeSwitches, FailsTwoSwitchesOnOneFrameOfAnOutput) {
  take("op1", 100, {{out1, pair(3)}});
  take("op2", 100, {{out2, pair(3)}, {out1, pair(3)}});
  air();
  EXPECT_TRUE(fails(kAnswers, "op1-1 and op2-2 were both given"));
}

TEST_F(JudgeSwitches, FailsAnExactSwitchThatMoves) {
  take("op1", 100, {{out1, pair(3)}}).exact = kZero + 99;
  air();
  EXPECT_TRUE(fails(kAnswers, "named frame"));
}

TEST_F(JudgeSwitches, FailsAFramePastTheOperatorsPatience) {
  terms.patience = 39ms;
  take("op1", 100, {{out1, pair(3)}});
  air();
  EXPECT_TRUE(fails(kAnswers, "accepted frames up to"));
}

TEST_F(JudgeSwitches, KeepsAnOperatorsOrderButForExactSwitches) {
  take("op1", 101, {{out1, pair(3)}}).pressed -= 30ms;
  take("op1", 100, {{out1, pair(4)}});
  air();
  EXPECT_TRUE(fails(kAnswers, "before the same operator's earlier op1-1"));
  record.switches[0].exact = kZero + 101;
  EXPECT_TRUE(passes());
}

TEST_F(JudgeSwitches, AllowsOneSlowAnswerInAHundred) {
  keep_busy();
  air();
  for (const int index : {0, 1}) record.switches[index].answered = due(100 + 3 * index) + 200ms + 1us;
  EXPECT_TRUE(fails(kAnswers, "2 of 100 acknowledgements"));
  *record.switches[0].answered -= 1us;
  EXPECT_TRUE(passes());
}

TEST_F(JudgeSwitches, HoldsACutToTheLimitOfItsOwnReach) {
  terms.expect.max_cut_by_reach = {37ms, 38ms, 39ms};
  Switch& cut = take("op1", 100, {{out1, pair(3)}});
  air();
  EXPECT_TRUE(fails(kExpected, "by_reach.continent = 38"));
  cut.warm = true;
  cut.desk = id_of("london/desk");
  EXPECT_TRUE(fails(kExpected, "by_reach.local = 37"));
  show.nodes.at(cut.desk).site = id_of("tokyo");
  EXPECT_TRUE(fails(kExpected, "by_reach.continent = 38"));
  terms.continents[id_of("tokyo")] = "asia";
  EXPECT_TRUE(fails(kExpected, "by_reach.across = 39"));
  terms.expect.max_cut_by_reach[kCutAcrossContinents] = 40ms;
  EXPECT_TRUE(passes());
}

TEST_F(JudgeSwitches, LetsNoStallExcuseALateAnswer) {
  take("op1", 100, {{out1, pair(3)}}).answered = due(100) + 201ms;
  air();
  record.stalls = {{due(100), due(100) + 150ms}};
  EXPECT_TRUE(fails(kAnswers, "amid 150 ms of stalls"));
}

TEST_F(JudgeSwitches, LetsNoStallExcuseASlowCut) {
  take("op1", 100, {{out1, pair(3)}}).pressed = due(100) - 501ms;
  air();
  record.stalls = {{due(100) - 400ms, due(100) - 100ms}};
  EXPECT_TRUE(fails(kExpected, "amid 300 ms of stalls"));
}

TEST_F(JudgeSwitches, LetsNoStallExcuseAWrongCameraOrALostCut) {
  air();
  take("op1", 100, {{out1, pair(3)}});
  record.stalls = {{due(0), due(400)}};
  EXPECT_GT(verdict().checks[kCameras].failures, 0);
}

TEST_F(JudgeSwitches, CountsRefusedAndUnknownAgainstTheShareUnlessExcused) {
  keep_busy();
  take("op1", 100, {{out1, pair(3)}}, Result::kRefused).reason = "locked";
  air();
  EXPECT_TRUE(passes());
  take("op1", 200, {{out1, pair(4)}}, Result::kUnknown);
  EXPECT_TRUE(fails(kExpected, "100 of 102 switches"));
  EXPECT_TRUE(fails(kExpected, "locked"));
  happen(EventKind::kCut, 200, 201, {}, {id_of("v1/cam3")});
  EXPECT_TRUE(fails(kExpected, "switches were acknowledged"));
  terms.incidents[0].span.begin = due(197);
  terms.incidents[0].excuses = {id_of("v1/cam4")};
  terms.incidents[0].recover = 200ms;
  EXPECT_TRUE(passes());
}

TEST_F(JudgeSwitches, HoldsPressToCutAtTheNinetyNinthPercentile) {
  keep_busy();
  air();
  record.switches[0].pressed -= 600ms;
  EXPECT_TRUE(passes());
  EXPECT_EQ(verdict().cut.p99, 40ms);
  EXPECT_EQ(verdict().cut.max, 640ms);
  record.switches[1].pressed -= 461ms;
  EXPECT_TRUE(fails(kExpected, "501.0 ms at p99"));
}

TEST_F(JudgeSwitches, TimesAQueuedSwitchToTheHeadOfItsUnbrokenQueue) {
  for (const int frame : {100, 101, 102, 104}) take("op1", frame, {{out1, pair(3)}}).pressed = due(98);
  take("op2", 300, {{out1, pair(4)}}).exact = kZero + 300;
  air();
  const Verdict found = verdict();
  EXPECT_EQ(found.cut.count, 4U);
  EXPECT_EQ(found.cut.p50, 40ms);
  EXPECT_EQ(found.cut.max, 120ms);
  EXPECT_EQ(found.wait.p50, 60ms);
  EXPECT_EQ(found.unqueued_cuts.at("cold camera, routers in one hub").count, 2U);
}

TEST_F(JudgeSwitches, WantsNineInTenTimelyExactSwitches) {
  const auto exact = [&](FrameNumber frame, Duration ahead, Result result) {
    Switch& added = take("op1", frame, {{out1, pair(3)}}, result);
    added.exact = kZero + frame;
    added.pressed = due(frame) - ahead;
  };
  for (int count = 0; count < 9; ++count) exact(100 + count, 500ms, Result::kAck);
  exact(200, 500ms, Result::kRefused);
  exact(100, 500ms, Result::kRefused);
  exact(210, 499ms, Result::kRefused);
  air();
  EXPECT_TRUE(passes());
  exact(220, 500ms, Result::kRefused);
  EXPECT_TRUE(fails(kExpected, "9 of 11 timely exact switches"));
}

TEST_F(JudgeSwitches, NeedsEachCameraFrameOnceForEachHub) {
  constexpr std::uint64_t kFrameBytes = 20'000;
  EXPECT_EQ(total_of(needed_bytes(show, terms, record, terms.judged)), 8 * kFrames * kFrameBytes);
  show.productions.begin()->second.carried.clear();
  EXPECT_EQ(total_of(needed_bytes(show, terms, record, terms.judged)), 4 * kFrames * kFrameBytes);
  take("op1", 400, {{out2, show.outputs.at(out1).initial}});
  take("op1", 300, {{out2, pair(4)}}, Result::kRefused);
  record.previews = {{.pressed = capture(10), .changes = {{out1, pair(3)}}, .result = Result::kAck},
                     {.pressed = capture(40), .changes = {{out1, {}}}, .result = Result::kAck}};
  EXPECT_EQ(total_of(needed_bytes(show, terms, record, terms.judged)),
            (4 * kFrames - 2 * 100 + 2 * 30) * kFrameBytes);
}

}  // namespace
}  // namespace framelock::drill
