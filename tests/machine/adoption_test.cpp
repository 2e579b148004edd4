// What a new version of the show does to a production's state.
#include <gmock/gmock.h>

#include "machine/fixture.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

const Changes kWith{{kOut1, {camera(1)}}, {kOut2, {camera(2)}}};
const Changes kWithout{{kOut1, {camera(1)}}};
const Changes kSplit{{kOut1, {camera(1)}}, {kOut2, {camera(5), camera(6)}}};
const Changes kWithSound{{kOut1, {camera(1), kFollow, kFollow}}};
constexpr Id kVoice{900};

class Adopting : public testing::Test, protected Machine {
 protected:
  void enter(const CommandBatch& batch) { apply_slot(state, tick, 0, batch); }
  void review(std::set<Misfit> misfits, std::vector<std::string> objections = {}) {
    enter({.review = Review{state.adoption.version, tick + kColdFrames, std::move(misfits),
                            std::move(objections)}});
  }
  const Sources& sources_at(Id output, FrameNumber frame) const {
    return cut_in_force(state.outputs.at(output).cuts, frame)->second.cameras;
  }
};

TEST_F(Adopting, EndsAnOutputWhichNoOlderVersionBringsBack) {
  enter({.adopt = adopt_of(kWithout, tick, 5)});
  for (const std::uint64_t version : {0, 4, 5}) enter({.adopt = adopt_of(kWith, tick, version)});
  EXPECT_THAT(state.outputs, ElementsAre(Key(kOut1)));
}

TEST_F(Adopting, ByInstalmentsChangesNothingUntilTheLastAndKeepsShapesThatAreLeftOut) {
  const FrameNumber kept = press("anna", take(kOut1, 7)).frame;
  const auto instalment = [&](std::uint64_t version, std::uint64_t follows, Id output,
                              const Sources& initial) {
    Adopt adopt = adopt_of({{output, initial}}, tick, version);
    adopt.instalment = {follows, 2};
    enter({.adopt = adopt});
    return state.adoption.version;
  };
  const std::uint64_t before = state.adoption.version;
  constexpr Id kOut9{909};
  EXPECT_EQ(instalment(5, before, kOut2, {}), before);
  EXPECT_EQ(instalment(6, before, kOut9, {camera(3)}), before);
  EXPECT_EQ(instalment(5, before, kOut1, {}), before);
  EXPECT_EQ(instalment(6, before + 1, kOut1, {}), before);
  EXPECT_FALSE(state.outputs.contains(kOut9));
  EXPECT_EQ(instalment(6, before, kOut1, {}), 6);
  EXPECT_THAT(state.outputs, testing::UnorderedElementsAre(Key(kOut1), Key(kOut9)));
  EXPECT_THAT(sources_at(kOut1, kept), ElementsAre(camera(7)));
}

TEST_F(Adopting, BeginsAnOutputAfreshOnceForARemovalThatItMissed) {
  for (const std::uint64_t version : {5, 6}) {
    press("anna", Lock{kOut2});
    Adopt adopt = adopt_of(kWith, tick, version);
    adopt.removals = {{kOut2, 1}};
    enter({.adopt = adopt});
    EXPECT_EQ(state.outputs.at(kOut2).locked_by, version == 5 ? "" : "anna");
  }
}

TEST_F(Adopting, CallsOffAllOfASalvoThatLosesAnOutput) {
  const FrameNumber frame = tick + 500;
  press("anna", Take{{{kOut1, {camera(7)}}, {kOut2, {camera(8)}}}, frame, frame, true});
  press("anna", exact(kOut1, 9, frame + 1));
  enter({.adopt = adopt_of(kWithout, tick, 5)});
  EXPECT_EQ(on_air(kOut1, frame), camera(1));
  EXPECT_EQ(on_air(kOut1, frame + 1), camera(9));
}

