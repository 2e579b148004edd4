#include <gtest/gtest-spi.h>

#include <list>

#include "as_run/fetch.h"
#include "as_run/log.h"
#include "as_run_rig.h"
#include "desk/api/as_run_text.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class AsRunAfterAnOutage : public testing::TestWithParam<const char*> {};

TEST_P(AsRunAfterAnOutage, TheRouterGetsAllOfItBack) {
  Studio studio(
      fmt::format(R"({{ at_s = 6, for_s = 20, do = "kill", node = "a/r2", disk = "{}" }})", GetParam()));
  const std::size_t before = give_history(studio).size();
  for (int take = 0; take < 12; ++take) {
    ASSERT_EQ(studio.press(Take{to(1 + take % 4)}).result, Result::kAck);
    studio.world.run_for(3s);
  }
  studio.world.run_for(20s);
  EXPECT_THAT(rows_of(studio, "a/r1"), SizeIs(before + 12));
  EXPECT_TRUE(rows_of(studio, "a/r2") == rows_of(studio, "a/r1"));
  const drill::Stream& stream = studio.record.streams.at({kOutput, id_of("a/receiver")});
  EXPECT_TRUE(
      std::all_of(stream.rows.begin() + 100, stream.rows.end(), [](const auto& row) { return row.picture; }));
}
INSTANTIATE_TEST_SUITE_P(Disks, AsRunAfterAnOutage, testing::Values("kept", "old", "empty", "corrupt"));

TEST(AsRunLog, RoutersThatEachLackSomethingComeToAgreeAndThenCopyNoMore) {
  Studio studio;
  const auto history = give_history(studio);
  for (std::size_t turn = 0; AsRun row : history) {
    log_of(studio, kRouters.at(++turn % 3)).erase(row);
    MemoryLog& guesser = log_of(studio, kRouters.at((turn + 1) % 3));
    guesser.erase(row);
    row.output.name = "";
    row.is_guess = true;
    guesser.add(row);
  }
  studio.world.run_for(150s);
  for (const std::string& router : kRouters) EXPECT_TRUE(cuts_of(studio, router) == history) << router;
  const auto copied = [&] { return metric(studio, "a/r1", "as_run_cuts_copied_total"); };
  const double before = copied();
  studio.world.run_for(60s);
  EXPECT_EQ(copied(), before);
}

TEST(AsRunLog, FullDisksLoseNoCutAndGiveEachOnce) {
  Studio studio(R"({ at_s = 4, for_s = 10, do = "full_disk", node = "a" })");
  std::vector<FrameNumber> frames;
  for (const Duration wait : {1s, 7s, 9s}) {
    frames.push_back(studio.leaving_in(wait));
    studio.press(Take{to(2), frames.back(), frames.back(), true});
  }
  studio.world.run_for(11s);
  ASSERT_THAT(rows_of(studio, "a/r1"), SizeIs(1));
  std::vector<FrameNumber> logged;
  for (const AsRun& cut : fetch(studio, {}).cuts) logged.push_back(cut.frame());
  EXPECT_EQ(logged, frames);
  studio.world.run_for(6s);
  EXPECT_THAT(rows_of(studio, "a/r1"), SizeIs(3));
}

TEST(AsRunLog, PagesSayThatThereIsMoreAndJoinUpInBothDirections) {
  Studio studio;
  const auto history = give_history(studio);
  for (const bool newest_first : {true, false}) {
    std::vector<AsRun> whole;
    AsRunQuery query{{.operators = {"anna"}}, newest_first, {}, history.size() / 2};
    for (const bool more : {true, false}) {
      const AsRunResult page = fetch(studio, query);
      ASSERT_THAT(page.cuts, SizeIs(query.most));
      EXPECT_EQ(page.more, more);
      whole.insert(newest_first ? whole.begin() : whole.end(), page.cuts.begin(), page.cuts.end());
      query.after = (newest_first ? page.cuts.front() : page.cuts.back()).place();
    }
    EXPECT_TRUE(whole == history);
  }
  EXPECT_THAT(fetch(studio, {{.productions = {"gone"}}, true, {}, 9999}).cuts, SizeIs(2500));
}

