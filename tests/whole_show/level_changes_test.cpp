// Files that change an output's sound levels.
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kFollows = R"({ format = "L24/48000/2" })";
const Id kVoice = id_of("v1/cam3/sound");

std::string stands_on(int camera) {
  return fmt::format(R"({{ format = "L24/48000/2", initial = "v1/cam{}" }})", camera);
}

class Levels : public testing::Test {
 protected:
  Levels() {
    EXPECT_EQ(change_to({stands_on(2), kFollows}, Insistence::kForce).result, ApplyResult::kApplied);
  }

  std::string with(const std::vector<std::string>& levels) const {
    return replaced(opening, R"(name = "out1",)",
                    fmt::format(R"(name = "out1", sound = [{}],)", fmt::join(levels, ", ")));
  }
  ApplyAnswer change_to(const std::vector<std::string>& levels, Insistence insistence = Insistence::kAsk) {
    return apply_text(studio, with(levels), insistence);
  }
  Answer break_away(const std::string& hub = "a") {
    return studio.submit({.operator_name = "anna",
                          .sender = "anna",
                          .production = kHome,
                          .action = Take{{{kOutput, {kNotNamed, kVoice}}}}},
                         hub);
  }
  Sources on_air() { return studio.view().view->outputs.at(kOutput).cuts.rbegin()->second.cameras; }

  /// For the first level, from `first` on: each frame at which another sound begins, as the receiver or a
  /// replica has it.
  std::map<FrameNumber, Id> heard(FrameNumber first, Id from = {}) const {
    const Id flow = studio.show->outputs.at(kOutput).sound.at(0).flow;
    const drill::Stream& stream = studio.record.streams.at({flow, id_of("a/receiver"), from});
    std::map<FrameNumber, Id> frames;
    for (const drill::Row& row : stream.rows) {
      if (row.frame >= first && (row.picture || from == Id{}))
        frames[row.frame] = row.picture ? stream.layers_of(row).front().camera : Id{};
    }
    Id last{1};
    std::erase_if(frames,
                  [&](const auto& frame) { return std::exchange(last, frame.second) == frame.second; });
    return frames;
  }

  Studio studio{"", "", 0.1, 2};
  std::string opening = text_at(studio);
};

TEST_F(Levels, ANewSoundBeginsOnTheFrameThatTheApplyNamesHoweverLateAReplicaHasIt) {
  int camera = 2;
  for (const Id replica : studio.show->outputs.at(kOutput).replicas) {
    for (const Duration late : {0ms, 700ms, 2000ms}) {
      Node& node = *studio.cluster.machine(replica).node();
      node.set_on_version([&, late](const VersionPtr& version) {
        studio.world.after(late, [&, version] { node.reload(studio.cluster.engineer().read(*version)); });
      });
      const FrameNumber first = studio.leaving_in(0s);
      const Id before = id_of(fmt::format("v1/cam{}/sound", std::exchange(camera, 6 - camera)));
      const FrameNumber frame = change_to({stands_on(camera), kFollows}).frames.at(kHome);
      studio.world.run_for(3s);
      EXPECT_EQ(heard(first), (std::map<FrameNumber, Id>{
                                  {first, before}, {frame, id_of(fmt::format("v1/cam{}/sound", camera))}}))
          << to_ms(late);
    }
  }
}

TEST_F(Levels, OneThatIsAboutToStopFollowingStillFollowsACut) {
  change_to({kFollows});
  studio.press(Preview{to(4)});
  studio.world.run_for(1s);
  // The routers have the version, and wait for the gateway of its new camera.
  machine_of(studio, "v1").node()->set_on_version([](const VersionPtr& /*version*/) {});
  begin_apply(studio, with_camera(with({stands_on(2)}), 5), Insistence::kForce);
  studio.world.run_for(2s);
  const FrameNumber first = studio.leaving_in(0s);
  const FrameNumber cut = studio.press(Take{to(4)}).frame;
  studio.world.run_for(500ms);
  EXPECT_THAT(heard(first), ElementsAre(testing::Key(first), testing::Pair(cut, id_of("v1/cam4/sound"))));
}

TEST_F(Levels, AReplicaThatLacksTheVersionSendsNothingFromItsFrame) {
  const Id replica = studio.show->outputs.at(kOutput).replicas[0];
  studio.cluster.machine(replica).node()->set_on_version([](const VersionPtr& /*version*/) {});
  const FrameNumber first = studio.leaving_in(0s);
  const FrameNumber frame = change_to({stands_on(4), kFollows}, Insistence::kForce).frames.at(kHome);
  studio.world.run_for(2s);
  EXPECT_THAT(heard(frame, replica), IsEmpty());
  EXPECT_THAT(heard(first), ElementsAre(testing::Key(first), testing::Pair(frame, id_of("v1/cam4/sound"))));
}