TEST_F(Adopting, CallsOffAllOfASalvoThatLosesACamera) {
  const FrameNumber frame = tick + 500;
  press("anna", Take{{{kOut1, {camera(7)}}, {kOut2, {camera(8)}}}, frame, frame, true});
  press("anna", exact(kOut3, 9, frame));
  review({{kOut2, 0, camera(8), camera(2)}});
  EXPECT_EQ(on_air(kOut1, frame), camera(1));
  EXPECT_EQ(on_air(kOut3, frame), camera(9));
}

TEST_F(Adopting, CutsAwayFromACameraThatOnlyACalledOffSalvoWouldHaveLeft) {
  press("anna", exact(kOut1, 8, tick + 100));
  tick += 200;
  const FrameNumber frame = tick + 100;
  press("anna", Take{{{kOut1, {camera(7)}}, {kOut2, {camera(8)}}}, frame, frame, true});
  ASSERT_EQ(on_air(kOut1, frame - 1), camera(8));
  ASSERT_EQ(on_air(kOut1, frame), camera(7));
  enter({.review = Review{state.adoption.version,
                          frame + 5,
                          {{kOut1, 0, camera(8), camera(1)}, {kOut2, 0, camera(8), camera(2)}}}});
  EXPECT_EQ(on_air(kOut1, frame + 5), camera(1));
}

TEST_F(Adopting, IsNotReviewedWhileThereAreMoreMisfits) {
  enter({.adopt = adopt_of(kWith, tick, 5)});
  enter({.review = Review{.version = 5, .cold = tick, .has_more = true}});
  EXPECT_FALSE(state.adoption.reviewed);
  review({});
  EXPECT_TRUE(state.adoption.reviewed);
}

TEST_F(Adopting, BeginsAnOutputAfreshWhenItIsAddedAgainOrHasOtherLayersAndLeavesTheRest) {
  const FrameNumber kept = press("anna", take(kOut1, 7)).frame;
  for (const Changes& between : {kWithout, kWith}) {
    adopt(kWith, tick);
    press("anna", take(kOut2, 7));
    press("anna", Lock{kOut2});
    adopt(between, tick);
    adopt(kSplit, tick + kColdFrames);
    EXPECT_EQ(sources_at(kOut2, tick + 100), kSplit.at(kOut2));
    EXPECT_EQ(press("ben", Take{{{kOut2, {camera(6), camera(5)}}}}).frame, tick + kColdFrames);
  }
  EXPECT_EQ(on_air(kOut1, kept), camera(7));
}

TEST_F(Adopting, PassesOverACommandThatAnotherVersionJudged) {
  enter({.adopt = adopt_of(kWith, tick, 5)});
  const JudgedCommand command = judged("anna", take(kOut1, 7));
  for (const std::uint64_t version : {4, 6})
    EXPECT_THAT(apply_slot(state, tick, 0, {.commands = {command}, .version = version}), IsEmpty());
  EXPECT_THAT(state.answers, IsEmpty());
  EXPECT_EQ(apply(command).result, Result::kAck);
}

TEST_F(Adopting, ChangesTheFileOnAFrameThatIsNeitherColdNorLeased) {
  enter({.adopt = adopt_of(kWith, tick + 9, 1)});
  EXPECT_THAT(state.adoption.files, ElementsAre(Pair(0, 0), Pair(tick + 9, 1)));
  Adopt same_file = adopt_of(kWith, tick + 20, 2);
  same_file.file = 1;
  enter({.adopt = same_file});
  EXPECT_THAT(state.adoption.files, ElementsAre(Pair(0, 0), Pair(tick + 9, 1)));

  enter({.holders = {{Id{77}, 1}}});
  enter({.adopt = adopt_of(kWith, tick, 3)});
  EXPECT_THAT(state.adoption.files, ElementsAre(Pair(0, 0), Pair(testing::Gt(tick + 3), 3)));
  apply_cold_start(state, tick + 1);
  EXPECT_THAT(state.adoption.files, ElementsAre(Pair(0, 3)));
}