TEST(AsRunLog, ADayGoesEachHourOnceItIsOlderThanTheShowKeeps) {
  Studio studio;
  Disk disk(studio.world, 1);
  const ShowTime now = studio.world.now();
  for (const AsRun& row :
       numbered({cut_at(now - 32 * kDay), cut_at(now - 31 * kDay), cut_at(now - 29 * kDay)}))
    disk.contents.log.add(row);
  AsRunLog log(studio.desk(), disk, disk);
  log.on_show();
  std::vector<std::size_t> sizes;
  const MonoTime started = studio.desk().timebase().mono(now);
  for (const Duration uptime : {0min, 59min, 60min, 61min, 120min, 180min}) {
    log.poll(started + uptime);
    sizes.push_back(disk.contents.log.rows().size());
  }
  EXPECT_THAT(sizes, ElementsAre(3, 3, 2, 2, 1, 1));
}

TEST(AsRunLog, WhatReleaseOneStoredIsKeptAndCopiedUntilTheShowSetsALife) {
  Studio studio;
  const ShowTime now = studio.world.now();
  const AsRun inherited =
      give_rows(studio, std::span(kRouters).first(1), {cut_at(now - 400 * kDay), cut_at(now - 40 * kDay)})
          .front();
  disk_of(studio, "a/r1").mark_inherited(day_of(inherited.time));
  studio.world.run_for(10s);
  Disk& copy = disk_of(studio, "a/r2");
  // The router is not told of these deletions, so it would copy the days again.
  copy.holds_up_log = true;
  std::list<AsRunLog> logs;  // Each must outlast what it posts to the node.
  const auto expire = [&] {
    AsRunLog& log = logs.emplace_back(studio.desk(), copy, copy);
    log.on_show();
    for (const Duration uptime : {0h, 1h}) log.poll(MonoTime(uptime));
  };
  expire();
  EXPECT_THAT(cuts_of(studio, "a/r2"), ElementsAre(inherited));
  reload(studio, parse_show("as_run_days = 30\n" + studio.staging.show_text(studio.staging.opening())));
  expire();
  EXPECT_THAT(cuts_of(studio, "a/r2"), SizeIs(0));
}

TEST(AsRunLog, CutsThatNoRouterCanLogOutlastAPowerCut) {
  Studio studio;
  for (const std::string& router : kRouters) disk_of(studio, router).holds_up_log = true;
  std::vector<FrameNumber> frames;
  for (int take = 0; take < 12; ++take) {
    frames.push_back(studio.press(Take{to(1 + take % 4)}).frame);
    studio.world.run_for(1700ms);
  }
  restart(studio, kRouters, studio.show);
  for (const std::string& router : kRouters) {
    std::vector<FrameNumber> logged;
    for (const AsRun& row : rows_of(studio, router)) {
      if (!row.is_notice()) logged.push_back(row.frame());
    }
    EXPECT_EQ(logged, frames) << router;
    EXPECT_THAT(disk_of(studio, router).names("as-run/waiting/"), SizeIs(0)) << "its room is given back";
  }
}

/// The next show may not have the production, so its schedule cannot be asked.
TEST(AsRunLog, TheLastCutsBeforeAStopDoNotDependOnTheSchedule) {
  Studio studio;
  for (const std::string& router : kRouters) disk_of(studio, router).holds_up_log = true;
  std::vector<FrameNumber> frames;
  for (const int camera : {2, 3, 4}) frames.push_back(studio.press(Take{to(camera)}).frame);
  studio.shown(frames.back());
  restart(studio, kRouters, with_text_changed(studio, "\"home\"", "\"away\""));
  for (const std::string& router : kRouters) {
    std::vector<FrameNumber> logged;
    for (const AsRun& row : rows_of(studio, router)) logged.push_back(row.frame());
    EXPECT_EQ(logged, frames) << router;
  }
}

TEST(AsRunLog, DisksWhoseLogsHaveStoppedCanBeReplacedInTurn) {
  Studio studio;
  for (const std::string& router : kRouters) disk_of(studio, router).holds_up_log = true;
  for (int take = 0; take < 10; ++take) {
    studio.press(Take{to(1 + take % 4)});
    studio.world.run_for(1s);
  }
  const std::vector<AsRun> before = fetch(studio, {}).cuts;
  ASSERT_THAT(before, SizeIs(10));
  for (const std::string& router : kRouters) replace_disk(studio, router, studio.show);
  EXPECT_EQ(fetch(studio, {}).cuts, before);
}

