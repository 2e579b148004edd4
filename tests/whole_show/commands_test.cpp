// One command at a time, through real desks and routers on simulated machines.
#include "studio.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(Commands, PreviewedTakeLandsOnTheFrameThatWasOnScreen) {
  Studio studio;
  studio.press(Preview{to(2)});
  studio.world.run_for(500ms);
  const FrameNumber on_screen = studio.show->rate.frame_at(studio.world.now() - 120ms);
  EXPECT_EQ(studio.press(Take{to(2), on_screen}).frame, on_screen);
  EXPECT_EQ(studio.shown(on_screen - 1), "v1/cam1");
  EXPECT_EQ(studio.shown(on_screen), "v1/cam2");
}

TEST(Commands, ColdTakeWaitsOnlyForTheWayToTheVenueAndTheDelay) {
  Studio studio;
  const FrameNumber latest = studio.leaving_in(45ms + 200ms);
  const Answer answer = studio.press(Take{to(3)});
  EXPECT_LE(answer.frame, latest);
  EXPECT_FALSE(answer.warnings.no_signal);
  EXPECT_EQ(studio.shown(answer.frame), "v1/cam3");
}

TEST(Commands, CutToACameraWithNoSignalIsObeyedWithAWarning) {
  Studio studio(R"({ at_s = 0, do = "camera_off", camera = "v1/cam3" })");
  studio.world.run_for(2s);
  const Answer answer = studio.press(Take{to(3)});
  EXPECT_EQ(answer.result, Result::kAck);
  EXPECT_TRUE(answer.warnings.no_signal);
  EXPECT_EQ(studio.shown(answer.frame), "nothing");
}

TEST(Commands, PressThatWasStuckIsRefusedAndNotAired) {
  Studio studio;
  studio.world.run_for(1500ms);  // A press from before the cold start is answered `unknown` instead.
  const FrameNumber pressed = studio.show->rate.frame_at(studio.world.now() - 1500ms);
  EXPECT_EQ(studio.submit({"anna", "anna", 1, pressed, 1s, kHome, Take{to(2)}}).reason, Reason::kHeldUp);
  EXPECT_EQ(studio.submit({"anna", "anna", 2, pressed + 1000, 1s, kHome, Take{to(2)}}).reason,
            Reason::kPressedInFuture);
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam1");
}

TEST(Commands, CancelledBookingLeavesNoGapInTheCameraBeforeIt) {
  Studio studio;
  // Each try is later than the last, down to the last moment at which one is obeyed.
  for (FrameNumber ahead = 20;; --ahead) {
    const FrameNumber next = studio.leaving_in(2s);
    const Answer later = studio.press(Take{to(3), next, next, true});
    studio.world.run_until(studio.show->productions.at(kHome).due(studio.show->rate, next - ahead));
    const Answer answer = studio.press(Cancel{later.key.id});
    ASSERT_EQ(studio.shown(next), answer.result == Result::kAck ? "v1/cam1" : "v1/cam3");
    if (answer.result == Result::kAck) continue;
    EXPECT_EQ(answer.reason, Reason::kTooLate);
    EXPECT_LT(ahead, 20);
    break;
  }
}

TEST(Commands, AnswerWaitsForTwoDisksButThePictureForNone) {
  Studio studio(R"({ at_s = 0, for_s = 12, do = "full_disk", node = "a/r1" },
                   { at_s = 1, for_s = 11, do = "full_disk", node = "a/r2" })");
  const ShowTime start = studio.world.now();
  EXPECT_EQ(studio.press(Take{to(1)}).result, Result::kAck);  // A cold one would also wait for its frames.
  EXPECT_LT(studio.world.now() - start, 60ms);
  EXPECT_EQ(studio.press(Take{to(2)}).result, Result::kAck);

  studio.world.run_for(1s);
  const Press press{"ben", "ben", 1, studio.show->rate.frame_at(studio.world.now()), 1s, kHome, Take{to(3)}};
  EXPECT_EQ(studio.submit(press).reason, Reason::kNoAnswer);
  EXPECT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam3");
  const Answer retry = studio.submit(press, "b");
  ASSERT_EQ(retry.result, Result::kAck);
  EXPECT_EQ(studio.shown(retry.frame - 1), "v1/cam2");
  EXPECT_EQ(studio.shown(retry.frame), "v1/cam3");
}