TEST_F(Adopting, KeepsAnObjectionThatOnlyTheFirstEntryHadAndTakesOneReview) {
  Adopt proposing = adopt_of(kWith, tick, 1);
  proposing.objections = {"it is on air"};
  enter({.adopt = proposing});
  EXPECT_FALSE(state.adoption.reviewed);
  review({});
  EXPECT_THAT(state.adoption.objections, ElementsAre("it is on air"));

  adopt(kWith, tick);
  enter({.review = Review{.version = 1, .objections = {"late"}}});
  review({});
  review({}, {"later still"});
  EXPECT_EQ(state.adoption.reviewed, tick);
  EXPECT_THAT(state.adoption.objections, IsEmpty());
}

TEST_F(Adopting, ReplacesAGoneCameraOnItsLayerOnlyAndNoBookingOfAnotherBringsItBack) {
  adopt(kSplit, tick);
  const FrameNumber aired = press("anna", Take{{{kOut2, {camera(7), camera(8)}}}}).frame;
  tick = aired + 10;
  const auto book = [&](FrameNumber frame, const Sources& sources) {
    ASSERT_EQ(press("anna", Take{{{kOut2, sources}}, frame, frame, true}).result, Result::kAck);
  };
  book(tick + 100, {kNotNamed, camera(9)});
  book(tick + 200, {camera(7), camera(3)});
  press("anna", Preview{{{kOut2, {camera(7), camera(4)}}}});
  review({{kOut2, 0, camera(7), camera(5)}});

  EXPECT_THAT(sources_at(kOut2, tick + kColdFrames - 1), ElementsAre(camera(7), camera(8)));
  EXPECT_THAT(sources_at(kOut2, tick + kColdFrames), ElementsAre(camera(5), camera(8)));
  EXPECT_THAT(sources_at(kOut2, tick + 300), ElementsAre(camera(5), camera(9)));
  EXPECT_THAT(state.outputs.at(kOut2).preview(), ElementsAre(kNotNamed, camera(4)));
  EXPECT_TRUE(is_well_formed(state));
}

TEST_F(Adopting, LetsNoTakeLandBeforeTheCutThatItMakes) {
  review({{kOut1, 0, camera(1), camera(5)}});
  const Answer answer = press("anna", take(kOut1, 2));  // It is warm on the second output.
  EXPECT_GT(answer.frame, tick + kColdFrames);
  EXPECT_EQ(on_air(kOut1, tick + 100), camera(2));
}

TEST_F(Adopting, EndsTheBreakawaysOfALevelThatChangesOrGoesAndNoOthers) {
  adopt(kWithSound, tick);
  tick = press("anna", Take{{{kOut1, {kNotNamed, kVoice, kVoice}}}}).frame + 10;
  const FrameNumber booked = tick + 100;
  press("anna", Take{{{kOut1, {kNotNamed, camera(3)}}}, booked, booked, true});
  Adopt edit = adopt_of(kWithSound, tick + kColdFrames, 7);
  edit.outputs.at(kOut1).sound[0].settings = 1;
  enter({.adopt = edit});
  EXPECT_THAT(sources_at(kOut1, tick), ElementsAre(camera(1), kVoice, kVoice));
  EXPECT_THAT(sources_at(kOut1, tick + kColdFrames), ElementsAre(camera(1), kFollow, kVoice));
  EXPECT_FALSE(state.outputs.at(kOut1).cuts.contains(booked));

  edit.outputs.at(kOut1).sound.pop_back();
  ++edit.version;
  enter({.adopt = edit});
  adopt(kWithSound, tick);
  EXPECT_THAT(sources_at(kOut1, tick + 50), ElementsAre(camera(1), kFollow, kFollow));
  EXPECT_TRUE(is_well_formed(state));
}

TEST_F(Adopting, KeepsTheBreakawaysOfAStateThatAnOlderReleaseStored) {
  adopt(kWithSound, tick);
  const FrameNumber frame = press("anna", Take{{{kOut1, {kNotNamed, kVoice}}}}).frame;
  state.outputs.at(kOut1).marks.clear();
  state.adoption = {};
  Adopt first = adopt_of(kWithSound, tick, 1);
  first.outputs.at(kOut1).sound[0].settings = 1;
  enter({.adopt = first});
  EXPECT_EQ(sources_at(kOut1, frame + 50)[1], kVoice);
}

}  // namespace
}  // namespace framelock
