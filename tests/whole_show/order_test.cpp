// Commands that are in flight together: their order, their names, and what a flood of them costs.
#include <gtest/gtest-spi.h>

#include "studio.h"

namespace framelock::sim {
namespace {

using testing::Each;
using testing::Field;

/// A client of the far desk, which waits for no answer.
class InFlight : public testing::Test {
 protected:
  InFlight() { studio.world.run_for(2s); }

  void send(Action action, const std::string& sender = "anna/panel", std::uint64_t connection = 1) {
    send({.operator_name = "anna",
          .sender = sender,
          .patience = patience,
          .production = kHome,
          .action = std::move(action),
          .connection = connection});
  }
  void send(const Press& press) {
    const std::size_t place = answers.size();
    answers.emplace_back();
    studio.desk("b").post([=, this](MonoTime now) {
      studio.desk("b").submit(now, press, [=, this](const Answer& answer) { answers[place] = answer; });
    });
  }
  void cut_off_for(Duration time) {
    studio.world.impair({.lasts = time, .site = id_of("b")});
    studio.world.run_for(1ms);
  }
  /// The first is lost, and the second is sent before the first is due to be sent again.
  void send_across_a_loss(Action first, Action second, const std::string& second_sender = "anna/panel") {
    cut_off_for(350ms);
    send(std::move(first));
    studio.world.run_for(400ms);
    send(std::move(second), second_sender);
    studio.world.run_for(1s);
    EXPECT_THAT(answers, Each(Field(&Answer::result, Result::kAck)));
  }
  OutputView output() { return studio.view().view->outputs.at(kOutput); }