TEST(Commands, BookingsLocksAndTheLogOutliveAPowerCut) {
  Studio studio(R"({ at_s = 8, for_s = 10, do = "kill", node = "a" })");
  const FrameNumber first = studio.press(Take{to(2)}).frame;
  const FrameNumber dark = studio.leaving_in(10s);
  const FrameNumber after = studio.leaving_in(25s);
  studio.press(Take{to(3), dark, dark, true});
  studio.press(Take{to(4), after, after, true});
  studio.world.run_for(7s);
  studio.press(Lock{kOutput});
  EXPECT_EQ(studio.shown(after - 1), "v1/cam3");
  EXPECT_EQ(studio.shown(after), "v1/cam4");
  EXPECT_EQ(studio.press(Take{to(1)}, "ben").reason, Reason::kLocked);

  const auto log = studio.as_run(0, 100).value();
  ASSERT_EQ(log.size(), 4);
  EXPECT_EQ(log[1].frame(), dark);
  EXPECT_EQ(log[2].cause, AsRun::Cause::kRestart);
  EXPECT_EQ(log[2].sources, log[1].sources);
  EXPECT_EQ(log[0].frame(), first);
  EXPECT_EQ(log[0].operator_name, "anna");
  EXPECT_EQ(studio.as_run(0, 1).value().at(0).frame(), after);
  EXPECT_EQ(studio.as_run(first + 1, 100).value().size(), 3);
}

TEST(Commands, AnAsRunLogThatBreaksOffIsNotPassedOffAsWhole) {
  constexpr std::size_t kCuts = kMaxAsRunPage + 1;
  Studio studio;
  studio.desk().post([&](MonoTime now) {
    for (std::size_t cut = 0; cut < kCuts; ++cut) {
      studio.desk().submit(now,
                           {.operator_name = "anna",
                            .sender = "anna",
                            .patience = 1min,
                            .production = kHome,
                            .action = Take{to(1)}},
                           [](const Answer& /*answer*/) {});
    }
  });
  studio.world.run_for(22s);
  // Each of these begins after the first page has left the routers.
  studio.world.impair({.at = 70ms, .lasts = 2s, .site = id_of("b")});
  EXPECT_EQ(studio.as_run(0, 2 * kCuts).value().size(), kCuts);
  studio.world.impair({.at = 70ms, .site = id_of("b")});
  EXPECT_FALSE(studio.as_run(0, 2 * kCuts));
}

