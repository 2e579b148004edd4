// Followers and idle cameras, through real desks and routers on simulated machines.
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

const Id kClean = id_of("home/clean");

class Followers : public testing::Test {
 protected:
  Followers() {
    const std::string text = replaced(text_at(studio), R"(name = "out1",)",
                                      R"(name = "clean", follows = "out1", sound = [] }, { name = "out1",)");
    EXPECT_EQ(apply_text(studio, text).result, ApplyResult::kApplied);
  }

  /// The frame and the camera of its last cut.
  std::pair<FrameNumber, std::string> last_cut() {
    studio.world.run_for(100ms);
    const auto [frame, cut] = *studio.view().view->outputs.at(kClean).cuts.rbegin();
    return {frame, studio.show->name_of(cut.cameras.front())};
  }

  Studio studio{"", "", 0.1, 2};
};

TEST_F(Followers, AreCutOnTheLeadersFrameByTakesPreviewsAndBookingsThoughARouterDies) {
  EXPECT_EQ(last_cut().second, "v1/cam1");
  FrameNumber frame = studio.press(Take{to(2)}).frame;
  EXPECT_THAT(last_cut(), testing::Pair(frame, "v1/cam2"));
  stop(studio, {"a/r1"});
  studio.press(Preview{to(3)});
  frame = studio.press(Take{{{kOutput, {}}}}).frame;
  EXPECT_THAT(last_cut(), testing::Pair(frame, "v1/cam3"));
  const FrameNumber later = studio.leaving_in(3s);
  const Answer booking = studio.press(Take{to(4), later, later, true});
  EXPECT_THAT(last_cut(), testing::Pair(later, "v1/cam4"));
  studio.press(Cancel{booking.key.id});
  EXPECT_THAT(last_cut(), testing::Pair(frame, "v1/cam3"));
}

TEST_F(Followers, AreLeftAloneByACutOfSound) {
  const auto before = last_cut();
  const Changes sound{{kOutput, {kNotNamed, id_of("v1/cam3/sound")}}};
  EXPECT_EQ(studio.press(Take{sound}).result, Result::kAck);
  studio.press(Preview{sound});
  EXPECT_EQ(studio.press(Take{{{kOutput, {}}}}).result, Result::kAck);
  EXPECT_EQ(last_cut(), before);
}

TEST_F(Followers, StayWhileTheyAreLockedAndHoldUpNoCut) {
  Changes both = to(2);
  both[kClean] = {id_of("v1/cam4")};
  studio.press(Take{both});
  studio.press(Lock{kClean}, "ben");
  for (const char* name : {"anna", "ben"}) EXPECT_EQ(studio.press(Take{to(3)}, name).result, Result::kAck);
  EXPECT_EQ(last_cut().second, "v1/cam4");
  studio.press(Lock{kClean, false}, "ben");
  studio.press(Take{to(2)});
  EXPECT_EQ(last_cut().second, "v1/cam2");
}

TEST_F(Followers, GetWhatWasBookedWhileTheyWereLocked) {
  studio.press(Lock{kClean}, "ben");
  const FrameNumber frame = book(studio, to(3));
  studio.press(Lock{kClean, false}, "ben");
  EXPECT_THAT(last_cut(), testing::Pair(frame, "v1/cam3"));
}

TEST(NewFollower, GetsItsLeadersBookings) {
  Studio studio;
  const FrameNumber frame = book(studio, to(3));
  apply_text(studio, replaced(text_at(studio), R"({ name = "out1")",
                              R"({ name = "clean", follows = "out1" }, { name = "out1")"));
  EXPECT_EQ(studio.view().view->outputs.at(kClean).cut_at(frame).second.cameras, to(3).at(kOutput));
}

TEST(WidestSalvo, FiresThoughAnOutputOfItHasAFollower) {
  Studio studio("", "", 0.02);
  std::string outputs = R"({ name = "clean", follows = "out1" }, )";
  Changes all = to(2);
  while (all.size() < kMaxSalvoOutputs) {
    const std::string name = fmt::format("more{}", all.size());
    outputs += fmt::format(R"({{ name = "{}", initial = "v1/cam1" }}, )", name);
    all[id_of("home/" + name)] = all.at(kOutput);
  }
  apply_text(studio, replaced(text_at(studio), R"({ name = "out1")", outputs + R"({ name = "out1")"));
  const FrameNumber frame = book(studio, all);
  studio.world.run_for(200ms);
  EXPECT_EQ(studio.view().view->outputs.at(kClean).cut_at(frame).first, frame);
}

TEST(IdleCameras, RaiseNothingUntilTheyAreAskedFor) {
  Studio studio(R"({ at_s = 0, do = "camera_off", camera = "v1/cam3" })");
  studio.world.run_for(2s);
  EXPECT_NE(alarms(studio, "v1", "no_signal"), "") << "it has only just died";
  studio.world.run_for(10min);
  EXPECT_EQ(alarms(studio, "v1", "no_signal"), "");
  EXPECT_TRUE(studio.press(Preview{to(3)}).warnings.no_signal);
  studio.world.run_for(1s);
  EXPECT_NE(alarms(studio, "v1", "no_signal"), "");
}

}  // namespace
}  // namespace framelock::sim
