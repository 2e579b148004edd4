// An answer from the as-run log has every cut, or says that it may not.
#include <gtest/gtest-spi.h>

#include "as_run/waiting_rows.h"
#include "as_run/witness.h"
#include "as_run_rig.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

void cut(Studio& studio, int times) {
  FrameNumber last = 0;
  for (int take = 0; take < times; ++take) last = studio.press(Take{to(1 + take % 4)}).frame;
  studio.shown(last);
}

void expect_whole(Studio& studio, std::size_t cuts, const AsRunQuery& query = {}) {
  const AsRunResult log = fetch(studio, query);
  EXPECT_EQ(log.failure, "");
  EXPECT_THAT(log.cuts, SizeIs(cuts));
}

void expect_doubted(Studio& studio, const std::string& production = "home") {
  EXPECT_THAT(fetch(studio, {}).failure, HasSubstr(production));
  EXPECT_THAT(fetch(studio, {}, true).missing, ElementsAre(production));
}

void restart_desk(Studio& studio, const std::string& hub, const ShowPtr& show, bool keeps_its_store) {
  const Volumes seen = keeps_its_store ? studio.desk(hub).log_witness().seen() : Volumes{};
  Disk& store = disk_of(studio, hub + "/desk");
  store.crash();
  forget_schedules(store);
  store.contents.records.put("as-run/seen", encode(seen));
  studio.cluster.machine(id_of(hub + "/desk"))
      .start<Desk>(studio.as_version(show))
      .log_witness()
      .keep_in(store);
}

TEST(AsRunDoubts, TwoRoutersThatWaitAfterAPowerCutGiveTheLastCutsButDoNotVouchForThem) {
  Studio studio;
  cut(studio, 3);
  for (const std::string& router : kRouters) kill(studio, router);
  disk_of(studio, "a/r1").holds_up_schedules = true;  // So the two cannot start.
  for (const std::string& router : std::span(kRouters).first(2)) start(studio, router, studio.show);
  studio.world.run_for(5s);
  expect_doubted(studio);
  EXPECT_THAT(fetch(studio, {}, true).cuts, SizeIs(3));
  disk_of(studio, "a/r1").holds_up_schedules = false;
  restart(studio, kRouters, studio.show);
  studio.world.run_for(3s);
  expect_whole(studio, 3, {{.operators = {"anna"}}});
}

/// Three cuts have been made, and only the routers' logs have them.
class KeptLog : public testing::Test {
 protected:
  KeptLog() {
    studio.world.run_for(5s);
    cut(studio, 3);
    let_schedule_forget(studio);
  }
  void start_all() {
    for (const std::string& router : kRouters) start(studio, router, studio.show);
    studio.world.run_for(10s);
  }
  void start_two() {
    for (const std::string& router : two) start(studio, router, studio.show);
    studio.world.run_for(10s);
  }
  /// One can save nothing, so they cannot start the schedule.
  void start_two_that_wait() {
    disk_of(studio, two.front()).holds_up_schedules = true;
    start_two();
  }

  Studio studio;
  const std::span<const std::string> two = std::span(kRouters).first(2);
  const AsRunQuery annas{{.operators = {"anna"}}};
};

TEST_F(KeptLog, TwoRoutersVouchForAllOfItAfterAnOrderlyStop) {
  for (int night = 0; night < 2; ++night) {
    stop_in_order(studio, kRouters);
    start_two();
    expect_whole(studio, 3, annas);
    stop_in_order(studio, two);
    start_two();
    expect_whole(studio, 3, annas);
    start(studio, "a/r3", studio.show);
    studio.world.run_for(10s);
  }
}

TEST_F(KeptLog, TwoRoutersVouchUpToTheLastCutAfterAPowerCut) {
  stop_in_order(studio, kRouters);
  start_all();
  cut(studio, 1);
  const ShowTime last = fetch(studio, annas).cuts.at(3).time;
  studio.world.run_for(3s);
  for (const std::string& router : kRouters) kill(studio, router);
  start_two_that_wait();
  expect_whole(studio, 3, {{.until = last, .operators = {"anna"}}});
  expect_doubted(studio);
}

TEST_F(KeptLog, TwoRoutersVouchForAllOfItAfterAPowerCut) {
  for (const std::string& router : kRouters) kill(studio, router);
  start_two();
  ASSERT_THAT(fetch(studio, annas, true).cuts, SizeIs(3));
  EXPECT_EQ(fetch(studio, annas).failure, "");
}

