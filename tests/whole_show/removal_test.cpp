// Files that take something away from a production.
#include <spdlog/sinks/ostream_sink.h>

#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;
using testing::UnorderedElementsAre;

ApplyAnswer remove_camera(Studio& studio, int camera, Insistence insistence = Insistence::kAsk) {
  return apply_text(studio, without_camera(text_at(studio), camera), insistence);
}

/// Of enough tries for any router to have judged one. They go through the second desk.
int previews_accepted(Studio& studio, int camera) {
  const Press press{
      .operator_name = "anna", .sender = "anna", .production = kHome, .action = Preview{to(camera)}};
  int accepted = 0;
  for (int tries = 0; tries < 20; ++tries)
    accepted += studio.submit(press, "b").result == Result::kAck ? 1 : 0;
  return accepted;
}

TEST(CameraRemoval, IsRefusedByNameUntilNothingUsesIt) {
  Studio studio;
  const FrameNumber first = studio.leaving_in(0s);
  const FrameNumber later = book(studio, to(2));
  studio.press(Preview{to(3)});
  EXPECT_THAT(
      remove_camera(studio, 1).objections,
      ElementsAre(R"(v1/cam1 is on air on home/out1, so it cannot be removed yet; to rename it instead, )"
                  R"(give it id = "cam1")"));
  const ApplyAnswer refused = apply_text(studio, without_camera(without_camera(text_at(studio), 2), 3));
  EXPECT_EQ(refused.result, ApplyResult::kRefused);
  EXPECT_THAT(
      refused.objections,
      UnorderedElementsAre(StartsWith(fmt::format("v1/cam2 is booked by anna for frame {} on", later)),
                           StartsWith("v1/cam3 is on preview on home/out1")));

  studio.press(CancelAt{later});
  studio.shown(studio.press(Take{to(3)}).frame);
  for (const int camera : {2, 1}) EXPECT_EQ(remove_camera(studio, camera).result, ApplyResult::kApplied);
  EXPECT_EQ(studio.press(Take{to(1)}).reason, Reason::kMalformed);
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(CameraRemoval, ThatIsRefusedHoldsUpNoTake) {
  Studio studio;
  const auto answer = begin_apply(studio, without_camera(without_camera(text_at(studio), 1), 3));
  for (int takes = 0; !answer->has_value() || takes < 40; ++takes)
    ASSERT_EQ(studio.press(Take{to(takes % 2 == 0 ? 3 : 1)}).reason, Reason::kNone) << takes;
  EXPECT_EQ(await(studio, answer).result, ApplyResult::kRefused);
}

TEST(CameraRemoval, AndATakeAtAboutTheSameTimeNeverBothGoThrough) {
  std::set<Reason> outcomes;
  for (Duration lag = 0ms; lag < 900ms; lag += 10ms) {
    Studio studio;
    const auto answer = begin_apply(studio, without_camera(text_at(studio), 4));
    studio.world.run_for(lag);
    const Reason reason = studio.press(Take{to(4)}).reason;
    EXPECT_NE(reason == Reason::kNone, await(studio, answer).result == ApplyResult::kApplied) << to_ms(lag);
    outcomes.insert(reason);
  }
  outcomes.erase(Reason::kUnknownCamera);  // If the routers have the version before the desk.
  EXPECT_THAT(outcomes, UnorderedElementsAre(Reason::kNone, Reason::kLeaving, Reason::kMalformed));
}

TEST(CameraRemoval, HoldsAtARouterThatMissesItByAnyFault) {
  const std::map<std::string, std::function<void(Studio&, const std::string&)>> faults{
      {"kill",
       [](Studio& studio, const std::string& router) {
         stop(studio, {router});
         studio.world.after(8s, [&studio, router] { start(studio, {router}); });
       }},
      {"pause",
       [](Studio& studio, const std::string& router) {
         machine_of(studio, router).pause();
         studio.world.after(8s, [&studio, router] { machine_of(studio, router).resume(); });
       }},
      {"isolate", [](Studio& studio, const std::string& router) { isolate(studio, {router}, 8s); }},
      {"cannot read it", [](Studio& studio, const std::string& router) {
         machine_of(studio, router).node()->set_on_version([](const VersionPtr& /*version*/) {});
       }}};
  for (const auto& [name, fault] : faults) {
    for (const std::string& late : kRouters) {
      SCOPED_TRACE(testing::Message() << name << " " << late);
      Studio studio;
      const FrameNumber first = studio.leaving_in(0s);
      studio.desk("b").set_on_version(
          [](const VersionPtr& /*version*/) {});  // Or it would refuse them itself.
      fault(studio, late);
      ASSERT_EQ(remove_camera(studio, 4).result, ApplyResult::kApplied);
      const ShowTime end = studio.world.now() + 11s;
      while (studio.world.now() < end) ASSERT_EQ(previews_accepted(studio, 4), 0);
      EXPECT_EQ(previews_accepted(studio, 3), 20);
      EXPECT_EQ(repeats_from(studio, first), 0);
    }
  }
}

TEST(CameraRemoval, SilenceIsNoConsentAndTheCameraComesBack) {
  Studio studio("", R"(, { name = "away", outputs = 1 })", 0.1, 0, "", "", 6);
  const Show& show = machine_of(studio, "a/desk").node()->show();
  const Id silent = show.productions.at(kHome).routers == show.catalogue ? id_of("away") : kHome;
  const Id heard = silent == kHome ? id_of("away") : kHome;
  const std::string name = show.name_of(silent);
  const Changes camera_4{{show.productions.at(heard).outputs[0], {id_of("v1/cam4")}}};
  for (const Id router : show.productions.at(silent).routers) {
    if (std::ranges::count(show.catalogue, router) == 0) studio.cluster.stop(router);
  }
  const auto preview = [&] {
    return studio.submit(
        {.operator_name = "anna", .sender = "anna", .production = heard, .action = Preview{camera_4}});
  };

  const auto answer = begin_apply(studio, without_camera(text_at(studio), 4));
  studio.world.run_for(3s);
  EXPECT_EQ(preview().reason, Reason::kLeaving);
  EXPECT_THAT(await(studio, answer).objections,
              ElementsAre(HasSubstr("the routers of " + name + " do not say")));
  studio.world.run_for(500ms);
  EXPECT_EQ(preview().reason, Reason::kNone);
}

TEST(CameraRemoval, ThatIsForcedCutsToTheInitialCameraAndEndsItsBookingsAndPreviews) {
  Studio studio;
  studio.shown(studio.press(Take{to(2)}).frame);
  const FrameNumber ended = book(studio, to(2), 1h);
  const FrameNumber kept = book(studio, to(3), 2h);
  studio.press(Preview{to(2)});
  studio.press(Lock{kOutput});
  ASSERT_EQ(remove_camera(studio, 2, Insistence::kForce).result, ApplyResult::kApplied);
  EXPECT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam1");
  const OutputView output = studio.view().view->outputs.at(kOutput);
  EXPECT_FALSE(output.cuts.contains(ended));
  EXPECT_TRUE(output.cuts.contains(kept));
  EXPECT_THAT(output.preview, IsEmpty());
  EXPECT_EQ(output.locked_by, "anna");
  EXPECT_EQ(output.cut_at(studio.leaving_in(0s)).second.operator_name, "show file");
  EXPECT_THAT(alarms(studio, "a/r1", "camera_removed"), IsEmpty());
}

TEST(CameraRemoval, ThatIsForcedNeverUndoesATake) {
  for (Duration lag = 0ms; lag < 700ms; lag += 20ms) {
    Studio studio;
    studio.shown(studio.press(Take{to(2)}).frame);
    const auto answer = begin_apply(studio, without_camera(text_at(studio), 2), Insistence::kForce);
    studio.world.run_for(lag);
    ASSERT_EQ(studio.press(Take{to(3)}).result, Result::kAck) << to_ms(lag);
    await(studio, answer);
    EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam3") << to_ms(lag);
  }
}

TEST(CameraRemoval, OffAirIsRefusedOnlyOverABooking) {
  Studio studio;
  studio.press(Take{to(2)});
  studio.press(Preview{to(2)});
  book(studio, to(3));
  EXPECT_THAT(remove_camera(studio, 3, Insistence::kOffAir).objections,
              ElementsAre(StartsWith("v1/cam3 is booked")));
  EXPECT_EQ(remove_camera(studio, 2, Insistence::kOffAir).result, ApplyResult::kApplied);
  EXPECT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam1");
}

TEST(CameraRemoval, DoesNotStopAFallbackWhileItIsBeingAskedAbout) {
  Studio studio(R"({ at_s = 2, for_s = 60, do = "camera_off", camera = "v1/cam2" })",
                R"(, { name = "safe", outputs = 1, fallback = ["v1/cam4", "bars"] })", 0.1, 0, "", "", 6);
  const Id output = id_of("safe/out1");
  const Take take{{{output, {id_of("v1/cam2")}}}};
  ASSERT_EQ(
      studio.submit({.operator_name = "anna", .sender = "anna", .production = id_of("safe"), .action = take})
          .result,
      Result::kAck);
  // The catalogue is lost in the middle of it, so the asking never ends.
  const std::array<Id, 3> catalogue = machine_of(studio, "a/desk").node()->show().catalogue;
  const std::array<Id, 3> routers = studio.show->productions.at(id_of("safe")).routers;
  ASSERT_EQ(std::ranges::find_first_of(catalogue, routers), catalogue.end());
  begin_apply(studio, replaced(without_camera(text_at(studio), 4), R"("v1/cam4",)", ""));
  studio.world.run_until([&] { return studio.cluster.machine(routers[0]).node()->version()->number == 2; },
                         5s);
  for (const Id router : catalogue) studio.cluster.stop(router);
  studio.world.run_for(8s);
  ASSERT_EQ(studio.cluster.machine(routers[0]).node()->show().version, 2);
  const drill::Stream& stream = studio.record.streams.at({output, id_of("a/receiver")});
  ASSERT_TRUE(stream.rows.back().picture);
  EXPECT_NE(stream.layers_of(stream.rows.back())[0].camera, id_of("v1/cam2"));
}

TEST(CameraRemoval, CoversAFormatThatABookedCameraWouldLack) {
  Studio studio;
  const auto with_second = [opening = text_at(studio)](std::string_view format) {
    const std::string cameras = fmt::format(R"(camera = [
        {{ name = "cam1", rtp = "239.1.1.1:5004", format = "jpeg 640x360" }},
        {{ name = "cam2", rtp = "239.1.1.2:5004", format = "{}" }}])",
                                            format);
    return replaced(replaced(opening, R"(cameras = ["cam1","cam2","cam3","cam4"])", cameras),
                    R"(name = "out1",)", R"(name = "out1", format = "jpeg 640x360",)");
  };
  ASSERT_EQ(apply_text(studio, with_second("jpeg 640x360")).result, ApplyResult::kApplied);
  const FrameNumber frame = book(studio, to(2));
  EXPECT_THAT(
      apply_text(studio, with_second("jpeg 320x240")).objections,
      ElementsAre(fmt::format(
          "v1/cam2 is booked by anna for frame {} on home/out1, so their formats cannot differ yet", frame)));
}

