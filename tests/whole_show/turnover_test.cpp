// Files that pass names on, force a camera out or bring it back, and the commands around them.
#include "access/grant_in_show.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

/// What the second and third cameras are called.
void rename(Studio& studio, const std::string& second, const std::string& third) {
  const std::string text = replaced(
      studio.cluster.engineer().first_version().file.text, R"(cameras = ["cam1","cam2","cam3","cam4"])",
      fmt::format(R"(camera = [{{ name = "cam1" }}, {{ name = "{}", id = "cam2" }},
                                        {{ name = "{}", id = "cam3" }}, {{ name = "cam4" }}])",
                  second, third));
  ASSERT_EQ(apply_text(studio, text).result, ApplyResult::kApplied);
}

/// As the API reads it, by the file that the desk has.
Press take_of(Studio& studio, const std::string& name, std::uint64_t sequence, const std::string& hub) {
  const Show& show = studio.desk(hub).show();
  Press press{
      "anna", "anna", sequence, {}, 5s, kHome, Take{{{kOutput, {lookup_named(show.cameras, name)->id}}}}};
  press.words = static_cast<std::uint32_t>(id_of(name));
  press.turnover = show.turnover.count;
  return press;
}

Answer take(Studio& studio, const std::string& name, std::uint64_t sequence, const std::string& hub) {
  return studio.submit(take_of(studio, name, sequence, hub), hub);
}

/// By its first name. A test picture's label has its present one.
std::string cut_to(Studio& studio, const Answer& answer) {
  if (answer.result != Result::kAck) return explain(answer.reason);
  return studio.show->name_of(studio.view().view->outputs.at(kOutput).cuts.at(answer.frame).cameras.at(0));
}

/// The second desk keeps the first file.
struct LaggingDesk : testing::Test {
  LaggingDesk() {
    studio.desk("b").set_on_version([](const VersionPtr& /*version*/) {});
  }

  Studio studio;
};

TEST_F(LaggingDesk, TakesNoSwappedNameThoughEveryRouterHasRestarted) {
  rename(studio, "cam3", "cam2");
  restart(studio);
  EXPECT_EQ(take(studio, "v1/cam2", 1, "b").reason, Reason::kLeaving);
  EXPECT_EQ(cut_to(studio, take(studio, "v1/cam4", 2, "b")), "v1/cam4");
  EXPECT_EQ(cut_to(studio, take(studio, "v1/cam2", 3, "a")), "v1/cam3");
}

TEST_F(LaggingDesk, TakesNoNameThatWasSwappedAndSwappedBack) {
  rename(studio, "cam3", "cam2");
  rename(studio, "cam2", "cam3");
  EXPECT_EQ(take(studio, "v1/cam2", 1, "b").reason, Reason::kLeaving);
}

TEST_F(LaggingDesk, TakesANameThatNothingElseHasAndWhatAPanelPicksByNumber) {
  rename(studio, "goal", "cam3");
  EXPECT_EQ(cut_to(studio, take(studio, "v1/cam2", 1, "b")), "v1/cam2");
  rename(studio, "cam3", "goal");
  EXPECT_EQ(cut_to(studio, studio.submit({"ben", "ben", {}, {}, {}, kHome, Take{to(3)}}, "b")), "v1/cam3");
}

TEST_F(LaggingDesk, AndTheOtherGiveOneAnswerAroundASwap) {
  const Answer before = take(studio, "v1/cam2", 1, "b");
  ASSERT_EQ(cut_to(studio, before), "v1/cam2");
  rename(studio, "cam3", "cam2");
  const Answer after = take(studio, "v1/cam2", 2, "a");
  ASSERT_EQ(cut_to(studio, after), "v1/cam3");
  for (const std::string hub : {"a", "b"}) {
    for (const Answer& first : {before, after}) {
      const Answer again = take(studio, "v1/cam2", first.key.id.sequence, hub);
      EXPECT_EQ(again.result, Result::kAck) << hub;
      EXPECT_EQ(again.frame, first.frame) << hub;
    }
  }
}

TEST_F(LaggingDesk, RefusesAnotherCommandUnderAUsedNumber) {
  ASSERT_EQ(take(studio, "v1/cam2", 1, "b").result, Result::kAck);
  ASSERT_EQ(apply_text(studio, "# A comment.\n" + text_at(studio)).result, ApplyResult::kApplied);
  EXPECT_EQ(take(studio, "v1/cam4", 1, "b").reason, Reason::kIdReused);
}