TEST_F(KeptLog, ARouterThatStoppedBeforeTheLastCutDoesNotVouchForIt) {
  stop_in_order(studio, two.first(1));
  cut(studio, 1);
  stop_in_order(studio, std::span(kRouters).last(2));
  start_two_that_wait();
  expect_doubted(studio);
}

TEST_F(KeptLog, ADiskThatIsPutBackToAnEarlierStopDoesNotVouchForLaterCuts) {
  stop_in_order(studio, two.last(1));
  const auto copy = disk_of(studio, "a/r2").contents;
  start(studio, "a/r2", studio.show);
  studio.world.run_for(10s);
  stop_in_order(studio, two.first(1));
  cut(studio, 1);
  stop_in_order(studio, std::span(kRouters).last(2));
  disk_of(studio, "a/r2").contents = copy;
  start_two();
  expect_doubted(studio);
}

TEST_F(KeptLog, DisksWhoseLogsHaveBeenDeletedDoNotVouch) {
  stop_in_order(studio, kRouters);
  for (const std::string& router : two) log_of(studio, router) = {};
  start_two();
  expect_doubted(studio);
  disk_of(studio, "a/r3").holds_up_reads = true;
  start(studio, "a/r3", studio.show);
  studio.world.run_for(20s);
  expect_doubted(studio);
}

TEST_F(KeptLog, DisksWhoseLogsHaveBeenPutBackWithinTheHourDoNotVouch) {
  const auto copy = log_of(studio, "a/r1");
  cut(studio, 1);
  let_schedule_forget(studio);
  ASSERT_EQ(hour_of(copy.rows().rbegin()->second.time), hour_of(studio.world.now()));
  stop_in_order(studio, kRouters);
  for (const std::string& router : two) log_of(studio, router) = copy;
  start_two();
  expect_doubted(studio);
}

TEST_F(KeptLog, DisksThatHaveLostAnEarlierDayDoNotVouch) {
  // One finds the day on its disk, and the other copies it.
  stop_in_order(studio, kRouters);
  const AsRun earlier =
      give_rows(studio, std::array{kRouters[0], kRouters[2]}, {cut_at(studio.world.now() - 2 * kDay)})
          .front();
  start_all();
  stop_in_order(studio, kRouters);
  start_two();
  expect_whole(studio, 4, annas);

  stop_in_order(studio, two);
  for (const std::string& router : two) {
    ASSERT_THAT(rows_of(studio, router), testing::Contains(earlier));
    log_of(studio, router).erase(earlier);
  }
  for (int starts = 0; starts < 2; ++starts) {
    start_two();
    expect_doubted(studio);
    stop_in_order(studio, two);
  }
  start_all();
  stop_in_order(studio, kRouters);
  start_two();
  expect_whole(studio, 4, annas);
}

TEST_F(KeptLog, DisksWhoseLogsHaveBeenPutBackDoNotVouchThoughTheLastCutStillWaits) {
  const auto copy = log_of(studio, "a/r1");
  cut(studio, 1);
  let_schedule_forget(studio);
  for (const std::string& router : kRouters) disk_of(studio, router).holds_up_log = true;
  cut(studio, 2);
  studio.world.run_for(15s);
  stop_in_order(studio, kRouters);
  for (const std::string& router : two) log_of(studio, router) = copy;
  start_two();
  expect_doubted(studio);
}

TEST_F(KeptLog, TwoNewDisksDoNotVouch) {
  stop_in_order(studio, kRouters);
  for (const std::string& router : two) disk_of(studio, router).contents = {};
  for (int starts = 0; starts < 2; ++starts) {
    start_two();
    expect_doubted(studio);
    stop_in_order(studio, two);
  }
}

TEST_F(KeptLog, OneLogThatCannotBeReadAfterAColdStartHoldsUpNothing) {
  for (const std::string& router : kRouters) kill(studio, router);
  disk_of(studio, "a/r3").holds_up_reads = true;
  start_all();
  cut(studio, 1);
  studio.world.run_for(10s);
  const ShowTime began = studio.world.now();
  expect_whole(studio, 4, annas);
  EXPECT_LT(studio.world.now() - began, 2s);
  for (const std::string& router : two) EXPECT_EQ(metric(studio, router, "as_run_copying"), 0) << router;
}