TEST(AsRunLog, ANewDiskOnALossyLinkHasEverythingWhenItSaysThatItHasCopied) {
  Studio studio;
  const auto history = give_history(studio);
  studio.world.impair(
      {.kind = NetworkEvent::Kind::kLoss, .site = id_of("a"), .share = 0.05, .nodes = {id_of("a/r2")}});
  replace_disk(studio, "a/r2", studio.show);
  EXPECT_TRUE(cuts_of(studio, "a/r2") == history);
}

TEST(AsRunLog, ACopyGoesOnFromWhereItWasWhenItsPeersFallSilentForAWhile) {
  Studio studio;
  std::vector<AsRun> hour(20'000);
  for (ShowTime time = hour_of(studio.world.now() - kDay); AsRun & cut : hour) cut = cut_at(time += 20ms);
  hour = give_rows(studio, std::array{kRouters[0], kRouters[2]}, hour);
  for (int turn = 0; turn < 60; ++turn) {
    const bool is_held_up = turn % 2 == 1;
    disk_of(studio, "a/r1").holds_up_reads = disk_of(studio, "a/r3").holds_up_reads = is_held_up;
    studio.world.run_for(is_held_up ? 4500ms : 1200ms);
  }
  EXPECT_TRUE(cuts_of(studio, "a/r2") == hour);
}

TEST(AsRunLog, APastProductionWhoseRoutersAreUnknownOrGoneIsCopiedToo) {
  Studio studio;
  AsRun unknown = cut_at(studio.world.now() - kDay, "first/out1");
  unknown.production.routers = {};
  AsRun gone = cut_at(studio.world.now() - kDay, "second/out1");
  gone.production.routers = {id_of("a/r1"), id_of("a/old"), id_of("a/older")};
  give_rows(studio, std::span(kRouters).first(1), {unknown, gone});
  replace_disk(studio, "a/r2", studio.show);
  EXPECT_THAT(cuts_of(studio, "a/r2"), SizeIs(2));
}

TEST(AsRunLog, APowerCutThatUndoesACutIsLoggedWithWhatAirsAfterIt) {
  Studio studio;
  const FrameNumber saved = studio.press(Take{to(2)}).frame;
  studio.world.run_for(1s);
  for (const std::string& router : kRouters) disk_of(studio, router).holds_up_schedules = true;
  const FrameNumber pressed = studio.leaving_in(0s);
  ASSERT_EQ(studio.press(Take{to(3)}).result, Result::kUnknown);
  ASSERT_EQ(studio.shown(studio.leaving_in(3s)), "v1/cam3");
  restart(studio, kRouters, studio.show);
  ASSERT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam2");

  const std::vector<AsRun> log = fetch(studio, {}).cuts;
  ASSERT_THAT(log, SizeIs(3));
  const AsRun& notice = log.back();
  EXPECT_THAT(notice.sources, ElementsAre(name_of_the_day("v1/cam2")));
  EXPECT_THAT(notice.unsure_from(), testing::AllOf(testing::Gt(saved - 50), testing::Le(pressed)));
  EXPECT_EQ(studio.shown(notice.frame() - 1), "nothing");
  EXPECT_THAT(as_run_json({notice}, ""),
              testing::HasSubstr(fmt::format(
                  R"("operator":null,"sender":null,"sequence":0,"notice":"restart","unsure_from":{},)",
                  notice.unsure_from())));
  EXPECT_THAT(as_run_csv_rows({notice}),
              testing::HasSubstr(fmt::format(R"("v1/cam2","","restart",{},)", notice.unsure_from())));

  for (const std::string& router : kRouters) restart(studio, {&router, 1}, studio.show);
  EXPECT_EQ(fetch(studio, {}).cuts, log) << "a rolling restart changes nothing on air";
}

/// A known fault, which journal/bug-aired-cut-on-hung-disks.md explains.
TEST(AsRunLog, KnownBugACutThatAirsWhileAllDisksHangOutlastsAPowerCut) {
  Studio studio;
  for (const std::string& router : kRouters)
    disk_of(studio, router).holds_up_schedules = disk_of(studio, router).holds_up_log = true;
  ASSERT_EQ(studio.press(Take{to(3)}).result, Result::kUnknown);
  ASSERT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam3");
  restart(studio, kRouters, studio.show);
  const std::vector<AsRun> log = fetch(studio, {}).cuts;
  ASSERT_EQ(log.at(log.size() - 1).cause, AsRun::Cause::kRestart);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(log.front().operator_name, "anna"), "anna");
}