  Studio studio{"", R"(, { name = "wide", outputs = 64 })"};
  std::vector<Answer> answers;
  Duration patience = 5s;
};

TEST_F(InFlight, AnUnlockFollowsItsLock) {
  send_across_a_loss(Lock{kOutput}, Lock{kOutput, false});
  EXPECT_EQ(output().locked_by, "");
}

TEST_F(InFlight, AClearFollowsItsPreview) {
  send_across_a_loss(Preview{to(2)}, Preview{{{kOutput, {}}}});
  EXPECT_EQ(output().preview, Sources{});
}

TEST_F(InFlight, TheNextPreviewFollowsATakeOfTheLast) {
  send(Preview{to(2)});
  studio.world.run_for(1s);
  send_across_a_loss(Take{{{kOutput, {}}}}, Preview{to(3)});
  EXPECT_EQ(studio.shown(answers[1].frame), "v1/cam2");
  EXPECT_EQ(output().preview, to(3).at(kOutput));
}

TEST_F(InFlight, ACancelFollowsItsBookingUnderAnySender) {
  const FrameNumber frame = studio.leaving_in(1min);
  send_across_a_loss(Take{to(2), frame, frame, true}, CancelAt{frame}, "anna/api");
  EXPECT_FALSE(output().cuts.contains(frame));
}

TEST_F(InFlight, ABookingFollowsTheCancelThatFreesItsFrame) {
  const FrameNumber frame = studio.leaving_in(1min);
  studio.press(Take{to(2), frame, frame, true});
  send_across_a_loss(CancelAt{frame}, Take{to(3), frame, frame, true}, "anna/api");
  EXPECT_EQ(output().cuts.at(frame).cameras, to(3).at(kOutput));
}

TEST_F(InFlight, ATakeOfThePreviewFollowsAnotherSendersPreview) {
  send(Preview{to(3)}, "anna/z");
  send(Take{{{kOutput, {}}}}, "anna/a");
  studio.world.run_for(1s);
  EXPECT_EQ(studio.shown(answers[1].frame), "v1/cam3");
}

TEST_F(InFlight, AWarmTakeLandsAfterItsConnectionsColdOne) {
  send(Take{to(3)}, "anna/z");
  send(Take{to(1)}, "anna/a");
  studio.world.run_for(1s);
  EXPECT_THAT(answers, Each(Field(&Answer::result, Result::kAck)));
  EXPECT_GT(answers[1].frame, answers[0].frame);
}

TEST_F(InFlight, HundredsOfTakesKeepItThroughAnOutage) {
  cut_off_for(500ms);
  const std::vector<Id>& outputs = studio.show->productions.at(id_of("wide")).outputs;
  for (std::uint64_t number = 1; number <= 400; ++number) {
    send({"anna",
          "anna/auto",
          number,
          {},
          20s,
          id_of("wide"),
          Take{{{outputs[number % 30], to(1).at(kOutput)}}}});
    studio.world.run_for(2500us);
  }
  studio.world.run_for(2s);
  EXPECT_THAT(answers, Each(Field(&Answer::result, Result::kAck)));
}

TEST_F(InFlight, ARetryInBetweenLetsNothingPass) {
  const Press old{"anna", "anna/old", 1, {}, 1s, kHome, Preview{to(2)}, {}, {}, 1};
  send(old);
  studio.world.run_for(1s);
  cut_off_for(350ms);
  send(Lock{kOutput}, "anna/one");
  studio.world.run_for(400ms);
  for (int retry = 0; retry < 20; ++retry) send(old);
  send(Lock{kOutput, false}, "anna/other");
  studio.world.run_for(1s);
  EXPECT_THAT(answers, Each(Field(&Answer::result, Result::kAck)));
  EXPECT_EQ(output().locked_by, "");
}

class AfterAnOutage : public InFlight, public testing::WithParamInterface<int> {};

TEST_P(AfterAnOutage, ThatOutlastsAnswersASteadyClientIsObeyedAgain) {
  const int per_second = GetParam();
  patience = kAnswerTimeout;
  cut_off_for(9s);
  for (int count = 0; count < 13 * per_second; ++count) {
    send(Preview{to(1 + count % 3)});
    studio.world.run_for(1000ms / per_second);
  }
  studio.world.run_for(1s);
  EXPECT_THAT(std::vector(answers.begin() + std::ptrdiff_t{4} * per_second, answers.end()),
              Each(Field(&Answer::result, Result::kAck)));
}

INSTANTIATE_TEST_SUITE_P(CommandsASecond, AfterAnOutage, testing::Values(5, 200));

TEST(GivingUp, ACommandThatWasCalledUnknownNeverFollowsALaterOne) {
  Studio studio(R"({ at_s = 0, for_s = 8.5, do = "pause", node = ["a/r1", "a/r2", "a/r3"] })");
  studio.world.run_for(300ms);
  EXPECT_EQ(studio.press(Lock{kOutput}).reason, Reason::kNoAnswer);
  studio.world.run_for(3s);
  EXPECT_EQ(studio.view().view->outputs.at(kOutput).locked_by, "");
}

TEST(FullDisks, ARetryThatWaitsForADiskHoldsUpNoPicture) {
  Studio studio(R"({ at_s = 0, for_s = 30, do = "full_disk", node = ["a/r1", "a/r2"] })");
  studio.world.run_for(1s);
  Press press{"ben", "ben", 1, {}, 1s, kHome, Take{to(2)}};
  const auto send = [&] {
    studio.desk().post([&, press](MonoTime now) { studio.desk().submit(now, press, [](const Answer&) {}); });
    studio.world.run_for(500ms);
  };
  send();
  send();
  press.sequence = 2;
  press.action = Take{to(3)};
  send();
  EXPECT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam3");
}

TEST(Names, AnotherRangeOrDateUnderAUsedNumberIsRefused) {
  Studio studio;
  studio.world.run_for(2s);
  const FrameNumber now = studio.show->rate.frame_at(studio.world.now());
  const Press press{"anna", "anna", 1, now, 1s, kHome, Take{to(2), now + 3000}};
  const Answer first = studio.submit(press);
  ASSERT_EQ(first.frame, now + 3000);
  const auto again = [&](const auto& change) {
    Press other = press;
    change(other);
    return studio.submit(other, "b");
  };
  EXPECT_EQ(again([](Press& /*same*/) {}), first);
  EXPECT_EQ(again([](Press& other) { other.pressed_frame.reset(); }).frame, first.frame);
  EXPECT_EQ(again([](Press& other) { other.action = Take{to(2)}; }).reason, Reason::kIdReused);
  EXPECT_EQ(again([](Press& other) { other.patience = 0s; }).reason, Reason::kIdReused);
  EXPECT_EQ(again([&](Press& other) { other.pressed_frame = now + 5; }).reason, Reason::kIdReused);
}

TEST(Names, ADeskThatHasStartedSinceThePressRepeatsARefusalAndMakesNone) {
  Studio studio;
  Press press{"anna", "anna", 1, {}, 5s, kHome, Take{to(2)}};
  ASSERT_EQ(studio.submit(press).result, Result::kAck);
  press.action = Take{to(3)};
  Press at_a_new_desk = press;
  at_a_new_desk.may_be_misread = true;
  EXPECT_EQ(studio.submit(at_a_new_desk, "b").result, Result::kUnknown);
  const Answer refusal = studio.submit(press);
  EXPECT_EQ(refusal.reason, Reason::kIdReused);
  EXPECT_EQ(studio.submit(at_a_new_desk, "b"), refusal);
}

TEST(Names, ASalvoIsKnownByItsNameAndNotByItsCuts) {
  Studio studio;
  Press press{"anna", "anna", 1, {}, 1s, kHome, Take{to(2)}};
  press.salvo = "home/Half time";
  const Answer first = studio.submit(press);
  press.action = Take{to(3)};
  EXPECT_EQ(studio.submit(press), first);
  press.salvo = "home/Full time";
  EXPECT_EQ(studio.submit(press).reason, Reason::kIdReused);
}

TEST(Names, AnAnswerEndsInAQuietShowToo) {
  Studio studio;
  studio.world.run_for(8s);  // The lead has settled, so nothing else is decided.
  const Press press{"anna", "anna", 1, {}, 1s, kHome, Take{to(2)}};
  const Answer first = studio.submit(press);
  studio.world.run_for(kAnswerLife + 5s);
  EXPECT_GT(studio.submit(press).frame, first.frame);
}

TEST_F(InFlight, OneNumberInTwoProductionsGetsEachItsOwnAnswer) {
  const FrameNumber frame = studio.leaving_in(1min);
  ASSERT_EQ(studio.press(Take{to(2), frame, frame, true}).result, Result::kAck);
  for (const Id production : {kHome, id_of("wide")})
    send({"anna", "anna", 1, {}, 1s, production, CancelAt{frame}});
  studio.world.run_for(1s);
  EXPECT_EQ(answers.at(0).result, Result::kAck);
  EXPECT_EQ(answers.at(1).reason, Reason::kNoSuchBooking);
}

TEST(Names, OweNothingToAWrongClockThatBootedFirst) {
  Studio studio(R"({ at_s = 0, for_s = 1, do = "kill", node = ["a/r1", "a/desk"] },
                   { at_s = 0, for_s = 15, do = "kill", node = ["a/r2", "a/r3", "b/desk"] },
                   { at_s = 0.5, do = "clock_step", ms = 3600000, node = "a/r1" })");
  studio.world.run_for(2s);
  studio.world.run_until([&] { return studio.desk().timebase().locked; }, 12s);
  ASSERT_TRUE(studio.desk().timebase().locked);
  const Press press{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Preview{to(2)}};
  const CommandId early = studio.submit(press).key.id;
  studio.world.run_for(25s);
  Press retry = press;
  retry.sender = early.sender;
  retry.sequence = early.sequence;
  ASSERT_EQ(studio.submit(retry).result, Result::kAck);
  const Answer later = studio.submit(press);
  EXPECT_EQ(later.result, Result::kAck);
  EXPECT_LT(later.key.id.sequence, early.sequence);
}

TEST(Names, ADeskWithNoClockGivesEachCommandItsOwn) {
  Studio studio(R"({ at_s = 0, for_s = 1, do = "kill", node = "b/desk" })");
  studio.world.run_for(500ms);
  studio.world.run_until([&] { return studio.cluster.desk(id_of("b/desk")) != nullptr; }, 2s);
  const Press press{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Take{to(2)}};
  const Answer first = studio.submit(press, "b");
  ASSERT_EQ(first.reason, Reason::kNoClock);
  EXPECT_GT(studio.submit(press, "b").key.id, first.key.id);
}

TEST(Names, OweNothingToTheHostClockOfADeskThatHadNotLocked) {
  Studio studio(R"({ at_s = 0, do = "clock_step", ms = 3600000, node = "b/desk" },
                   { at_s = 0.1, for_s = 1, do = "kill", node = "b/desk" })");
  studio.world.run_for(500ms);
  studio.world.run_until([&] { return studio.cluster.desk(id_of("b/desk")) != nullptr; }, 2s);
  const Press press{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Preview{to(2)}};
  const Answer unlocked = studio.submit(press, "b");
  ASSERT_EQ(unlocked.reason, Reason::kNoClock);
  studio.world.run_for(5s);
  const Answer locked = studio.submit(press, "b");
  EXPECT_EQ(locked.result, Result::kAck);
  EXPECT_LT(locked.key.id.sequence, unlocked.key.id.sequence);
}

TEST(Names, ARetryOfWhatAFastDeskNumberedHoldsUpNothing) {
  Studio studio(R"({ at_s = 0, do = "clock_step", ms = 3600000, node = "b/desk" },
                   { at_s = 0.1, for_s = 1, do = "kill", node = "b/desk" })");
  studio.world.run_for(500ms);
  studio.world.run_until([&] { return studio.cluster.desk(id_of("b/desk")) != nullptr; }, 2s);
  const Press press{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Preview{to(2)}};
  const Answer unlocked = studio.submit(press, "b");
  ASSERT_EQ(unlocked.reason, Reason::kNoClock);
  studio.world.run_for(5s);
  Press retry = press;
  retry.sender = unlocked.key.id.sender;
  retry.sequence = unlocked.key.id.sequence;
  ASSERT_EQ(studio.submit(retry, "b").result, Result::kAck);
  EXPECT_EQ(studio.submit(press, "b").result, Result::kAck);
}

TEST(Dates, ARetryAfterUnknownUndoesNoUndatedCommandOfItsConnection) {
  Studio studio(R"({ at_s = 0, for_s = 10, do = "isolate", node = "b/desk" })");
  studio.world.run_for(500ms);
  Press lock{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Lock{kOutput}};
  lock.connection = 1;
  Press unlock = lock;
  unlock.action = Lock{kOutput, false};
  unlock.sequence = 1;
  unlock.pressed_frame = studio.show->rate.frame_at(studio.world.now());
  ASSERT_EQ(studio.submit(unlock, "b").result, Result::kUnknown);
  studio.world.run_for(5s);
  ASSERT_EQ(studio.submit(lock, "b").result, Result::kAck);
  EXPECT_EQ(studio.submit(unlock, "b").reason, Reason::kHeldUp);
}

/// An undated lock, and then on the same connection an unlock that was pressed three seconds before.
class OlderThanItsPatience : public InFlight, public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(OlderThanItsPatience, ACommandUndoesNothingWhateverCameBeforeIt) {
  const auto [pause_ms, is_numbered] = GetParam();
  const FrameNumber pressed = studio.show->rate.frame_at(studio.world.now());
  studio.world.run_for(3s);
  Press press{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Lock{kOutput}};
  if (is_numbered) press.sequence = 1;
  press.connection = 1;
  send(press);
  studio.world.run_for(pause_ms * 1ms);
  press.action = Lock{kOutput, false};
  press.sequence = 2;
  press.pressed_frame = pressed;
  send(press);
  studio.world.run_for(1s);
  EXPECT_EQ(answers[0].result, Result::kAck);
  EXPECT_EQ(answers[1].reason, Reason::kHeldUp);
  EXPECT_EQ(output().locked_by, "anna");
}

INSTANTIATE_TEST_SUITE_P(PauseAndNumber, OlderThanItsPatience,
                         testing::Combine(testing::Values(1, 1000), testing::Bool()));

TEST_F(InFlight, ALockThatWaitsOutAnOutageIsRefusedUnlessItHasThePatience) {
  cut_off_for(2s);
  Press lock{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Lock{kOutput}};
  send(lock);
  lock.patience = 5s;
  send(lock);
  studio.world.run_for(4s);
  EXPECT_EQ(answers[0].reason, Reason::kHeldUp);
  EXPECT_EQ(answers[1].result, Result::kAck);
}

TEST_F(InFlight, ALiveTakeThatNamesItsLastFrameWaitsForThatAndABookingDoesNot) {
  cut_off_for(2s);
  Press press{.operator_name = "anna", .sender = "anna", .production = kHome};
  for (const FrameNumber first : {FrameNumber{0}, studio.leaving_in(10s)}) {
    press.action = Take{to(2), first, studio.leaving_in(15s)};
    send(press);
  }
  studio.world.run_for(4s);
  EXPECT_EQ(answers[0].result, Result::kAck);
  EXPECT_EQ(answers[1].reason, Reason::kHeldUp);
}

TEST_F(InFlight, DatedCommandsThatTheDeskReadsOutOfTurnLeaveTheNewerStanding) {
  Press press{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Preview{to(3)}};
  press.pressed_frame = studio.show->rate.frame_at(studio.world.now());
  send(press);
  *press.pressed_frame -= 10;
  press.action = Preview{to(2)};
  send(press);
  studio.world.run_for(1s);
  EXPECT_EQ(answers[1].reason, Reason::kOvertaken);
  EXPECT_EQ(output().preview, to(3).at(kOutput));
}

TEST(Dates, RetriesKeepTheirOrderAmongThemselves) {
  Studio studio(R"({ at_s = 0, for_s = 18, do = "isolate", node = "b/desk" })");
  studio.world.run_for(500ms);
  Press first{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Preview{to(2)}};
  first.connection = 1;
  first.sequence = 1;
  first.patience = 20s;
  Press second = first;
  second.action = Preview{to(3)};
  second.sequence = 2;
  ASSERT_EQ(studio.submit(first, "b").result, Result::kUnknown);
  second.pressed_frame = studio.show->rate.frame_at(studio.world.now());
  ASSERT_EQ(studio.submit(second, "b").result, Result::kUnknown);
  studio.world.run_for(5s);
  ASSERT_EQ(studio.submit(first, "b").result, Result::kAck);
  EXPECT_EQ(studio.submit(second, "b").result, Result::kAck);
}

TEST(Dates, ATakeThatTheDeskNumbersIsJudgedByItsOwn) {
  Studio studio;
  const auto submit = [&](Duration ahead) {
    return studio.ask<Answer>("a", [&](Desk& desk, MonoTime now, auto done) {
      const FrameNumber pressed = studio.show->rate.frame_at(studio.world.now() + ahead);
      desk.submit(now, {"anna", "anna", {}, pressed, 1s, kHome, Take{to(1)}, {}, now - 3s}, done);
    });
  };
  EXPECT_EQ(submit(0s).result, Result::kAck) << "it waited only in the desk's own guess";
  EXPECT_EQ(submit(-1min).reason, Reason::kHeldUp);
  EXPECT_EQ(submit(5s).result, Result::kRefused);
}

TEST(Cancels, AreTimedByTheVenueThatStaysOnAir) {
  // The fewest frames before a booking at which a cancel is obeyed.
  const auto last_chance = [](int other_venue_ms) {
    Studio studio("", "", 0.1, 0, R"(, { name = "v2", cameras = 1 })",
                  fmt::format(R"({{ between = ["v2", "*"], delay_ms = {} }})", other_venue_ms));
    FrameNumber ahead = 30;
    for (;; --ahead) {
      const FrameNumber frame = studio.leaving_in(2s);
      studio.press(Take{to(3), frame, frame, true});
      studio.world.run_until(studio.show->productions.at(kHome).due(studio.show->rate, frame - ahead));
      if (studio.press(CancelAt{frame}).result != Result::kAck) return ahead + 1;
      EXPECT_EQ(studio.shown(frame), "v1/cam1");
    }
  };
  EXPECT_EQ(last_chance(130), last_chance(40));
}

TEST_F(InFlight, AFloodOfWideSalvosIsSentAboutOnce) {
  const auto sent_by_desk = [&] {
    const Status status = decode<Status>(studio.statuses().at(id_of("b/desk"))).value();
    return std::ranges::find(status.metrics, "control_sent_bytes_total", &Metric::name)->value;
  };
  Take salvo;
  for (const Id output : studio.show->productions.at(id_of("wide")).outputs)
    salvo.changes[output] = to(1).at(kOutput);
  const auto cost_of = [&](int count, Duration gap) {
    const double before = sent_by_desk();
    for (int each = 0; each < count; ++each) {
      send({"anna", "anna", {}, {}, 1s, id_of("wide"), salvo});
      studio.world.run_for(gap);
    }
    studio.world.run_for(500ms);
    return (sent_by_desk() - before) / count;
  };
  const double alone = cost_of(5, 300ms);
  EXPECT_LT(cost_of(200, 1ms), 3 * alone);
  EXPECT_THAT(answers, Each(Field(&Answer::result, testing::Ne(Result::kUnknown))));
}

TEST_F(InFlight, TheBacklogOfAStalledDeskReachesRoutersByTheHandfulAndHoldsUpNoFreshTake) {
  studio.world.run_for(5s);
  Press press{.operator_name = "anna", .sender = "anna", .production = kHome, .action = Take{to(2)}};
  press.connection = 1;
  press.pressed_frame = studio.show->rate.frame_at(studio.world.now() - 3s);
  for (press.sequence = 1; press.sequence <= 4000U; ++*press.sequence) send(press);
  press.pressed_frame.reset();
  press.action = Take{to(1)};
  send(press);
  studio.world.run_for(200ms);
  EXPECT_EQ(answers.back().result, Result::kAck);
  const Status status = decode<Status>(studio.statuses().at(id_of("a/r1"))).value();
  double pending = 0;
  for (const Metric& metric : status.metrics) pending += metric.name == "commands_pending" ? metric.value : 0;
  EXPECT_LT(pending, 250);
  studio.world.run_for(7s);
  answers.pop_back();
  EXPECT_THAT(answers, Each(Field(&Answer::reason, Reason::kHeldUp)));
}

TEST(FullDisks, NeverFillADesksWindow) {
  Studio studio(R"({ at_s = 0, for_s = 30, do = "full_disk", node = ["a/r1", "a/r2"] })");
  studio.world.run_for(1s);
  const auto send = [&](const Action& action) {
    const Press press{.operator_name = "ben", .sender = "ben", .production = kHome, .action = action};
    studio.desk().post([&, press](MonoTime now) { studio.desk().submit(now, press, [](const Answer&) {}); });
    studio.world.run_for(2500us);
  };
  for (int count = 0; count < 2000; ++count) send(Preview{to(3)});
  send(Take{to(3)});
  EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam3");
}

TEST_F(InFlight, AFloodHoldsUpNoOtherOperator) {
  for (int count = 0; count < 4000; ++count) send(CancelAt{count});
  studio.world.run_for(300ms);
  const ShowTime pressed = studio.world.now();
  EXPECT_EQ(studio.press(Take{to(1)}, "ben").result, Result::kAck);
  EXPECT_LT(studio.world.now() - pressed, 200ms);
  studio.world.run_for(4s);
  EXPECT_THAT(answers, Each(Field(&Answer::reason, Reason::kNoSuchBooking)));
}

TEST_F(InFlight, ARundownHoldsUpNoTakeFromItsOperatorsPanel) {
  for (int count = 0; count < 4000; ++count) send(CancelAt{count});
  studio.world.run_for(300ms);
  const ShowTime pressed = studio.world.now();
  EXPECT_EQ(studio.press(Take{to(1)}, "anna").result, Result::kAck);
  EXPECT_LT(studio.world.now() - pressed, 200ms);
  studio.world.run_for(4s);
  EXPECT_THAT(answers, Each(Field(&Answer::reason, Reason::kNoSuchBooking)));
}

TEST_F(InFlight, ARundownHoldsUpNoBookingOrCancelThatIsDueSoon) {
  const FrameNumber frame = studio.leaving_in(2s);
  const CommandId booking = studio.press(Take{to(1), frame, frame, true}).key.id;
  for (int count = 0; count < 4000; ++count) send(CancelAt{frame + 9000 + count});
  studio.world.run_for(300ms);
  for (const Action& action :
       std::vector<Action>{Cancel{booking}, Take{to(1), frame, frame, true}, CancelAt{frame}}) {
    const ShowTime pressed = studio.world.now();
    EXPECT_EQ(studio.press(action).result, Result::kAck);
    EXPECT_LT(studio.world.now() - pressed, 200ms);
  }
}

TEST_F(InFlight, ACancelDoesNotWaitForAColdTakesBacklog) {
  const FrameNumber frame = studio.leaving_in(1min);
  studio.press(Take{to(1), frame, frame, true});
  const auto time_for = [&](const std::vector<Action>& actions) {
    const ShowTime pressed = studio.world.now();
    for (const Action& action : actions) send(action);
    studio.world.run_until([&] { return answers.back() != Answer{}; }, 2s);
    return studio.world.now() - pressed;
  };
  const Duration alone = time_for({CancelAt{frame + 1}});
  studio.world.run_for(1s);
  EXPECT_LT(time_for({Take{to(3)}, CancelAt{frame}}), alone + 30ms);
  EXPECT_EQ(answers.back().result, Result::kAck);
  studio.world.run_for(1s);
  EXPECT_EQ(studio.shown(answers[1].frame), "v1/cam3");
}

/// The camera on air is warm, and the third is cold.
class BehindAColdTake : public InFlight {
 protected:
  /// How long the last takes to be answered.
  Duration time_for(const std::vector<Action>& actions) {
    const ShowTime pressed = studio.world.now();
    for (const Action& action : actions) send(action);
    studio.world.run_until([&] { return answers.back() != Answer{}; }, 2s);
    const Duration taken = studio.world.now() - pressed;
    studio.world.run_for(1s);
    EXPECT_THAT(answers, Each(Field(&Answer::result, Result::kAck)));
    return taken;
  }
  Take exact(int camera, Duration ahead) {
    const FrameNumber frame = studio.leaving_in(ahead);
    return {to(camera), frame, frame, true};
  }