TEST_F(KeptLog, AProductionThatIsAddedWhileARouterIsDownHasNoCutsToMiss) {
  kill(studio, "a/r3");
  const Studio larger("", R"(, { name = "late", outputs = 1 })");
  for (const auto& [id, config] : studio.show->nodes) {
    if (Node* node = studio.cluster.machine(id).node()) node->reload(studio.as_version(larger.show));
  }
  studio.world.run_for(3s);
  expect_whole(studio, 3, annas);
}

TEST_F(KeptLog, ADeskThatHasNoShowTimeYetGoesByTheRouters) {
  kill(studio, "a/r3");
  Machine& desk = studio.cluster.machine(id_of("b/desk"));
  desk.kill();
  desk.start<Desk>(studio.as_version(studio.show));
  ASSERT_FALSE(desk.node()->timebase().locked);
  expect_whole(studio, 3, annas);
}

TEST(AsRunDoubts, ARouterThatWasDownDoesNotAnswerForTheOthers) {
  Studio studio;
  cut(studio, 1);
  kill(studio, "a/r3");
  cut(studio, 5);
  kill(studio, "a/r1");
  kill(studio, "a/r2");
  start(studio, "a/r3", studio.show);
  studio.world.run_for(5s);
  expect_doubted(studio);
}

TEST(AsRunDoubts, ARouterThatIsLeftAloneAnswersForTheTimeThatItFollowed) {
  Studio studio;
  cut(studio, 3);
  const ShowTime left = studio.world.now() - 100ms;
  kill(studio, "a/r1");
  kill(studio, "a/r2");
  expect_whole(studio, 3);
  studio.world.run_for(3s);
  expect_doubted(studio);
  expect_whole(studio, 3, {{.until = left - studio.show->productions.at(kHome).delay + 60ms}});
}

TEST(AsRunDoubts, ANewDiskDoesNotAnswerForTwoSlowOnes) {
  Studio studio;
  cut(studio, 5);
  let_schedule_forget(studio);
  kill(studio, "a/r1");
  disk_of(studio, "a/r1").contents = {};
  disk_of(studio, "a/r2").holds_up_reads = disk_of(studio, "a/r3").holds_up_reads = true;
  start(studio, "a/r1", studio.show);
  studio.world.run_for(5s);
  EXPECT_EQ(metric(studio, "a/r1", "as_run_copying"), 1);
  expect_doubted(studio);
  studio.world.after(3s, [&] { disk_of(studio, "a/r2").holds_up_reads = false; });
  expect_whole(studio, 5);
}