TEST(ForcedFile, CallsOffASalvoOnTheFollowerThatItParts) {
  Studio studio;
  const auto with_outputs = [&](const std::string& follows) {
    return replaced(studio.cluster.engineer().first_version().file.text, "output = [",
                    fmt::format(R"(output = [{{ name = "other" }}, {{ name = "clean"{} }},)", follows));
  };
  ASSERT_EQ(apply_text(studio, with_outputs(R"(, follows = "out1")")).result, ApplyResult::kApplied);
  Changes salvo = to(2);
  salvo[id_of("home/other")] = {id_of("v1/cam4")};
  const FrameNumber frame = book(studio, salvo);
  const auto booked = [&] {
    const Watched watched = studio.view();
    return std::ranges::count_if(watched.view->outputs,
                                 [&](const auto& each) { return each.second.cuts.contains(frame); });
  };
  ASSERT_EQ(booked(), 3);
  apply_text(studio, without_camera(with_outputs(""), 4), Insistence::kForce);
  EXPECT_EQ(booked(), 0);
}

TEST(CameraThatIsBack, HasAFrameOfItsOwnThoughTheScheduleSkippedItsRemoval) {
  Studio studio;
  const std::string text = text_at(studio);
  const FrameNumber first = studio.leaving_in(0s);
  // A replica that lags holds the removal up, and the gateway runs it meanwhile.
  Node& replica = *studio.cluster.machine(studio.show->outputs.at(kOutput).replicas[0]).node();
  replica.set_on_version([](const VersionPtr& /*version*/) {});
  begin_apply(studio, without_camera(text, 4), Insistence::kForce);
  studio.world.run_until([&] { return version_at(studio, "v1") == 2; }, 2s);
  ASSERT_EQ(version_at(studio, "v1"), 2);
  const ApplyAnswer back = await(studio, begin_apply(studio, text, Insistence::kForce));
  ASSERT_EQ(back.result, ApplyResult::kApplied);
  EXPECT_GT(back.frames.at(kHome), first);
}

/// A production on routers of its own, with a salvo booked on both of its outputs.
struct SalvoOfADeadProduction : testing::Test {
  SalvoOfADeadProduction() {
    EXPECT_EQ(press(Take{{{first, {id_of("v1/cam3")}}, {second, {id_of("v1/cam3")}}}}), Result::kAck);
    studio.world.run_for(2s);
    const FrameNumber frame = studio.leaving_in(20s);
    EXPECT_EQ(press(Take{{{first, {id_of("v1/cam2")}}, {second, {id_of("v1/cam4")}}}, frame, frame, true}),
              Result::kAck);
    studio.world.run_for(1s);
    for (const Id router : studio.show->productions.at(away).routers)
      routers.push_back(studio.show->name_of(router));
    stop(studio, routers);
  }
  Result press(Action action) {
    return studio
        .submit({.operator_name = "anna", .sender = "anna", .production = away, .action = std::move(action)})
        .result;
  }
  void force(const std::string& next) {
    begin_apply(studio, next, Insistence::kForce);
    studio.world.run_for(1s);
    ASSERT_EQ(text_at(studio), next);
  }
  void come_back_after(Duration dark) {
    studio.world.run_for(dark);
    start(studio, routers);
    studio.world.run_for(10s);
  }
  /// The source that each output is left on, once all that is booked has aired.
  Names left_on() {
    const auto views =
        studio.ask<Views>("a", [](Desk& desk, MonoTime now, auto done) { desk.watch_all(now, done); });
    Names sources;
    for (const Id id : {first, second}) {
      if (const auto* output = lookup(views.at(away).view->outputs, id))
        sources.push_back(studio.show->name_of(output->cuts.rbegin()->second.cameras.at(0)));
    }
    return sources;
  }

  Studio studio{"", R"(, { name = "away", outputs = 2 })", 0.1, 0, "", "", 6};
  const Id away = id_of("away");
  const Id first = id_of("away/out1");
  const Id second = id_of("away/out2");
  const std::string text = text_at(studio);
  Names routers;
};