TEST(CameraRemoval, FromOneProductionIsRefusedWhileThatOneShowsIt) {
  Studio studio("",
                R"(, { name = "away", outputs = 2, delay_ms = 400, venues = ["v1"], cascade = ["home/out1"] },
               { name = "third", outputs = 1, delay_ms = 400, cascade = ["home/out1"] })");
  const auto take = [&](const char* production, const char* output, const char* source) {
    studio.submit({.operator_name = "anna",
                   .sender = "anna",
                   .production = id_of(production),
                   .action = Take{{{id_of(output), {id_of(source)}}}}});
    studio.world.run_for(1s);
  };
  const std::string next = replaced(replaced(text_at(studio), "cascade = [\"home/out1\"]\n", ""),
                                    "initial = [\"home/out1\"]", "initial = [\"v1/cam1\"]");
  take("third", "third/out1", "home/out1");
  take("away", "away/out1", "home/out1");
  EXPECT_THAT(apply_text(studio, next).objections,
              ElementsAre(StartsWith("home/out1 is on air on away/out1")));
  take("away", "away/out1", "v1/cam2");
  EXPECT_EQ(apply_text(studio, next).result, ApplyResult::kApplied);
}

/// The production's one output has another name in the next file.
class OutputRemoval : public testing::Test {
 protected:
  OutputRemoval() { studio.press(Lock{kOutput}); }