/// journal/bug-log-what-is-left.md explains this and the next.
TEST(AsRunLog, ABookingThatAirsWhileAllDisksHangIsNotSurelyOffAir) {
  Studio studio;
  const FrameNumber frame = studio.leaving_in(2s);
  studio.press(Take{to(2), frame, frame, true});
  for (const std::string& router : kRouters)
    disk_of(studio, router).holds_up_schedules = disk_of(studio, router).holds_up_log = true;
  ASSERT_EQ(studio.shown(frame), "v1/cam2");
  restart(studio, kRouters, studio.show);
  const AsRun booking = fetch(studio, {{.operators = {"anna"}}}).cuts.at(0);
  EXPECT_THAT(as_run_json({booking}, ""), testing::HasSubstr(R"("unsure":true)"));
  EXPECT_THAT(as_run_csv_rows({booking}), testing::HasSubstr(R"("","unsure",0,0,)"));
}

TEST(AsRunLog, HasNoRoomWellBeforeItDropsARow) {
  Studio studio;
  Disk disk(studio.world, 1);
  WaitingRows waiting(studio.desk(), disk, disk);
  AsRun row = cut_at(studio.world.now());
  const auto add = [&] {
    ++row.number;
    row.time += 20ms;
    waiting.add(row);
  };
  const RowNumber first = row.number;
  while (waiting.has_room(MonoTime{}) && row.number <= 50'000) add();
  for (std::size_t cut = 0; cut < kMaxCuts; ++cut) add();
  EXPECT_EQ(waiting.rows().rows().size(), row.number - first);
}

TEST(AsRunLog, NoTakeIsAcknowledgedWhileNoRouterHasRoomForItsRow) {
  Studio studio;
  std::vector<AsRun> rows(45'000, cut_at(studio.world.now() - 1h));
  for (std::size_t place = 0; place < rows.size(); ++place) {
    rows[place].number = place + 1;
    rows[place].time += place * 20ms;
  }
  const std::map<std::string, Buffer> records = waiting_records(rows);
  for (const std::string& router : kRouters) {
    ASSERT_EQ(studio.press(Preview{to(2)}).result, Result::kAck) << "one router with room is enough";
    studio.cluster.stop(id_of(router));
    for (const auto& [name, record] : records) disk_of(studio, router).contents.records.put(name, record);
    disk_of(studio, router).holds_up_log = true;
    studio.cluster.start(id_of(router));
    studio.world.run_for(2s);
  }
  const Answer take = studio.press(Take{to(3)});
  EXPECT_EQ(take.result, Result::kUnknown);
  EXPECT_EQ(take.reason, Reason::kLogFull);
  EXPECT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam3");
}

TEST(AsRunLog, AnAnswerToTheWitnessEndsNoSearch) {
  Studio studio;
  const MonoTime now = studio.desk().timebase().mono(studio.world.now());
  AsRunFetch search(studio.desk(), now, {}, {});
  for (const std::string& router : kRouters) {
    AsRunAnswer only_an_index{.index = LogIndex()};
    search.on_answer(now, id_of(router), AsRunMessage().number, only_an_index);
  }
  EXPECT_TRUE(search.poll(now).has_value()) << "it has yet to ask for its first pages";
}

TEST(AsRunLog, KnownBugOneSlowRouterHoldsUpNoExport) {
  Studio studio;
  const std::size_t rows = give_history(studio).size();
  const auto time_to_export = [&] {
    const ShowTime began = studio.world.now();
    const auto log = studio.ask<AsRunResult>(
        "a", [](Desk& desk, MonoTime now, auto done) { desk.fetch_as_run(now, {{.most = 10'000}}, done); });
    EXPECT_GE(log.cuts.size(), rows);
    return studio.world.now() - began;
  };
  const Duration usual = time_to_export();
  studio.world.impair(
      {.kind = NetworkEvent::Kind::kDelay, .extra = 200ms, .nodes = {id_of("a/r3")}, .inbound = true});
  studio.world.run_for(2s);
  const Duration slowed = time_to_export();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowed, 2 * usual + 200ms), "slowed");
}

TEST(AsRunLog, AnOutputThatBeginsAfreshIsLogged) {
  Studio studio;
  studio.press(Take{to(2)});
  studio.world.run_for(3s);
  for (const std::string& router : kRouters) keep_only_the_log(disk_of(studio, router).contents);
  let_desks_forget(studio);
  restart(studio, kRouters, studio.show);
  ASSERT_EQ(studio.shown(studio.leaving_in(0s)), "v1/cam1");
  EXPECT_THAT(fetch(studio, {}).cuts.back().sources, ElementsAre(name_of_the_day("v1/cam1")));
}

/// The studio's show, with a sound level that follows nothing.
ShowPtr with_initial_sound(const Studio& studio, const std::string& camera) {
  std::string text = studio.staging.show_text(studio.staging.opening());
  if (text.find("sound_channels") == std::string::npos)
    text.insert(text.find('\n', text.find("[video]")), "\nsound_channels = 2");
  Show show = *parse_show(text);
  SoundLevel& level = show.outputs.at(kOutput).sound.at(0);
  level.follow = Follow::kNothing;
  level.initial = id_of(camera + "/sound");
  show.digest += static_cast<std::uint32_t>(level.initial);
  return std::make_shared<const Show>(std::move(show));
}

/// What the receiver has handed on as that frame of the first sound level.
NameOfTheDay heard_at(const Studio& studio, FrameNumber frame) {
  const Id flow = studio.handed->outputs.at(kOutput).sound.at(0).flow;
  const drill::Stream& stream = studio.record.streams.at({flow, id_of("a/receiver")});
  const auto row = std::ranges::find(stream.rows, frame, &drill::Row::frame);
  const bool has_sound = row != stream.rows.end() && row->picture;
  return name_of_the_day(has_sound ? studio.handed->name_of(stream.layers_of(*row).front().camera)
                                   : "nothing");
}

TEST(AsRunLog, AShowFileThatChangesTheSoundOnAirIsLogged) {
  Studio studio;
  const auto last_heard = [&] { return fetch(studio, {}).cuts.back().sounds().back().name; };
  reload(studio, with_initial_sound(studio, "v1/cam3"));
  studio.press(Take{to(2)});
  studio.world.run_for(3s);
  ASSERT_EQ(last_heard(), "v1/cam3/sound");
  const std::vector<AsRun> before = fetch(studio, {}).cuts;
  reload(studio, with_initial_sound(studio, "v1/cam3"));
  EXPECT_EQ(fetch(studio, {}).cuts, before);

  reload(studio, with_initial_sound(studio, "v1/cam4"));
  EXPECT_EQ(last_heard(), "v1/cam4/sound");
  const FrameNumber frame = fetch(studio, {}).cuts.back().frame();
  EXPECT_EQ(heard_at(studio, frame - 1).name, "v1/cam3/sound");
  EXPECT_EQ(heard_at(studio, frame).name, "v1/cam4/sound");

  const ShowPtr next = with_initial_sound(studio, "v1/cam1");
  for (const std::string& router : kRouters) restart(studio, {&router, 1}, next);
  EXPECT_EQ(last_heard(), "v1/cam1/sound");
}

TEST(AsRunLog, TheFileOfARouterThatIsNoReplicaDoesNotSayWhatWasHeard) {
  Studio studio;
  reload(studio, with_initial_sound(studio, "v1/cam3"));
  const ShowPtr next = with_initial_sound(studio, "v1/cam4");
  for (const Id replica : next->outputs.at(kOutput).replicas)
    studio.cluster.machine(replica).node()->reload(studio.as_version(next));
  studio.world.run_for(1s);
  studio.press(Take{to(2)});
  studio.world.run_for(1s);
  EXPECT_EQ(fetch(studio, {}).cuts.back().sounds().back().name, "v1/cam4/sound");
  reload(studio, next);
  studio.world.run_for(40s);
  for (const std::string& router : kRouters)
    EXPECT_EQ(rows_of(studio, router).back().sounds().back().name, "v1/cam4/sound") << router;
}

TEST(AsRunCsv, ANameThatReadsAsADateOrATimeOfDayStaysText) {
  for (const std::string name :
       {"7 Jan", "MARCH1", "Sept-2", "1 december 2027", "Jan 7, 2027", "7 pm", "9:30AM"})
    EXPECT_EQ(csv_cell(name), "\"'" + name + '"');
  for (const std::string name : {"Jan", "May", "pm", "janet2", "v1/cam1", "7 Jane"})
    EXPECT_EQ(csv_cell(name), '"' + name + '"');
}

/// The replicas reload so long before a cut leaves, and the third router a second later.
class AsRunAtAReload : public testing::TestWithParam<int> {};

TEST_P(AsRunAtAReload, AllThreeRoutersWriteTheSameRows) {
  Studio studio;
  reload(studio, with_initial_sound(studio, "v1/cam3"));
  const ShowPtr next = with_initial_sound(studio, "v1/cam4");
  const FrameNumber frame = studio.leaving_in(2s);
  studio.press(Take{to(2), frame, frame, true});
  studio.world.run_until(next->productions.at(kHome).due(next->rate, frame) - GetParam() * 1ms);
  for (const Id replica : next->outputs.at(kOutput).replicas)
    studio.cluster.machine(replica).node()->reload(studio.as_version(next));
  studio.world.run_for(1s);
  reload(studio, next);
  studio.world.run_for(40s);

  const std::vector<AsRun> rows = rows_of(studio, "a/r1");
  for (const std::string& router : kRouters) EXPECT_EQ(rows_of(studio, router), rows) << router;
  EXPECT_THAT(rows, testing::Each(testing::Field(&AsRun::is_guess, false)));
  for (const FrameNumber last : {frame, frame + 25, frame + 250}) {
    const AsRun on_air = fetch(studio, {.search = {.last_frame = last}, .most = 1}).cuts.at(0);
    EXPECT_THAT(on_air.sources, ElementsAre(name_of_the_day("v1/cam2"), heard_at(studio, last)));
  }
  EXPECT_EQ(heard_at(studio, frame + 250).name, "v1/cam4/sound");
}
INSTANTIATE_TEST_SUITE_P(Milliseconds, AsRunAtAReload, testing::Values(1000, 44, 40, 36, 32, 28, 10));

TEST(AsRunLog, ABookingThatFellDueOffAirSaysSo) {
  Studio studio;
  const std::array frames{studio.leaving_in(1s), studio.leaving_in(4s), studio.leaving_in(12s)};
  for (int camera = 1; const FrameNumber frame : frames) studio.press(Take{to(++camera), frame, frame, true});
  studio.shown(frames[0]);
  for (const std::string& router : kRouters) kill(studio, router);
  studio.world.run_for(3s);
  restart(studio, kRouters, studio.show);
  studio.shown(frames[2]);

  const std::vector<AsRun> cuts = fetch(studio, {{.operators = {"anna"}}}).cuts;
  ASSERT_THAT(cuts, SizeIs(3));
  for (const AsRun& cut : cuts) {
    const bool was_dark = studio.shown(cut.frame()) == "nothing";
    EXPECT_EQ(was_dark, cut.frame() == frames[1]);
    EXPECT_EQ(as_run_json({cut}, "").find(R"("off_air":true)") != std::string::npos, was_dark);
    EXPECT_EQ(as_run_csv_rows({cut}).find(R"("","off_air",0,0,)") != std::string::npos, was_dark);
  }
}

TEST(AsRunLog, ABookingIsSurelyOffAirAfterAnOrderlyStopOrIfARouterRanOn) {
  for (const bool is_orderly : {true, false}) {
    Studio studio;
    const FrameNumber frame = studio.leaving_in(3s);
    studio.press(Take{to(2), frame, frame, true});
    const auto stopped = std::span(kRouters).first(is_orderly ? 3 : 2);
    if (is_orderly) stop_in_order(studio, stopped);
    for (const std::string& router : stopped) kill(studio, router);
    studio.world.run_for(4s);
    restart(studio, stopped, studio.show);
    studio.world.run_for(20s);
    ASSERT_NE(studio.shown(frame), "v1/cam2");
    const AsRun booking = fetch(studio, {{.operators = {"anna"}}}).cuts.at(0);
    EXPECT_TRUE(booking.is_off_air) << is_orderly;
    EXPECT_FALSE(booking.may_have_aired()) << is_orderly;
  }
}

TEST(AsRunLog, ABookingThatFellDueInAStallIsMarkedButNotOneThatASingleRouterSleptThrough) {
  for (const std::size_t paused : {1, 2}) {
    Studio studio;
    const FrameNumber frame = studio.leaving_in(1s);
    studio.press(Take{to(2), frame, frame, true});
    studio.world.run_until(studio.show->productions.at(kHome).due(studio.show->rate, frame) - 400ms);
    const auto routers = std::span(kRouters).first(paused);
    for (const std::string& router : routers) studio.cluster.machine(id_of(router)).pause();
    studio.world.run_for(1s);
    for (const std::string& router : routers) studio.cluster.machine(id_of(router)).resume();
    studio.world.run_for(40s);
    ASSERT_EQ(studio.shown(frame) == "v1/cam2", paused == 1);
    for (const std::string& router : kRouters)
      EXPECT_THAT(rows_of(studio, router), ElementsAre(testing::Field(&AsRun::is_off_air, paused == 2)))
          << router;
  }
}

TEST(AsRunLog, ABookingThatAiredWhileTheSchedulesDisksHungIsGivenOnceAndAsAired) {
  Studio studio;
  const FrameNumber frame = studio.leaving_in(2s);
  studio.press(Take{to(2), frame, frame, true});
  for (const std::string& router : kRouters) disk_of(studio, router).holds_up_schedules = true;
  studio.world.run_for(5s);
  restart(studio, kRouters, studio.show);
  ASSERT_THAT(log_of(studio, "a/r1").rows(), SizeIs(3)) << "both generations have numbered it";
  EXPECT_THAT(fetch(studio, {{.operators = {"anna"}}}).cuts,
              ElementsAre(testing::Field(&AsRun::is_off_air, false)));
}

TEST(AsRunLog, ACameraThatIsAddedOnAirGivesNoNotice) {
  Studio studio("", "", 0.1, 2);
  auto lineup = studio.staging.opening();
  std::erase(lineup.cameras, "v1/cam4");
  reload(studio, parse_show(studio.staging.show_text(lineup)));
  reload(studio, studio.show);
  EXPECT_THAT(fetch(studio, {}).cuts, SizeIs(0));
}

TEST(AsRunLog, AnOutputThatWasNeverCutGetsANoticeOfARestartOnAnotherSound) {
  Studio studio("", "", 0.1, 2);
  for (const std::string& router : kRouters) restart(studio, {&router, 1}, studio.show);
  EXPECT_THAT(fetch(studio, {}).cuts, SizeIs(0));
  const ShowPtr next = with_initial_sound(studio, "v1/cam4");
  for (const std::string& router : kRouters) restart(studio, {&router, 1}, next);
  const std::vector<AsRun> log = fetch(studio, {}).cuts;
  EXPECT_EQ(log.at(log.size() - 1).sounds().back().name, "v1/cam4/sound");
}

TEST(AsRunLog, NewDisksKeepTheSoundThatAnOldCutCarried) {
  Studio studio;
  reload(studio, with_initial_sound(studio, "v1/cam3"));
  studio.press(Take{to(2)});
  studio.world.run_for(7s);
  const ShowPtr next = with_initial_sound(studio, "v1/cam4");
  reload(studio, next);
  const AsRunQuery annas{{.operators = {"anna"}}};
  const std::vector<AsRun> before = fetch(studio, annas).cuts;
  ASSERT_EQ(before.at(0).sounds().back().name, "v1/cam3/sound");
  for (const std::string& router : kRouters) {
    replace_disk(studio, router, next);
    studio.world.run_for(3s);
    EXPECT_THAT(rows_of(studio, router), testing::Contains(before[0])) << router;
    EXPECT_EQ(fetch(studio, annas).cuts, before);
  }
}

}  // namespace
}  // namespace framelock::sim