TEST(AsRunDoubts, OneRouterThatBreaksOffCostsASecond) {
  Studio studio;
  const std::size_t cuts = give_history(studio).size();
  studio.world.after(100ms, [&] { disk_of(studio, "a/r3").holds_up_reads = true; });
  const ShowTime began = studio.world.now();
  expect_whole(studio, cuts, {.search = {.operators = {"anna"}}, .most = 10'000});
  EXPECT_LT(studio.world.now() - began, 2s);
}

TEST(AsRunDoubts, ARouterThatLosesADayVouchesAgainOnceItHasCopiedIt) {
  Studio studio;
  const auto history = give_history(studio);
  studio.world.run_for(20s);
  disk_of(studio, "a/r2").holds_up_reads = disk_of(studio, "a/r3").holds_up_reads = true;
  expect_whole(studio, history.size(), {.search = {.operators = {"anna"}}, .most = 10'000});
  disk_of(studio, "a/r1").lose_day(day_of(studio.world.now() - 5 * kDay));
  EXPECT_THAT(fetch(studio, {}).failure, HasSubstr("home"));
  disk_of(studio, "a/r2").holds_up_reads = false;
  studio.world.run_for(10s);
  disk_of(studio, "a/r2").holds_up_reads = true;
  expect_whole(studio, history.size(), {.search = {.operators = {"anna"}}, .most = 10'000});
}

TEST(AsRunDoubts, ARouterThatWasPausedPastTheSchedulesHistoryMustCopyFirst) {
  Studio studio(R"({ at_s = 1, for_s = 12, do = "pause", node = "a/r1" })");
  studio.world.run_for(4s);
  cut(studio, 3);
  studio.world.run_for(6s);
  cut(studio, 1);
  disk_of(studio, "a/r2").holds_up_reads = disk_of(studio, "a/r3").holds_up_reads = true;
  studio.world.run_for(8s);
  expect_doubted(studio);
}

/// These routers cannot write their logs, and each has as many cuts waiting as it may. Returns those.
std::vector<AsRun> leave_no_room(Studio& studio, std::span<const std::string> routers = kRouters) {
  std::vector<AsRun> waiting;
  waiting.reserve(50'000);
  for (int row = 0; row < 50'000; ++row) waiting.push_back(cut_at(studio.world.now() - 1h + row * 20ms));
  const auto records = waiting_records(migration::number_old_rows(waiting));
  for (const std::string& router : routers) {
    kill(studio, router);
    disk_of(studio, router).holds_up_log = true;
    for (const auto& [name, record] : records) disk_of(studio, router).contents.records.put(name, record);
    start(studio, router, studio.show);
  }
  studio.world.run_for(5s);
  return waiting;
}

TEST(AsRunDoubts, AnAcknowledgedBookingIsLoggedThoughLaterCutsHaveTakenAllTheRoom) {
  Studio studio;
  const ShowTime began = studio.world.now();
  const FrameNumber due = studio.leaving_in(40s);
  ASSERT_EQ(studio.press(Take{to(3), due, due, true}).result, Result::kAck);
  leave_no_room(studio);
  cut(studio, 1);
  ASSERT_EQ(studio.shown(due), "v1/cam3");
  studio.world.run_for(5s);
  EXPECT_THAT(fetch(studio, {{.from = began, .operators = {"anna"}}}, true).cuts,
              ElementsAre(testing::Property(&AsRun::frame, due)));
}

TEST(AsRunDoubts, CutsThatAllThreeHadNoRoomForAreNotPassedOver) {
  Studio studio;
  const std::vector<AsRun> waiting = leave_no_room(studio);
  cut(studio, 1);
  expect_doubted(studio);
  expect_whole(studio, 1, {{.until = waiting[1].time}});
}

TEST(AsRunDoubts, CutsThatAllThreeHadNoRoomForAreMissedAfterAPowerCutToo) {
  Studio studio;
  leave_no_room(studio);
  const AsRunQuery since{{.from = studio.world.now() - 1s, .operators = {"anna"}}};
  cut(studio, 1);
  // Until the schedule has forgotten the first.
  studio.world.run_for(15s);
  cut(studio, 1);
  ASSERT_THAT(fetch(studio, since).failure, HasSubstr("home"));
  // A cold start replaces the stored ticks, from which it could still be logged.
  for (const std::string& router : kRouters) kill(studio, router);
  for (const std::string& router : kRouters) start(studio, router, studio.show);
  studio.world.run_for(15s);
  cut(studio, 1);
  restart(studio, kRouters, studio.show);
  studio.world.run_for(20s);
  const AsRunResult log = fetch(studio, since);
  const bool is_true = !log.failure.empty() || log.cuts.size() == 3;
  EXPECT_TRUE(is_true);

  // The doubt outlasts new disks, and is only of that time.
  for (const std::string& router : kRouters) replace_disk(studio, router, studio.show);
  EXPECT_THAT(fetch(studio, since).failure, HasSubstr("home"));
  expect_whole(studio, 0, {{.from = studio.world.now() - 5s, .operators = {"anna"}}});
}

TEST(AsRunDoubts, CutsThatOneRouterHadNoRoomForRaiseNoDoubtAfterAPowerCut) {
  Studio studio;
  leave_no_room(studio, std::span(kRouters).first(1));
  const AsRunQuery since{{.from = studio.world.now() - 1s, .operators = {"anna"}}};
  studio.world.run_for(10s);
  cut(studio, 2);
  studio.world.run_for(15s);
  restart(studio, kRouters, studio.show);
  studio.world.run_for(20s);
  expect_whole(studio, 2, since);
}

/// Six routers, of which the last three hold a production that is then removed.
class PastProduction : public testing::Test {
 protected:
  PastProduction() {
    studio.submit({.operator_name = "anna",
                   .sender = "anna",
                   .production = early.id,
                   .action = Take{{{id_of("early/out1"), {id_of("v1/cam2")}}}}});
    studio.world.run_for(3s);
  }
  void lose_the_catalogues_copies() {
    for (const Id router : without->catalogue)
      studio.cluster.disk(router).lose_day(day_of(studio.world.now()));
  }
  void kill_its_routers() {
    for (const Id router : early.routers) kill(studio, studio.show->name_of(router));
  }

  Studio studio{"", R"(, { name = "early", outputs = 1 })", 0.1, 0, "", "", 6};
  const Production& early = studio.show->productions.at(id_of("early"));
  const std::string text = studio.staging.show_text(studio.staging.opening());
  const ShowPtr without = parse_show(text.substr(0, text.rfind("[[production]]")));
};

TEST_F(PastProduction, IsMissedWhileItsRoutersAreOffEvenByRoutersOnNewDisks) {
  reload(studio, without);
  expect_whole(studio, 1);
  kill_its_routers();
  lose_the_catalogues_copies();
  for (const Id router : without->productions.at(kHome).routers) {
    const std::string name = without->name_of(router);
    kill(studio, name);
    disk_of(studio, name).contents = {};
    start(studio, name, without);
    studio.world.run_for(10s);
    EXPECT_EQ(metric(studio, name, "schedule_votes"), 1);
    EXPECT_EQ(metric(studio, name, "as_run_copying"), 1) << "it has the catalogue, and lacks that log";
  }
  expect_doubted(studio, "early");
  expect_whole(studio, 0, {{.productions = {"home"}}});
}

TEST_F(PastProduction, IsMissedWhereAllItsRoutersHaveLostRows) {
  const ShowTime lost = fetch(studio, {}).cuts.at(0).time;
  reload(studio, without);
  kill_its_routers();
  lose_the_catalogues_copies();
  for (const Id router : early.routers) {
    studio.cluster.disk(router).contents.log = {};
    start(studio, without->name_of(router), without);
  }
  studio.world.run_for(10s);
  expect_doubted(studio, "early");
  expect_whole(studio, 0, {{.from = lost + 1ms, .productions = {"early"}}});
}

TEST_F(PastProduction, IsNotVouchedForByTheFirstRouterToDropIt) {
  studio.world.run_for(5s);
  studio.cluster.machine(early.routers[0]).node()->reload(studio.as_version(without));
  studio.desk("b").reload(studio.as_version(without));
  studio.world.run_for(8s);
  ASSERT_EQ(studio
                .submit({.operator_name = "anna",
                         .sender = "anna",
                         .production = early.id,
                         .action = Take{{{id_of("early/out1"), {id_of("v1/cam3")}}}}})
                .result,
            Result::kAck);
  for (const Id router : std::span(early.routers).last(2)) studio.cluster.disk(router).holds_up_reads = true;
  studio.world.run_for(2s);  // An answer may be that far behind.
  expect_doubted(studio, "early");
  for (const Id router : early.routers) studio.cluster.disk(router).holds_up_reads = false;
  reload(studio, without);
  studio.world.run_for(10s);
  for (const Id router : std::span(early.routers).last(2)) kill(studio, without->name_of(router));
  expect_whole(studio, 2);
}

TEST_F(PastProduction, IsCopiedToNewDisksOfRoutersThatNoLongerHoldAny) {
  reload(studio, without);
  for (const Id router : early.routers) {
    const std::string name = without->name_of(router);
    kill(studio, name);
    disk_of(studio, name).contents = {};
    start(studio, name, without);
    studio.world.run_for(1ms);
    studio.world.run_until([&] { return metric(studio, name, "as_run_copying") == 0; }, 1min);
    EXPECT_THAT(rows_of(studio, name), SizeIs(1)) << name;
  }
}

TEST_F(PastProduction, ThatNoRouterHasARecordOfIsFoundInTheLog) {
  for (const Id router : studio.show->sites.at(id_of("a")).routers) {
    kill(studio, studio.show->name_of(router));
    studio.cluster.disk(router).contents.records = {};
  }
  for (const Id router : studio.show->sites.at(id_of("a")).routers)
    start(studio, studio.show->name_of(router), without);
  studio.world.run_for(10s);
  kill_its_routers();
  expect_doubted(studio, "early");
}

TEST(AsRunDoubts, TheLogOfAProductionThatHasMovedIsMissedUntilItsNewRoutersHaveCopiedIt) {
  Studio studio("", "", 0.1, 0, "", "", 6);
  AsRun row = cut_at(studio.world.now() - kDay);
  std::ranges::copy_if(
      studio.show->sites.at(id_of("a")).routers, row.production.routers.begin(),
      [&](Id router) { return std::ranges::count(studio.show->productions.at(kHome).routers, router) == 0; });
  const auto each_old_router = [&](const auto& act) {
    for (const Id router : row.production.routers) act(studio.show->name_of(router));
  };
  each_old_router([&](const std::string& router) {
    kill(studio, router);
    give_rows(studio, {&router, 1}, {row});
    start(studio, router, studio.show);
  });
  // Long enough to learn of their own logs, but not to be copied from.
  studio.world.run_for(1ms);
  each_old_router([&](const std::string& router) { disk_of(studio, router).holds_up_reads = true; });
  studio.world.run_for(10s);
  expect_doubted(studio);
  each_old_router([&](const std::string& router) { disk_of(studio, router).holds_up_reads = false; });
  studio.world.run_for(20s);
  each_old_router([&](const std::string& router) { kill(studio, router); });
  expect_whole(studio, 1, {{.operators = {"anna"}}});
}

TEST_F(PastProduction, ThatIsAddedAgainIsNotMissedWhileTheOtherRoutersAreOff) {
  for (const Id router : studio.show->productions.at(kHome).routers)
    kill(studio, studio.show->name_of(router));
  for (const ShowPtr& show : {without, studio.show}) {
    for (const Id router : early.routers)
      studio.cluster.machine(router).node()->reload(studio.as_version(show));
    studio.world.run_for(5s);
  }
  const AsRunResult log = fetch(studio, {{.productions = {"early"}}}, true);
  EXPECT_THAT(log.missing, IsEmpty());
  EXPECT_EQ(log.cuts.at(0).operator_name, "anna");
}

TEST_F(PastProduction, IsNotMissedInASearchForAnotherProductionsOutput) {
  kill_its_routers();
  expect_doubted(studio, "early");
  expect_whole(studio, 0, {{.outputs = {{id_of("home/out1"), "home/out1"}}}});
  EXPECT_THAT(fetch(studio, {{.outputs = {{id_of("early/out1"), "early/out1"}}}}, true).missing,
              ElementsAre("early"));
}

/// That production moves to the first three routers, which copy its log.
class MovedProduction : public PastProduction {
 protected:
  MovedProduction() { restart_on(moved); }
  void restart_on(const ShowPtr& show, bool with_old_routers = true) {
    const auto& routers = studio.show->sites.at(id_of("a")).routers;
    for (const Id router : routers) kill(studio, studio.show->name_of(router));
    for (const Id router : routers) {
      // It begins afresh on the file's routers, as if by an order.
      studio.cluster.disk(router).contents.records.put("show/seats", std::nullopt);
      studio.cluster.disk(router).contents.schedules.erase(early.id);
      if (with_old_routers || std::ranges::count(early.routers, router) == 0)
        start(studio, studio.show->name_of(router), show);
    }
    for (const auto& [id, node] : show->nodes) {
      if (node.role != Role::kDesk) continue;
      studio.cluster.machine(id).kill();
      forget_schedules(studio.cluster.disk(id));
      studio.cluster.machine(id).start<Desk>(studio.as_version(show));
    }
    studio.world.run_for(20s);
  }
  ShowPtr parse_moved() const {
    std::string routers;
    for (const Id router : studio.show->productions.at(kHome).routers)
      routers += '"' + studio.show->name_of(router) + "\", ";
    const std::size_t table = text.find('\n', text.rfind("[[production]]"));
    return parse_show(std::string(text).insert(table, "\nrouters = [" + routers + "]"));
  }
  std::vector<std::string> missing() { return fetch(studio, {{.productions = {"early"}}}, true).missing; }

  const ShowPtr moved = parse_moved();
};

TEST_F(MovedProduction, ThatEndsIsNotMissedWhileItsLastRoutersAnswer) {
  restart_on(without, false);
  EXPECT_THAT(missing(), IsEmpty());
  // Each of them has all of it.
  for (const Id router : moved->productions.at(early.id).routers) {
    EXPECT_THAT(fetch(studio, {{.productions = {"early"}, .operators = {"anna"}}}).cuts, SizeIs(1));
    kill(studio, studio.show->name_of(router));
  }
  for (const Id router : early.routers) start(studio, without->name_of(router), without);
  studio.world.run_for(5s);
  EXPECT_THAT(missing(), ElementsAre("early")) << "its first routers lack what its last ones logged";
}

TEST_F(MovedProduction, ThatWentBackOnTheSameDayIsMissedUntilItIsCopiedAgain) {
  restart_on(studio.show);
  restart_on(moved, false);
  EXPECT_THAT(missing(), ElementsAre("early"));
  restart_on(moved);
  kill_its_routers();
  EXPECT_THAT(missing(), IsEmpty());

  std::vector<std::string> routers;
  for (const Id router : moved->productions.at(early.id).routers) routers.push_back(moved->name_of(router));
  restart(studio, routers, moved);
  for (const std::string hub : {"a", "b"}) restart_desk(studio, hub, moved, false);
  studio.world.run_for(20s);
  EXPECT_THAT(missing(), IsEmpty()) << "the copy lasts";
}

TEST_F(MovedProduction, ThatWentBackWhileItsNewRoutersWereOffIsNotMissed) {
  const auto start_only = [&](const ShowPtr& show) {
    for (const Id router : show->sites.at(id_of("a")).routers) kill(studio, show->name_of(router));
    for (const Id router : show->productions.at(early.id).routers) {
      studio.cluster.disk(router).contents.records.put("show/seats", std::nullopt);
      studio.cluster.disk(router).contents.schedules.erase(early.id);
      start(studio, show->name_of(router), show);
    }
    for (const std::string hub : {"a", "b"}) restart_desk(studio, hub, show, true);
    studio.world.run_for(20s);
  };
  const AsRunQuery bens{{.productions = {"early"}, .operators = {"ben"}}};
  start_only(studio.show);
  studio.submit({.operator_name = "ben",
                 .sender = "ben",
                 .production = early.id,
                 .action = Take{{{id_of("early/out1"), {id_of("v1/cam3")}}}}});
  studio.world.run_for(3s);
  ASSERT_THAT(fetch(studio, bens, true).cuts, SizeIs(1));
  start_only(moved);
  const AsRunResult log = fetch(studio, bens);
  EXPECT_TRUE(!log.failure.empty() || log.cuts.size() == 1);
}

/// The production moves to a/r4 to a/r6, which have never run before.
class MoveToNewMachines : public testing::Test {
 protected:
  MoveToNewMachines() {
    studio.press(Take{to(3)});
    studio.world.run_for(7s);
    for (const Id router : studio.show->sites.at(id_of("a")).routers)
      kill(studio, studio.show->name_of(router));
    for (const std::string& router : new_routers) disk_of(studio, router).contents = {};
  }
  ShowPtr moved(bool lists_old_routers) const {
    Show show = *parse_show(std::string(text).insert(text.find('\n', text.rfind("[[production]]")),
                                                     R"(
        routers = ["a/r4", "a/r5", "a/r6"])"));
    for (const std::string& router : kRouters) {
      if (lists_old_routers) break;
      show.nodes.erase(id_of(router));
      std::erase(show.node_order, id_of(router));
      std::erase(show.sites.at(id_of("a")).routers, id_of(router));
    }
    return std::make_shared<const Show>(std::move(show));
  }
  void start_on(const ShowPtr& show, bool desks_keep_their_stores = true) {
    for (const std::string& router : new_routers) start(studio, router, show);
    start_desks(show, desks_keep_their_stores);
  }
  void start_desks(const ShowPtr& show, bool desks_keep_their_stores = true) {
    for (const std::string hub : {"a", "b"}) restart_desk(studio, hub, show, desks_keep_their_stores);
    studio.world.run_for(20s);
  }

  Studio studio{"", "", 0.1, 0, "", "", 6};
  const std::string text = studio.staging.show_text(studio.staging.opening());
  const std::array<std::string, 3> new_routers{"a/r4", "a/r5", "a/r6"};
  const AsRunQuery annas{{.operators = {"anna"}}};
};

TEST_F(MoveToNewMachines, TheLogIsMissedUntilTheOldRoutersAreBack) {
  start_on(moved(true));
  expect_doubted(studio);
  EXPECT_EQ(metric(studio, "a/r4", "as_run_copying"), 1);
  for (const std::string& router : kRouters) start(studio, router, moved(true));
  studio.world.run_for(70s);
  for (const std::string& router : new_routers) EXPECT_EQ(metric(studio, router, "as_run_copying"), 0);
  for (const Id router : studio.show->sites.at(id_of("a")).routers)
    kill(studio, studio.show->name_of(router));
  start_on(moved(false));
  expect_whole(studio, 1, annas);
}

TEST_F(MoveToNewMachines, TheLastRowNamesTheAirOnceTheOldLogHasBeenCopied) {
  start_on(moved(true));
  for (const std::string& router : kRouters) start(studio, router, moved(true));
  studio.world.run_for(70s);
  const std::vector<AsRun> log = fetch(studio, {}).cuts;
  ASSERT_THAT(log, SizeIs(2));
  EXPECT_THAT(log.back().sources, ElementsAre(name_of_the_day("v1/cam1")));
}

TEST_F(MoveToNewMachines, TheLogIsMissedIfTheOldRoutersHaveLeftTheShowFile) {
  start_on(moved(false));
  expect_doubted(studio);
  EXPECT_EQ(metric(studio, "a/r4", "as_run_copying"), 0) << "there is nobody to wait for";
  expect_whole(studio, 0, {{.from = day_of(studio.world.now()) + kDay}});
}

TEST_F(MoveToNewMachines, TheLogIsMissedThoughTheDesksAreNewToo) {
  start_on(moved(true), false);
  ASSERT_THAT(fetch(studio, annas, true).cuts, IsEmpty());
  expect_doubted(studio);
  restart(studio, new_routers, moved(true));
  for (const std::string& router : new_routers) {
    kill(studio, router);
    disk_of(studio, router).contents = {};
    start(studio, router, moved(true));
    studio.world.run_for(10s);
    EXPECT_EQ(metric(studio, router, "as_run_copying"), 1);
  }
  expect_doubted(studio);

  for (const std::string& router : kRouters) start(studio, router, moved(true));
  studio.world.run_for(70s);
  for (const std::string& router : kRouters) kill(studio, router);
  expect_whole(studio, 1, annas);
}

TEST_F(MoveToNewMachines, AGapIsHandedOnWithTheLog) {
  start_on(moved(true));
  for (const std::string& router : kRouters) {
    log_of(studio, router) = {};
    start(studio, router, moved(true));
  }
  studio.world.run_for(70s);
  expect_doubted(studio);
  for (const Id router : studio.show->sites.at(id_of("a")).routers)
    kill(studio, studio.show->name_of(router));
  start_on(moved(false), false);
  expect_doubted(studio);
}

TEST_F(MoveToNewMachines, NothingIsMissedIfTheStoresMoveWithIt) {
  for (std::size_t place = 0; place < kRouters.size(); ++place)
    disk_of(studio, new_routers.at(place)).contents = disk_of(studio, kRouters.at(place)).contents;
  start_on(moved(false));
  expect_whole(studio, 1, annas);
}

TEST_F(MoveToNewMachines, StoresUnderNewNamesDoNotStandForALogThatTheyNeverHad) {
  start_on(moved(false));
  for (const std::string& router : new_routers) kill(studio, router);
  std::swap(disk_of(studio, "a/r4").contents, disk_of(studio, "a/r5").contents);
  start_on(moved(false));
  expect_doubted(studio);
}

TEST_F(MoveToNewMachines, TheDoubtEndsIfTheDesksStoresAreEmptied) {
  start_on(moved(false));
  expect_doubted(studio);
  start_desks(moved(false), false);
  expect_whole(studio, 0, annas);
}

TEST(AsRunDoubts, ADeskFromATrialSaysSoAndPutsNoOtherDesksLogInDoubt) {
  Studio studio;
  studio.press(Take{to(3)});
  kill(studio, "a/desk");
  start_in_another_show(studio, "a/desk");
  studio.world.run_for(20s);
  const Machine& desk = studio.cluster.machine(id_of("a/desk"));
  EXPECT_GT(std::ranges::count(desk.node()->status(desk.now()).alarms, "other_show", &Alarm::kind), 0);
  EXPECT_THAT(fetch(studio, {}, true).missing, IsEmpty());
}

TEST(AsRunDoubts, SpareRoutersThatAreOffRaiseNoDoubt) {
  Studio spare("", "", 0.1, 0, "", "", 6);
  for (const Id router : spare.show->sites.at(id_of("a")).routers) {
    if (std::ranges::count(spare.show->productions.at(kHome).routers, router) == 0)
      kill(spare, spare.show->name_of(router));
  }
  EXPECT_THAT(fetch(spare, {}, true).missing, IsEmpty());
  for (const Id router : spare.show->productions.at(kHome).routers) {
    replace_disk(spare, spare.show->name_of(router), spare.show);
    EXPECT_THAT(fetch(spare, {}, true).missing, IsEmpty());
  }
}

}  // namespace
}  // namespace framelock::sim