TEST_F(Levels, OneThatIsBrokenAwayCannotMoveChangeOrGoOnAirOrOff) {
  ASSERT_EQ(break_away().result, Result::kAck);
  const FrameNumber ends = studio.leaving_in(1h);
  studio.press(Take{{{kOutput, {kNotNamed, kFollow}}}, ends, ends, true});
  for (const Insistence insistence : {Insistence::kAsk, Insistence::kOffAir}) {
    for (const auto& levels :
         std::vector<std::vector<std::string>>{{kFollows, stands_on(2)}, {stands_on(4), kFollows}, {}}) {
      EXPECT_THAT(change_to(levels, insistence).objections,
                  testing::Contains(HasSubstr("v1/cam3/sound is on air on sound level 1 of home/out1")));
    }
  }
  studio.press(CancelAt{ends});
  EXPECT_EQ(change_to({stands_on(2), stands_on(4), kFollows}).result, ApplyResult::kApplied);
  restart(studio);
  EXPECT_THAT(on_air(), ElementsAre(id_of("v1/cam1"), kVoice, kFollow, kFollow));
}

/// The first level follows its picture, and a fifth camera has the sound that is given.
class FollowedSound : public Levels {
 protected:
  FollowedSound() {
    EXPECT_EQ(apply_text(studio, with_sound(kFollows), Insistence::kForce).result, ApplyResult::kApplied);
  }
  std::string with_sound(const std::string& sound) const {
    return replaced(with({kFollows}), "cameras = [",
                    fmt::format("camera = [{{ name = \"cam5\", sound = {} }}]\ncameras = [", sound));
  }
  const std::string unfit = with_sound(R"({ format = "L24/48000/8" })");
};

TEST_F(FollowedSound, CannotCeaseToFitOnAirOrOnPreview) {
  ASSERT_EQ(studio.press(Preview{to(5)}).result, Result::kAck);
  EXPECT_THAT(apply_text(studio, unfit).objections, ElementsAre(HasSubstr("v1/cam5/sound is on preview")));
  const FrameNumber frame = book(studio, to(5), 2s);
  studio.shown(frame);
  EXPECT_THAT(apply_text(studio, unfit).objections, testing::Contains(HasSubstr("v1/cam5/sound is on air")));
}

TEST_F(FollowedSound, IsNeverBothBookedAndTakenAway) {
  int refusals = 0;
  for (Duration lag = 0ms; lag < 600ms && refusals == 0; lag += 30ms) {
    const auto answer = begin_apply(studio, unfit);
    studio.world.run_for(lag);
    const FrameNumber frame = studio.leaving_in(1h);
    const Reason reason = studio.press(Take{to(5), frame, frame, true}).reason;
    ASSERT_NE(reason == Reason::kNone, await(studio, answer).result == ApplyResult::kApplied) << to_ms(lag);
    refusals += reason == Reason::kLeaving ? 1 : 0;
    studio.press(CancelAt{frame});
    studio.world.run_for(1s);
  }
  EXPECT_EQ(refusals, 1);
}

TEST_F(Levels, AShuffleThatIsOnAirCanChangeButNotGoOrCeaseToFit) {
  const auto change_shuffle = [&](std::string_view channels) {
    const std::string shuffle = fmt::format(R"(shuffle = {{ name = "mono", channels = [{}] }})", channels);
    return apply_text(
        studio, replaced(with({stands_on(2), kFollows}), R"(name = "home")", "name = \"home\"\n" + shuffle),
        Insistence::kAsk);
  };
  ASSERT_EQ(change_shuffle("1, 1").result, ApplyResult::kApplied);
  ASSERT_EQ(studio.press(Take{{{kOutput, {kNotNamed, id_of("home/mono")}}}}).result, Result::kAck);
  EXPECT_EQ(change_shuffle("2, 2").result, ApplyResult::kApplied);
  EXPECT_THAT(change_shuffle("1").objections, ElementsAre(HasSubstr("home/mono is on air on home/out1")));
  EXPECT_THAT(change_to({stands_on(2), kFollows}).objections,
              ElementsAre(HasSubstr("cannot be removed yet")));
  restart(studio);
  EXPECT_THAT(on_air(), ElementsAre(id_of("v1/cam1"), id_of("home/mono"), kFollow));
}

TEST_F(Levels, ThatAreForcedToSwapEndTheBreakawayAtEveryRouterWhateverItMissed) {
  ASSERT_EQ(break_away().result, Result::kAck);
  stop(studio, {"a/r1"});
  change_to({kFollows, kFollows}, Insistence::kForce);
  change_to({kFollows, stands_on(2)}, Insistence::kForce);
  restart(studio);
  EXPECT_THAT(alarms(studio, "a/r1", "start_needs_order"), IsEmpty());
  EXPECT_THAT(on_air(), ElementsAre(id_of("v1/cam1"), kFollow, kFollow));
  EXPECT_THAT(heard(studio.leaving_in(-500ms)),
              ElementsAre(testing::Pair(testing::_, id_of("v1/cam1/sound"))));
}

TEST_F(Levels, ADeskThatKnowsThemInTheirOldPlacesCannotBreakOneAway) {
  studio.desk("b").set_on_version([](const VersionPtr& /*version*/) {});
  change_to({stands_on(2), kFollows, kFollows});
  EXPECT_EQ(break_away("b").result, Result::kAck);
  change_to({kFollows, stands_on(2)}, Insistence::kForce);
  EXPECT_EQ(break_away("b").reason, Reason::kLeaving);
  EXPECT_EQ(break_away("a").result, Result::kAck);
}

}  // namespace
}  // namespace framelock::sim