  Studio studio;
  FrameNumber booking = book(studio, to(2));
  std::string next = replaced(text_at(studio), "out1", "other");
};

TEST_F(OutputRemoval, IsRefusedOverItsLockAndEachBookingOnAirOrOff) {
  for (const Insistence insistence : {Insistence::kAsk, Insistence::kOffAir}) {
    EXPECT_THAT(apply_text(studio, next, insistence).objections,
                ElementsAre("home/out1 is locked by anna, so it cannot be removed yet",
                            HasSubstr(fmt::format("home/out1 is booked by anna for frame {}", booking))));
  }
  studio.press(CancelAt{booking});
  studio.press(Lock{.output = kOutput, .locked = false});
  EXPECT_EQ(apply_text(studio, next).result, ApplyResult::kApplied);
  EXPECT_THAT(studio.view().view->outputs, ElementsAre(testing::Key(id_of("home/other"))));
}

TEST_F(OutputRemoval, SoIsThatOfItsProductionOrANewNumberOfLayers) {
  const std::string text = text_at(studio);
  const std::string two_layers =
      replaced(replaced(text, "layers = 1", "layers = 2"), R"(["v1/cam1"])", R"(["v1/cam1", "v1/cam4"])");
  for (const std::string& file : {replaced(text, R"(name = "home")", R"(name = "final")"), two_layers})
    EXPECT_THAT(apply_text(studio, file, Insistence::kOffAir).objections,
                Contains(HasSubstr("locked by anna")));
  const OutputView output = studio.view().view->outputs.at(kOutput);
  EXPECT_EQ(output.locked_by, "anna");
  EXPECT_TRUE(output.cuts.contains(booking));
}