  const Duration alone = time_for({Take{to(1)}});
};

TEST_F(BehindAColdTake, AnExactTakeGetsItsFrame) {
  EXPECT_LT(time_for({Take{to(3)}, exact(1, alone + 20ms)}), alone + 30ms);
  EXPECT_EQ(studio.shown(answers[1].frame), "v1/cam3");
}

TEST_F(BehindAColdTake, AnExactTakeGetsItsFrameBehindAPreviewToo) {
  EXPECT_LT(time_for({Take{to(3)}, Preview{to(2)}, exact(1, alone + 20ms)}), alone + 30ms);
}

TEST_F(BehindAColdTake, ThatIsExactALiveTakeDoesNotWait) {
  send(Preview{to(2)});
  studio.world.run_for(1s);
  EXPECT_LT(time_for({exact(3, alone + 160ms), Take{to(2)}}), alone + 30ms);
}

TEST_F(BehindAColdTake, KnownBugThatIsExactALockDoesNotWait) {
  ASSERT_LT(time_for({exact(1, alone + 160ms), Lock{kOutput}}), alone + 30ms);
  const Duration behind_a_cold_one = time_for({exact(3, alone + 160ms), Lock{kOutput, false}});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(behind_a_cold_one, alone + 30ms), "behind_a_cold_one");
}

TEST_F(BehindAColdTake, ThatIsExactALiveTakeLeavesItsFrameBehindAnotherBookingToo) {
  send(Preview{to(2)});
  studio.world.run_for(1s);
  const Take first = exact(3, alone + 160ms);
  time_for({first, exact(1, 1min), Take{to(2), first.not_before}});
  EXPECT_EQ(answers.back().frame, first.not_before + 1);
}

TEST_F(BehindAColdTake, ThatIsExactALiveTakeLeavesItsFrame) {
  send(Preview{to(2)});
  studio.world.run_for(1s);
  const Take first = exact(3, alone + 160ms);
  time_for({first, Take{to(2), first.not_before}});
  EXPECT_EQ(answers.back().frame, first.not_before + 1);
}

TEST_F(BehindAColdTake, ABookingThatPassesLetsNothingElsePass) {
  time_for({Take{to(3)}, exact(2, 1min), Take{to(1)}, exact(2, 2min), Lock{kOutput}});
  EXPECT_GT(answers[3].frame, answers[1].frame);
  EXPECT_EQ(output().cut_at(studio.leaving_in(0s)).second.cameras, to(1).at(kOutput));
}

TEST_F(InFlight, ABurstHoldsUpNoViewOfATake) {
  const std::vector<Id>& outputs = studio.show->productions.at(id_of("wide")).outputs;
  Press press{.operator_name = "anna", .sender = "anna", .production = id_of("wide")};
  for (std::size_t count = 1; count <= 2400; ++count) {
    press.action = Take{{{outputs[1 + count % 20], to(1).at(kOutput)}}};
    send(press);
    studio.world.run_for(2500us);
    if (count % 200 != 0) continue;
    press.action = Take{{{outputs[0], to(1).at(kOutput)}}};
    const FrameNumber frame = studio.submit(press).frame;
    studio.world.run_for(10ms);
    const Watched watched = studio.desk().shared_views().get()->at(id_of("wide"));
    EXPECT_TRUE(watched.live && watched.view->outputs.at(outputs[0]).cuts.contains(frame)) << count;
  }
}

TEST(Bookings, OfAColdCameraFarAheadAirThoughNothingElseHappens) {
  Studio studio;
  studio.world.run_for(8s);  // The lead has settled.
  const FrameNumber frame = studio.leaving_in(20s);
  ASSERT_EQ(studio.press(Take{to(3), frame, frame, true}).result, Result::kAck);
  EXPECT_EQ(studio.shown(frame - 1), "v1/cam1");
  EXPECT_EQ(studio.shown(frame), "v1/cam3");
}

TEST_F(InFlight, AViewThatHasMissedAChangeSoonCatchesUp) {
  ASSERT_TRUE(studio.view("b").live);
  cut_off_for(200ms);
  const FrameNumber missed = studio.press(Take{to(1)}).frame;
  studio.world.run_for(200ms);
  studio.press(Lock{kOutput});
  studio.world.run_for(200ms);
  const OutputView seen = studio.desk("b").shared_views().get()->at(kHome).view->outputs.at(kOutput);
  EXPECT_TRUE(seen.cuts.contains(missed));
  EXPECT_EQ(seen.locked_by, "anna");
}

TEST_F(InFlight, ARundownHoldsUpNoViewOfATake) {
  const FrameNumber first = studio.leaving_in(1h);
  for (FrameNumber frame = first; frame < first + 1000; ++frame) send(Take{to(2), frame, frame, true});
  studio.world.run_for(3s);
  ASSERT_THAT(answers, Each(Field(&Answer::result, Result::kAck)));
  studio.press(Preview{to(1)});
  const FrameNumber frame = studio.press(Take{to(1)}).frame;
  studio.world.run_for(20ms);
  const Watched watched = studio.desk().shared_views().get()->at(kHome);
  const Cuts& cuts = watched.view->outputs.at(kOutput).cuts;
  EXPECT_TRUE(watched.live);
  EXPECT_TRUE(cuts.contains(frame));
  EXPECT_EQ(std::distance(cuts.lower_bound(first), cuts.end()), 1000);

  studio.press(CancelAt{first});
  studio.world.run_for(1s);
  EXPECT_FALSE(output().cuts.contains(first));
}

}  // namespace
}  // namespace framelock::sim