using testing::ElementsAre;

TEST_F(SalvoOfADeadProduction, TakesEffectWholeIfNoFileEndsIt) {
  force(with_camera(text, 5));
  come_back_after(40s);
  EXPECT_THAT(left_on(), ElementsAre("v1/cam2", "v1/cam4"));
}

TEST_F(SalvoOfADeadProduction, ItsRoutersSayWhenTheScheduleThatTheyResumeHadStopped) {
  const double stopped = to_seconds(studio.world.now().time_since_epoch());
  come_back_after(40s);
  Machine& router = machine_of(studio, routers.front());
  const Status status = router.node()->status(router.now());
  const auto metric = std::ranges::find(status.metrics, "schedule_resumed_from_seconds", &Metric::name);
  ASSERT_NE(metric, status.metrics.end());
  EXPECT_NEAR(metric->value, stopped, 2);
}

TEST_F(SalvoOfADeadProduction, EndsWholeThoughItFellDueInTheDark) {
  force(without_camera(text, 4));
  come_back_after(40s);
  EXPECT_THAT(left_on(), ElementsAre("v1/cam3", "v1/cam3"));
}

TEST_F(SalvoOfADeadProduction, StaysOnWhereItCanIfTheFileComesAfterItsReturn) {
  come_back_after(40s);
  force(without_camera(text, 4));
  studio.world.run_for(2s);
  EXPECT_THAT(left_on(), ElementsAre("v1/cam2", testing::Ne("v1/cam4")));
}

TEST_F(SalvoOfADeadProduction, DoesNotAirOnALaterCameraOfTheSameName) {
  force(without_camera(text, 4));
  force(text);
  come_back_after(0s);
  EXPECT_THAT(left_on(), ElementsAre("v1/cam3", "v1/cam3"));
}

TEST_F(SalvoOfADeadProduction, DoesNotTakeEffectOnALaterCameraThoughItFellDueInTheDark) {
  force(without_camera(text, 4));
  force(text);
  come_back_after(40s);
  EXPECT_THAT(left_on(), ElementsAre("v1/cam3", "v1/cam3"));
}

TEST(ProductionThatTakesAName, HasNoneOfTheEarlierOnesLog) {
  Studio studio;
  const std::string without = text_at(studio);
  const std::string with = without + "\n[[production]]\nname = \"news\"\noutputs = 1\n";
  const auto issue = [&] {
    Grant grant{.productions = {"news"}};
    bind_to_productions(grant, machine_of(studio, "a/desk").node()->version()->file.pins);
    return grant;
  };
  const auto open_and_cut = [&] {
    apply_text(studio, with);
    studio.world.run_for(4s);
    const Answer answer = studio.submit(
        {"anna", "anna", {}, {}, {}, id_of("news"), Take{{{id_of("news/out1"), {id_of("v1/cam3")}}}}});
    studio.world.run_for(4s);
    return answer.frame;
  };
  const auto takes_seen = [&](const Grant& grant) {
    const AsRunRequest request{.query = {.search = {.productions = {"news"}}, .most = 100},
                               .least_eras = least_eras(studio.desk().show(), grant)};
    const auto log = studio.ask<AsRunResult>(
        "a", [&](Desk& desk, MonoTime now, auto done) { desk.fetch_as_run(now, request, done); });
    EXPECT_EQ(log.failure, "");
    std::vector<FrameNumber> frames;
    for (const AsRun& row : log.cuts) {
      if (row.operator_name == "anna") frames.push_back(row.frame());
    }
    return frames;
  };
  const auto end = [&] {
    apply_text(studio, without, Insistence::kForce);
    studio.world.run_for(4s);
  };

  const Grant early = issue();
  const FrameNumber first = open_and_cut();
  end();
  const Grant late = issue();
  EXPECT_THAT(takes_seen(early), ElementsAre(first));
  EXPECT_THAT(takes_seen(late), ElementsAre());
  const FrameNumber second = open_and_cut();
  EXPECT_THAT(takes_seen(late), ElementsAre(second));
  end();
  EXPECT_THAT(takes_seen(late), ElementsAre(second));
  EXPECT_THAT(takes_seen({.productions = {kEveryProduction}}), ElementsAre(first, second));
}

}  // namespace
}  // namespace framelock::sim