TEST_F(OutputRemoval, ThatIsForcedHasItsLockAndBookingsInEachRoutersLog) {
  std::ostringstream text;
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_mt>(text)));
  const ApplyAnswer answer = apply_text(studio, next, Insistence::kForce);
  spdlog::set_default_logger(usual);
  EXPECT_EQ(answer.result, ApplyResult::kApplied);
  for (const std::string& loss :
       {std::string("locked by anna"), fmt::format("booked by anna for frame {}", booking)})
    EXPECT_THAT(text.str(),
                testing::ContainsRegex(fmt::format("(was forced, though home/out1 is {}.*){{3}}", loss)));
}

TEST(OutputRemovalAndALock, AtAboutTheSameTimeNeverBothGoThrough) {
  std::set<Reason> outcomes;
  for (Duration lag = 0ms; lag < 900ms; lag += 20ms) {
    Studio studio;
    const auto answer = begin_apply(studio, replaced(text_at(studio), "out1", "other"));
    studio.world.run_for(lag);
    const Reason reason = studio.press(Lock{kOutput}).reason;
    EXPECT_NE(reason == Reason::kNone, await(studio, answer).result == ApplyResult::kApplied) << to_ms(lag);
    outcomes.insert(reason);
  }
  outcomes.erase(Reason::kUnknownOutput);  // If the routers have the version before the desk.
  EXPECT_THAT(outcomes, UnorderedElementsAre(Reason::kNone, Reason::kLeaving, Reason::kMalformed));
}

}  // namespace
}  // namespace framelock::sim