TEST(Commands, AnAsRunLogOfManyProductionsReadsLittleMoreThanItGives) {
  std::string others;
  for (int number = 1; number <= 8; ++number)
    others += fmt::format(R"(, {{ name = "p{}", outputs = 1 }})", number);
  Studio studio("", others);
  // An output takes one cut a frame, so the productions fall quiet one after another.
  std::vector<std::pair<FrameNumber, Id>> cuts;
  studio.desk().post([&](MonoTime now) {
    for (int count = 170; const Id production : studio.show->production_order) {
      const Id output = studio.show->productions.at(production).outputs.front();
      for (int cut = 0; cut < count; ++cut) {
        studio.desk().submit(now,
                             {"anna", "anna", {}, {}, 1min, production, Take{{{output, to(1).at(kOutput)}}}},
                             [&, output](const Answer& answer) { cuts.emplace_back(answer.frame, output); });
      }
      count -= 20;
    }
  });
  studio.world.run_for(5s);
  std::ranges::sort(cuts);
  const auto bytes_sent = [&] {
    const Status status = decode<Status>(studio.statuses().at(id_of("a/r1"))).value();
    return std::ranges::find(status.metrics, "control_sent_bytes_total", &Metric::name)->value;
  };
  const auto read = [&](std::size_t most) {
    const double before = bytes_sent();
    const auto log = studio.ask<AsRunResult>(
        "b", [&](Desk& desk, MonoTime now, auto done) { desk.fetch_as_run(now, {{.most = most}}, done); });
    std::vector<std::pair<FrameNumber, Id>> places;
    for (const AsRun& cut : log.cuts) places.emplace_back(cut.frame(), cut.output.id);
    EXPECT_EQ(places, std::vector(cuts.end() - std::ssize(places), cuts.end()));
    EXPECT_EQ(places.size(), std::min(most, cuts.size()));
    return bytes_sent() - before;
  };
  read(1);  // A first reading takes longer, and so counts more of the router's other traffic.
  const double some = read(50);
  EXPECT_LT(some, read(100'000) * 0.6);
}

TEST(Commands, TwoEmptyDisksWaitForAnOrder) {
  Studio studio(R"({ at_s = 1, for_s = 1, do = "kill", node = ["a/r1", "a/r2"], disk = "empty" },
                   { at_s = 1, for_s = 1, do = "kill", node = "a/r3" })");
  studio.press(Take{to(2)});
  EXPECT_EQ(studio.shown(studio.leaving_in(8s)), "nothing");
  EXPECT_THAT(decode<Status>(studio.statuses().at(id_of("a/r3"))).value().alarms,
              testing::Contains(testing::Field(&Alarm::kind, "start_needs_order")));
  studio.cluster.apply(id_of("a/desk"), studio.desk().version()->file.text, Insistence::kOrderCatalogue,
                       [](const ApplyAnswer& /*answer*/) {});
  studio.desk().post([&](MonoTime now) { studio.desk().order_start(now, kHome); });
  EXPECT_EQ(studio.shown(studio.leaving_in(2s)), "v1/cam2");
}

TEST(Commands, ScheduleThatWrongClocksLeftInTheFutureRaisesAnAlarm) {
  const std::string all = R"(node = ["a", "v1", "a/desk", "b/desk", "a/receiver"])";
  Studio studio(
      fmt::format(R"({{ at_s = 0, for_s = 1, do = "kill", {0} }}, {{ at_s = 4, for_s = 1, do = "kill", {0} }},
                               {{ at_s = 0.5, for_s = 4, do = "clock_step", ms = 3600000, {0} }})",
                  all));
  studio.world.run_for(8s);
  EXPECT_FALSE(studio.view().live);
  EXPECT_THAT(decode<Status>(studio.statuses().at(id_of("a/r1"))).value().alarms,
              testing::Contains(testing::Field(&Alarm::kind, "schedule_ahead")));
}

TEST(Views, ShowOthersWorkAndOnlyWhileSomeoneAsks) {
  Studio studio;
  EXPECT_TRUE(studio.desk("b").shared_views().get()->empty());
  ASSERT_TRUE(studio.view("b").live);
  const FrameNumber frame = studio.press(Take{to(2)}).frame;
  studio.press(Preview{to(3)});
  studio.press(Lock{kOutput});
  studio.world.run_for(100ms);
  const OutputView output = studio.desk("b").shared_views().get()->at(kHome).view->outputs.at(kOutput);
  EXPECT_EQ(output.cut_at(frame - 1).second.cameras, to(1).at(kOutput));
  EXPECT_EQ(output.cut_at(frame).second.operator_name, "anna");
  EXPECT_EQ(output.preview, to(3).at(kOutput));
  EXPECT_EQ(output.locked_by, "anna");
  studio.world.run_for(61s);
  EXPECT_TRUE(studio.desk("b").shared_views().get()->empty());
  EXPECT_TRUE(studio.desk("a").shared_views().get()->at(kHome).live);
}

TEST(Views, AreLiveOnlyWhileTheScheduleRuns) {
  Studio studio(
      R"({ at_s = 1, for_s = 6, do = "kill", node = "a/r1" }, { at_s = 3, for_s = 4, do = "pause", node = "a/r2" })");
  const auto has_lapsed = [&] { return !studio.desk().shared_views().get()->at(kHome).live; };
  studio.world.run_until(has_lapsed, 3s);
  EXPECT_FALSE(has_lapsed());
  studio.world.run_for(1300ms);
  EXPECT_FALSE(studio.view().live);
  const Statuses statuses = studio.statuses();
  EXPECT_TRUE(statuses.at(id_of("a/r1")).empty());
  EXPECT_FALSE(decode<Status>(statuses.at(id_of("v1"))).value().metrics.empty());
  EXPECT_THAT(decode<Status>(statuses.at(id_of("a/r3"))).value().alarms,
              testing::Contains(testing::Field(&Alarm::kind, "schedule_stalled")));
  studio.world.run_for(5s);
  EXPECT_TRUE(studio.view().live);
}

TEST(Views, LapseASecondAfterTheLastTickThoughARouterStillAnswers) {
  for (int late_ms = 0; late_ms < 200; late_ms += 50) {
    Studio studio(
        fmt::format(R"({{ at_s = 1.{:03}, for_s = 6, do = "kill", node = ["a/r1", "a/r2"] }})", late_ms));
    const auto is_live = [&] { return studio.desk().shared_views().get()->at(kHome).live; };
    studio.world.run_until([&] { return studio.cluster.machine(id_of("a/r1")).node() == nullptr; }, 3s);
    EXPECT_TRUE(is_live());
    studio.world.run_for(1s + 2 * studio.show->rate.period());
    EXPECT_FALSE(is_live()) << late_ms;
  }
}

TEST(Desk, NamesAMistakeAndSendsNothing) {
  Studio studio;
  const auto mistake = [&](const Action& action) { return find_mistake(*studio.show, kHome, action); };
  EXPECT_THAT(mistake(Take{to(9)}), Optional(HasSubstr("home/out1: there is no camera")));
  EXPECT_THAT(mistake(Take{{{kOutput, {id_of("v1/cam1"), id_of("v1/cam2")}}}}),
              Optional(HasSubstr("one for each layer")));
  EXPECT_EQ(mistake(Take{{{kOutput, {}}}}), std::nullopt) << "it takes the preview";
  EXPECT_THAT(mistake(Take{to(2), 9, 8}), Optional(HasSubstr("before not_before")));
  EXPECT_THAT(mistake(Lock{kHome}), Optional(HasSubstr("no such output")));
  EXPECT_EQ(mistake(Preview{{{kOutput, {}}}}), std::nullopt);
  EXPECT_EQ(studio.press(Take{to(9)}).reason, Reason::kMalformed);
  EXPECT_EQ(studio.press(Take{to(2)}, std::string(kMaxSenderBytes + 1, 'x')).reason, Reason::kMalformed);
}

}  // namespace
}  // namespace framelock::sim
