// Disks that are put back to snapshots, routers that have lost their seats, and hubs that are cut apart.
#include <gtest/gtest-spi.h>

#include "node/seatings.h"
#include "router/router.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

const Names kInB{"b/r1", "b/r2", "b/r3"};
const Names kHubA{"a/r1", "a/r2", "a/r3", "a/r4", "a/receiver", "a/desk"};
const Names kHubB{"b/r1", "b/r2", "b/r3", "b/desk"};
/// Far longer than any lease.
constexpr Duration kLongBreak = 10s;
const Names kDesks{"a/desk", "b/desk"};

/// "home" is on a/r1 to a/r3, and on camera 4.
class OldDisks : public testing::Test {
 protected:
  OldDisks() {
    studio.press(Take{to(4)});
    studio.world.run_for(2s);
  }

  std::string on(const Names& routers, const Names& catalogue) const {
    const auto line = [](const Names& names) {
      return fmt::format("routers = [\"{}\"]\n", fmt::join(names, "\", \""));
    };
    return std::string(opening).insert(opening.find("output = ["), line(routers)) + "\n[catalogue]\n" +
           line(catalogue);
  }
  void apply(const std::string& text, Insistence insistence = Insistence::kAsk) {
    ASSERT_EQ(apply_text(studio, text, insistence, "b/desk").result, ApplyResult::kApplied);
  }
  Names seats(Id schedule = kHome, const std::string& node = "b/desk") const {
    Names names;
    for (const Id router : machine_of(studio, node).node()->seatings().of(schedule).routers)
      names.push_back(studio.show->name_of(router));
    std::ranges::sort(names);
    return names;
  }
  void move_to_hub_b(const Names& catalogue = kInB) {
    apply(on(kInB, catalogue));
    studio.world.run_until([&] { return seats() == kInB && seats(kReservedId) == catalogue; }, 30s);
    studio.world.run_for(3s);
  }
  void order() {
    studio.world.run_for(5s);
    studio.desk("b").post([this](MonoTime now) { studio.desk("b").order_start(now, kHome); });
    studio.world.run_for(7s);
  }
  void snapshot(const Names& nodes) {
    for (const std::string& node : nodes) snapshots[node] = studio.cluster.disk(id_of(node)).contents;
  }
  void put_back(const Names& nodes) {
    for (const std::string& node : nodes) studio.cluster.disk(id_of(node)).contents = snapshots.at(node);
  }
  Names all_but(const Names& nodes) const {
    Names rest;
    for (const auto& [id, node] : studio.show->nodes) {
      if (std::ranges::count(nodes, node.name) == 0) rest.push_back(node.name);
    }
    return rest;
  }
  void cut_apart(const Names& one, const Names& other) {
    studio.world.tap = [=, this](const Machine& sender, const Address& /*from*/, const Batch& batch) {
      const auto goes = [&](const Names& from, const Names& towards) {
        return std::ranges::count(from, sender.config().name) > 0 &&
               std::ranges::any_of(towards, [&](const std::string& node) {
                 return std::ranges::count(studio.show->nodes.at(id_of(node)).paths, batch.peer,
                                           &Endpoint::address) > 0;
               });
      };
      return !goes(one, other) && !goes(other, one);
    };
  }
  Answer press_in_b(Action action) {
    return studio.submit(
        {.operator_name = "anna", .sender = "anna", .production = kHome, .action = std::move(action)}, "b");
  }
  /// Hub a is left with those nodes, and the production is forced onto hub b.
  void force_off_hub_a(const Names& with = {}) {
    Names side = kHubA;
    side.insert(side.end(), with.begin(), with.end());
    cut_apart(side, all_but(side));
    studio.world.run_for(5s);
    apply(on(kInB, kInB), Insistence::kOrderCatalogue);
    order();
  }
  Press numbered(Action action) const {
    return {.operator_name = "anna",
            .sender = "panel",
            .sequence = 1,
            .pressed_frame = studio.show->rate.frame_at(studio.world.now()),
            .production = kHome,
            .action = std::move(action)};
  }
  /// Returns at once. The answer is set when it comes.
  std::shared_ptr<Answer> begin_press(const Press& press) {
    const auto answer = std::make_shared<Answer>();
    studio.desk().post([=, this](MonoTime now) {
      studio.desk().submit(now, press, [=](const Answer& given) { *answer = given; });
    });
    return answer;
  }
  void work_in_b() {
    ASSERT_EQ(press_in_b(Take{to(2)}).result, Result::kAck);
    ASSERT_EQ(press_in_b(Lock{kOutput}).result, Result::kAck);
    studio.world.run_for(1s);
  }
  void expect_on_air(const std::string& camera, const std::string& locked_by) {
    EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), camera);
    const Watched watched = studio.view("b");
    ASSERT_TRUE(watched.live);
    EXPECT_EQ(watched.view->outputs.at(kOutput).locked_by, locked_by);
  }
  void expect_work_kept() { expect_on_air("v1/cam2", "anna"); }
  void expect_wait(const std::string& why) {
    studio.world.run_for(10s);
    EXPECT_FALSE(studio.view().live);
    EXPECT_THAT(alarms(studio, "a/r2", "start_needs_order"), HasSubstr(why));
  }
  std::string forks(const Names& routers) const {
    std::string texts;
    for (const std::string& router : routers) texts += alarms(studio, router, "schedule_forked");
    return texts;
  }
  /// Only a/r3 is left with the work. All three routers are off.
  void roll_back_one() {
    stop(studio, {"a/r2"});
    snapshot({"a/r1"});
    work_in_b();
    stop(studio, {"a/r1", "a/r3"});
    put_back({"a/r1"});
  }
  void roll_back_all() {
    snapshot(kRouters);
    work_in_b();
    stop(studio, kRouters);
    put_back(kRouters);
  }
  /// Those of hub a's nodes go back to before a move, and run by themselves for that long.
  void wake_the_hub_that_was_left(const Names& nodes, Duration alone) {
    snapshot(nodes);
    move_to_hub_b();
    work_in_b();
    stop(studio, nodes);
    put_back(nodes);
    cut_apart(nodes, all_but(nodes));
    start(studio, nodes);
    studio.world.run_for(alone);
    ASSERT_THAT(alarms(studio, "a/r1", "schedule_not_joined"), IsEmpty());
  }

  Studio studio{drill::parse_drill(R"(
      video = { mbps = 0.1, sound_channels = 0 }
      venue = [{ name = "v1", cameras = 4 }]
      hub = [{ name = "a", routers = 4 }, { name = "b", routers = 3 }]
      network = { delay_ms = 40, loss = 0 }
      production = [{ name = "home", outputs = 1, survive = "router", delay_ms = 300 }])")};
  std::string opening = text_at(studio);
  std::map<std::string, Disk::Contents> snapshots;
};

TEST_F(OldDisks, OfTwoRoutersWaitForTheThirdThoughTheDesksLostPowerToo) {
  roll_back_one();
  restart(studio, kDesks);
  start(studio, {"a/r1", "a/r2"});
  expect_wait("A desk has answered commands");
  start(studio, {"a/r3"});
  studio.world.run_for(4s);
  expect_work_kept();
}

TEST_F(OldDisks, OfTwoRoutersWaitThoughThePowerFailedAsTheAnswerCame) {
  Disk& desks_disk = studio.cluster.disk(id_of("a/desk"));
  desks_disk.full = 1;
  studio.world.after(1s, [&] { desks_disk.full = 0; });
  stop(studio, {"a/r2"});
  snapshot({"a/r1"});
  ASSERT_EQ(studio.press(Take{to(2)}).result, Result::kAck);
  stop(studio, {"a/r1", "a/r3", "a/desk"});
  put_back({"a/r1"});
  start(studio, {"a/r1", "a/r2", "a/desk"});
  expect_wait("A desk has answered commands");
  start(studio, {"a/r3"});
  studio.world.run_for(4s);
  expect_on_air("v1/cam2", "");
}

TEST_F(OldDisks, ADeskWithAHungDiskAnswersAtOnceWhatIsOnThreeDisksAndNothingElse) {
  studio.cluster.disk(id_of("a/desk")).holds_up_schedules = true;
  for (const int camera : {1, 2, 3}) {
    const ShowTime pressed = studio.world.now();
    EXPECT_EQ(studio.press(Preview{to(camera)}).result, Result::kAck);
    EXPECT_LT(studio.world.now() - pressed, 100ms);
  }
  stop(studio, {"a/r2"});
  const Answer take = studio.press(Take{to(2)});
  EXPECT_EQ(take.result, Result::kUnknown);
  EXPECT_EQ(take.reason, Reason::kUnnoted);
  expect_on_air("v1/cam2", "");
}

TEST_F(OldDisks, OfTwoRoutersDoNotTakeTheWordOfADeskWhoseDiskIsNew) {
  roll_back_one();
  stop(studio, {"b/desk"});
  studio.cluster.disk(id_of("b/desk")).contents = {};
  start(studio, {"a/r1", "a/r2", "b/desk"});
  expect_wait("b/desk has no note");
  start(studio, {"a/r3"});
  studio.world.run_for(4s);
  expect_work_kept();
}

TEST_F(OldDisks, ADeskWhoseDiskIsNewIsAWitnessOnceItHasSeenTheScheduleRun) {
  stop(studio, {"b/desk"});
  studio.cluster.disk(id_of("b/desk")).contents = {};
  start(studio, {"b/desk"});
  studio.world.run_for(3s);
  stop(studio, {"a/r3"});
  restart(studio, {"a/r1", "a/r2", "a/desk", "b/desk"});
  studio.world.run_for(3s);
  expect_on_air("v1/cam4", "");
}

TEST_F(OldDisks, OfTwoRoutersWaitForASilentDeskOrAnOrder) {
  roll_back_one();
  stop(studio, {"b/desk"});
  start(studio, {"a/r1", "a/r2"});
  expect_wait("without b/desk");
  studio.desk().post([this](MonoTime now) { studio.desk().order_start(now, kHome); });
  studio.world.run_for(7s);
  EXPECT_TRUE(studio.view().live);
}

/// The show has no b/desk, and only the production's routers run.
class DisksFromBeforeADesk : public OldDisks {
 protected:
  DisksFromBeforeADesk() {
    std::string text = on(kRouters, kRouters);
    const std::size_t desk = text.rfind("[[hub.desk]]");
    text.erase(desk, text.find("[[production]]") - desk);
    EXPECT_EQ(apply_text(studio, text).result, ApplyResult::kApplied);
    studio.world.run_for(20s);
    stop(studio, {"a/r4", "b/r1", "b/r2", "b/r3"});
  }

  void add_desk_and_work() {
    ASSERT_EQ(apply_text(studio, on(kRouters, kRouters), Insistence::kAsk, "a/r2").result,
              ApplyResult::kApplied);
    studio.cluster.disk(id_of("b/desk"))
        .contents.records.put(std::string(kVersionRecord),
                              encode(*machine_of(studio, "a/r2").node()->version()));
    start(studio, {"b/desk"});
    studio.world.run_for(3s);
    work_in_b();
  }
  /// Only a/r2 is left with the work, and it stays off.
  void start_on_two() {
    stop(studio, {"a/r3"});
    snapshot({"a/r1"});
    add_desk_and_work();
    stop(studio, {"a/r1", "a/r2"});
    put_back({"a/r1"});
    start(studio, {"a/r1", "a/r3"});
  }
  void expect_wait_for_the_third() {
    studio.world.run_for(15s);
    EXPECT_FALSE(studio.view().live);
    EXPECT_THAT(alarms(studio, "a/r1", "start_needs_order"), HasSubstr("order a start"));
    start(studio, {"a/r2"});
    studio.world.run_for(15s);
    expect_work_kept();
  }
  void read_slowly(Duration takes) {
    for (const std::string& router : kRouters) studio.cluster.slow_readers[id_of(router)] = takes;
  }
};

TEST_F(DisksFromBeforeADesk, WaitForTheVersionThatAnotherDeskHas) {
  start_on_two();
  read_slowly(8s);
  expect_wait_for_the_third();
}

TEST_F(DisksFromBeforeADesk, WaitForAVersionThatOnlyTheVenueAndTheReceiverHave) {
  stop(studio, {"a/desk"});
  start_on_two();
  start(studio, {"a/desk"});
  expect_wait_for_the_third();
}

TEST_F(DisksFromBeforeADesk, OfAllThreeRoutersAskItOnceTheyHaveTheVersion) {
  snapshot(kRouters);
  add_desk_and_work();
  stop(studio, kRouters);
  put_back(kRouters);
  read_slowly(1300ms);
  start(studio, kRouters);
  expect_wait("A desk has answered commands");
}

TEST_F(OldDisks, OfAllThreeNeedOneOrder) {
  roll_back_all();
  start(studio, kRouters);
  expect_wait("A desk has answered commands");
  order();
  expect_on_air("v1/cam4", "");
  EXPECT_THAT(forks(kRouters), IsEmpty());
  restart(studio);
  expect_on_air("v1/cam4", "");
}

TEST_F(OldDisks, OfAllThreeLeaveTheLogInDoubtThoughTheyKnowNothingOfTheRunThatTheyMissed) {
  // The spares would have heard of that run.
  const Names all{"a/r1", "a/r2", "a/r3", "a/r4", "b/r1", "b/r2", "b/r3"};
  const auto stop_all = [&] {
    for (const std::string& router : all) {
      dynamic_cast<Router&>(*machine_of(studio, router).node()).close();
      machine_of(studio, router).pause();
    }
    studio.world.run_for(200ms);
    stop(studio, all);
  };
  stop_all();
  snapshot(all);
  start(studio, all);
  studio.world.run_for(5s);
  ASSERT_EQ(studio.shown(press_in_b(Take{to(2)}).frame), "v1/cam2");
  stop_all();
  put_back(all);
  start(studio, all);
  expect_wait("A desk has answered commands");
  apply(on(kRouters, kRouters), Insistence::kOrderCatalogue);
  order();
  const Answer take = press_in_b(Take{to(3)});
  ASSERT_EQ(studio.shown(take.frame), "v1/cam3");
  studio.world.run_for(70s);
  EXPECT_FALSE(studio.as_run(0, 1000));
  EXPECT_THAT(studio.as_run(take.frame, 1000), testing::Optional(testing::SizeIs(1)));
}

TEST_F(OldDisks, OfAllThreeAreFoundOutByADeskThatComesLate) {
  roll_back_all();
  stop(studio, {"b/desk"});
  start(studio, kRouters);
  studio.world.run_for(4s);
  ASSERT_TRUE(studio.view().live);
  start(studio, {"b/desk"});
  studio.world.run_for(5s);
  EXPECT_THAT(forks(kRouters), HasSubstr("b/desk"));
  restart(studio);
  expect_on_air("v1/cam4", "");
}

TEST_F(OldDisks, OfRoutersThatWereLeftCostTheShowNothing) {
  wake_the_hub_that_was_left(kRouters, 15s);
  const FrameNumber first = studio.leaving_in(0s);
  studio.world.tap = nullptr;
  studio.world.run_for(15s);
  expect_work_kept();
  EXPECT_EQ(repeats_from(studio, first), 0);
  EXPECT_EQ(seats(kReservedId), kInB);
}

TEST_F(OldDisks, OfAWholeHubYieldThoughItHasAnsweredCommandsAndSeatedASpare) {
  Names with_venue = kHubA;
  with_venue.emplace_back("v1");
  wake_the_hub_that_was_left(with_venue, 15s);
  ASSERT_EQ(studio.press(Lock{kOutput}, "ben").result, Result::kAck);
  stop(studio, {"a/r3"});
  studio.world.run_for(40s);
  ASSERT_EQ(seats(kHome, "a/desk"), (Names{"a/r1", "a/r2", "a/r4"}));
  studio.world.tap = nullptr;
  studio.world.run_for(15s);
  expect_work_kept();
  EXPECT_EQ(seats(), kInB);
  EXPECT_EQ(seats(kReservedId), kInB);
  EXPECT_THAT(forks(kInB), HasSubstr("a/desk"));

  start(studio, {"a/r3"});
  apply(on(kRouters, kRouters));
  studio.world.run_for(30s);
  EXPECT_EQ(seats(), kRouters);
  expect_work_kept();
}

TEST_F(OldDisks, OfAWholeHubThatHasSeatedASpareYieldThoughTheFileWantsItBack) {
  wake_the_hub_that_was_left(kHubA, 15s);
  stop(studio, {"a/r3"});
  apply(on(kRouters, kRouters));
  studio.world.run_for(40s);
  // Hub b hears of the other seats a moment before it can meet their routers.
  cut_apart({"a/r1", "a/r2", "a/r4"}, kInB);
  const Seating stale = machine_of(studio, "a/r1").node()->seatings().of(kHome);
  machine_of(studio, "b/r1").node()->seatings().learn(kHome, stale);
  studio.world.run_for(1s);
  studio.world.tap = nullptr;
  studio.world.run_for(20s);
  expect_work_kept();
}

TEST_F(OldDisks, OfAWholeHubThatHasSeatedASpareYieldThoughThePowerFailsAsTheHubsMeet) {
  wake_the_hub_that_was_left(kHubA, 15s);
  stop(studio, {"a/r3"});
  studio.world.run_for(40s);
  studio.world.tap = nullptr;
  restart(studio, all_but({"a/r3"}));
  studio.world.run_for(20s);
  expect_work_kept();
}

TEST_F(OldDisks, OfRoutersThatWereLeftBringNothingBackAfterAForcedMoveBack) {
  const FrameNumber booking = book(studio, to(3));
  studio.press(Lock{kOutput});
  move_to_hub_b(kRouters);
  ASSERT_EQ(studio.press(CancelAt{booking}).result, Result::kAck);
  stop(studio, kInB);
  apply(on(kRouters, kRouters));
  order();
  expect_on_air("v1/cam1", "");
  EXPECT_FALSE(studio.view().view->outputs.at(kOutput).cuts.contains(booking));
}

TEST_F(OldDisks, OfRoutersThatWereLeftBringNothingBackThoughNoDeskRecallsWhatFollowed) {
  studio.press(Lock{kOutput});
  move_to_hub_b(kRouters);
  ASSERT_EQ(press_in_b(Lock{kOutput, false}).result, Result::kAck);
  stop(studio, kHubB);
  studio.cluster.disk(id_of("b/desk")).contents.records.put("show/answered", std::nullopt);
  restart(studio, {"b/desk"});
  apply(on(kRouters, kRouters));
  order();
  expect_on_air("v1/cam1", "");
}

TEST_F(OldDisks, AreNotFearedByARouterThatOutlastedTheThirdIfNoDeskCouldGiveAnOrder) {
  stop(studio, {"a/r3", "a/desk", "b/desk"});
  studio.world.run_for(2s);
  restart(studio, {"a/r1"});
  studio.world.run_for(6s);
  EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam4");
}

TEST_F(OldDisks, AreNotFearedByTwoRoutersThatProveTheirsThoughADeskIsLost) {
  stop(studio, {"a/r3", "b/desk"});
  ASSERT_EQ(studio.press(Take{to(2)}).result, Result::kAck);
  for (const std::string router : {"a/r1", "a/r2"}) {
    studio.world.run_for(2s);
    studio.cluster.disk(id_of(router)).has_boot_note = true;
    restart(studio, {router});
    studio.world.run_for(3s);
    EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam2");
  }
  studio.cluster.disk(id_of("a/r1")).has_boot_note = false;
  restart(studio, {"a/r1"});
  expect_wait("without b/desk");
}

TEST_F(OldDisks, OfAMachineThatIsPutBackWithItsMemoryStartNothingWithoutTheDesk) {
  roll_back_one();
  stop(studio, {"b/desk"});
  for (const std::string& router : kRouters) studio.cluster.disk(id_of(router)).has_boot_note = true;
  restart(studio, {"a/r1", "a/r2"});
  expect_wait("without b/desk");
  restart(studio, {"a/r3", "b/desk"});
  studio.world.run_for(8s);
  expect_work_kept();
}

/// The snapshot of a/r1 could be of any moment before it was cut off from a/r3, and goes on from there.
TEST_F(OldDisks, AreFearedByARouterThatRanOnWithoutItsPartner) {
  stop(studio, {"a/r2"});
  studio.world.run_for(1s);
  stop(studio, {"a/r3", "b/desk"});
  studio.cluster.disk(id_of("a/r2")).has_boot_note = true;
  restart(studio, {"a/r2"});
  studio.world.run_for(10s);
  EXPECT_FALSE(studio.view().live);
  EXPECT_THAT(alarms(studio, "a/r1", "start_needs_order"), HasSubstr("without b/desk"));
}

TEST_F(OldDisks, KnownBugAMachineThatWasSavedWhileItWasAloneIsFeared) {
  cut_apart({"a/r3"}, all_but({"a/r3"}));
  studio.world.run_for(2s);
  machine_of(studio, "a/r2").pause();
  studio.world.run_for(200ms);
  snapshot({"a/r1"});
  cut_apart({"a/r2"}, all_but({"a/r2"}));
  studio.world.run_for(3s);
  work_in_b();
  stop(studio, {"a/r1", "a/r3", "b/desk"});
  put_back({"a/r1"});
  studio.cluster.disk(id_of("a/r1")).has_boot_note = true;
  studio.world.tap = nullptr;
  machine_of(studio, "a/r2").resume();
  start(studio, {"a/r1"});
  studio.world.run_for(10s);
  const std::string shown = studio.shown(studio.leaving_in(200ms));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(shown, "v1/cam4"), "v1/cam4");
}

TEST_F(OldDisks, KnownBugTwoRoutersStartAfterAPowerCutThoughEveryDeskIsDead) {
  stop(studio, {"a/r3", "a/desk", "b/desk"});
  studio.world.run_for(2s);
  restart(studio, {"a/r1", "a/r2"});
  studio.world.run_for(20s);
  const std::string shown = studio.shown(studio.leaving_in(200ms));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown, "v1/cam4"), "nothing");
}

TEST_F(OldDisks, FromBeforeAMoveStartNothingByThemselvesThoughTheFileWantsTheirRouters) {
  snapshot(kRouters);
  move_to_hub_b();
  work_in_b();
  stop(studio, kRouters);
  put_back(kRouters);
  apply(on(kRouters, kInB));
  stop(studio, kHubB);
  start(studio, kRouters);
  expect_wait("which do not answer");
}

TEST_F(OldDisks, AHubThatWasForcedOffAcknowledgesNothingOnceItsVenueKnows) {
  cut_apart(kHubA, kHubB);
  studio.world.run_for(5s);
  apply(on(kInB, kInB), Insistence::kOrderCatalogue);
  order();
  ASSERT_TRUE(studio.view("b").live);
  EXPECT_EQ(studio.press(Lock{kOutput}).result, Result::kUnknown);
  EXPECT_THAT(alarms(studio, "a/r1", "schedule_superseded"), HasSubstr("no more commands"));

  stop(studio, kHubB);
  studio.desk().post([this](MonoTime now) { studio.desk().order_start(now, kHome); });
  studio.world.run_for(7s);
  const Answer take = studio.press(Take{to(3)});
  ASSERT_EQ(take.result, Result::kAck) << "an order takes it back";
  EXPECT_EQ(studio.shown(take.frame), "v1/cam3");
}

TEST_F(OldDisks, AHubThatReachesNoVenueObeysButAcknowledgesNothingThoughItRestarts) {
  cut_apart(kHubA, all_but(kHubA));
  studio.world.run_for(1s);
  ASSERT_EQ(studio.press(Preview{to(2)}).result, Result::kAck) << "it rides out a short break";
  studio.world.run_for(1s);
  const Answer lock = studio.press(Lock{kOutput});
  EXPECT_EQ(lock.result, Result::kUnknown);
  EXPECT_EQ(lock.reason, Reason::kIsolated);
  EXPECT_EQ(studio.view().view->outputs.at(kOutput).locked_by, "anna");
  EXPECT_THAT(alarms(studio, "a/r1", "schedule_isolated"), HasSubstr("unknown"));

  restart(studio);
  ASSERT_TRUE(studio.view().live);
  EXPECT_EQ(studio.press(Preview{to(3)}).reason, Reason::kIsolated);
  studio.world.tap = nullptr;
  EXPECT_EQ(studio.press(Preview{to(1)}).result, Result::kAck);
  studio.world.run_for(2 * kSlowBeat);  // Another router may have been the first to win its lease.
  EXPECT_THAT(alarms(studio, "a/r1", "schedule_isolated"), IsEmpty());
}

TEST_F(OldDisks, AHubThatIsCutOffWithEveryDeskAcknowledgesSinceNoOrderCanBeGiven) {
  Names side = kHubA;
  side.emplace_back("b/desk");
  cut_apart(side, all_but(side));
  studio.world.run_for(kLongBreak);
  work_in_b();
  studio.world.tap = nullptr;
  studio.world.run_for(5s);
  expect_work_kept();
}

TEST_F(OldDisks, AHubAcknowledgesWithoutItsVenueAndTwoOfItsOwnRoutersWhileItHearsEveryDesk) {
  stop(studio, {"v1", "a/r3", "a/r4"});
  studio.world.run_for(2 * kLongBreak);
  EXPECT_EQ(studio.press(Preview{to(2)}).result, Result::kAck);
  stop(studio, {"b/desk"});
  studio.world.run_for(2 * kLongBreak);
  EXPECT_EQ(studio.press(Preview{to(3)}).reason, Reason::kIsolated);
}

TEST_F(OldDisks, AHubAcknowledgesWithoutItsVenueOrWithoutTheOtherHub) {
  stop(studio, {"v1", "b/r1"});
  studio.world.run_for(2 * kLongBreak);
  EXPECT_EQ(studio.press(Preview{to(2)}).result, Result::kAck);
  start(studio, {"v1"});
  stop(studio, {"b/r2", "b/r3"});
  studio.world.run_for(2 * kLongBreak);
  EXPECT_EQ(studio.press(Preview{to(3)}).result, Result::kAck);
}

TEST_F(OldDisks, AHubAcknowledgesWithoutItsVenueAndTheOtherHubsRoutersWhileItHearsEveryDesk) {
  stop(studio, {"v1", "b/r1", "b/r2", "b/r3"});
  studio.world.run_for(2 * kLongBreak);
  EXPECT_EQ(studio.press(Preview{to(2)}).result, Result::kAck);
}

TEST_F(OldDisks, AHubAcknowledgesAtOnceWithoutItsVenueAndADeskWhileItHearsEveryRouter) {
  stop(studio, {"v1", "b/desk"});
  for (int press = 0; press < 30; ++press) {
    const ShowTime pressed = studio.world.now();
    ASSERT_EQ(studio.press(Preview{to(2)}).result, Result::kAck);
    ASSERT_LT(studio.world.now() - pressed, 100ms);
    studio.world.run_for(150ms);
  }
}

TEST_F(OldDisks, AHubThatLacksItsVenueADeskAndOneRouterAcknowledgesNothing) {
  stop(studio, {"v1", "b/desk", "b/r1"});
  studio.world.run_for(2 * kLongBreak);
  EXPECT_EQ(studio.press(Preview{to(2)}).reason, Reason::kIsolated);
}

TEST_F(OldDisks, AHubThatHasEveryDeskCannotBeForcedOffThroughADeskThatTheFileAdds) {
  std::string one_desk = on(kRouters, kRouters);
  const std::size_t table = one_desk.rfind("[[hub.desk]]");
  one_desk.erase(table, one_desk.find("[[production]]", table) - table);
  stop(studio, {"b/desk"});
  ASSERT_EQ(apply_text(studio, one_desk, Insistence::kForce).result, ApplyResult::kApplied);
  studio.world.run_for(3s);
  cut_apart(kHubA, all_but(kHubA));
  studio.world.run_for(5s);
  ASSERT_EQ(apply_text(studio, on(kInB, kInB), Insistence::kOrderCatalogue, "b/r1").result,
            ApplyResult::kApplied);
  start(studio, {"b/desk"});
  order();
  EXPECT_FALSE(studio.view("b").live);
  EXPECT_THAT(alarms(studio, "b/r1", "start_needs_order"), HasSubstr("refused while a/desk"));
  EXPECT_EQ(studio.press(Lock{kOutput}).result, Result::kAck);
}

TEST_F(OldDisks, AHubThatIsCutOffWithItsVenueCannotBeForcedOffAndLosesNothing) {
  force_off_hub_a({"v1"});
  EXPECT_FALSE(studio.view("b").live);
  EXPECT_THAT(alarms(studio, "b/r1", "start_needs_order"), HasSubstr("refused while a/desk and v1 do not"));
  ASSERT_EQ(studio.press(Lock{kOutput}, "ben").result, Result::kAck);
  studio.world.run_for(20s);
  studio.world.tap = nullptr;
  studio.world.run_until([&] { return seats() == kInB; }, 30s);
  EXPECT_EQ(seats(), kInB) << "it moves as usual";
  studio.world.run_for(3s);
  expect_on_air("v1/cam4", "ben");
}

TEST_F(OldDisks, AHubThatLosesItsVenueToAnOrderAcknowledgesNothingOnceTheEraHasBegun) {
  cut_apart(kHubA, kHubB);
  studio.world.run_for(5s);
  apply(on(kInB, kInB), Insistence::kOrderCatalogue);
  studio.world.run_for(5s);
  cut_apart(kHubA, all_but(kHubA));
  studio.desk("b").post([this](MonoTime now) { studio.desk("b").order_start(now, kHome); });
  studio.world.run_until([&] { return seats() == kInB; }, 10s);
  ASSERT_EQ(seats(), kInB);
  EXPECT_EQ(studio.press(Lock{kOutput}).result, Result::kUnknown);
}

TEST_F(OldDisks, AHubThatWasForcedOffGetsNoLeaseFromAVenueThatHasRestarted) {
  force_off_hub_a();
  ASSERT_TRUE(studio.view("b").live);
  stop(studio, {"v1"});
  studio.cluster.disk(id_of("v1")).contents.records.put(kSeatsRecord, std::nullopt);
  Names with_venue = kHubA;
  with_venue.emplace_back("v1");
  cut_apart(with_venue, kHubB);
  start(studio, {"v1"});
  studio.world.run_for(3s);
  EXPECT_EQ(studio.press(Lock{kOutput}).result, Result::kUnknown);
}

TEST_F(OldDisks, AHubThatWasForcedOffRefusesNoRetryAndCallsNoLogWhole) {
  force_off_hub_a();
  const Press take = numbered(Take{to(2)});
  const Answer first = studio.submit(take, "b");
  ASSERT_EQ(first.result, Result::kAck);
  studio.world.run_for(3s);
  EXPECT_EQ(studio.submit(take, "a").result, Result::kUnknown);
  const auto search = [&](ShowTime until) {
    return studio.ask<AsRunResult>("a", [&](Desk& desk, MonoTime now, auto done) {
      desk.fetch_as_run(now, {{.search = {.until = until}, .most = 100}}, done);
    });
  };
  EXPECT_THAT(search(studio.world.now()).failure, HasSubstr("home"));
  EXPECT_THAT(search(World::kStart + 4s).failure, IsEmpty()) << "it still held the lease then";
}

TEST_F(OldDisks, AHubThatWasForcedOffCallsNoTokenDeadEverywhere) {
  force_off_hub_a();
  for (const std::string hub : {"a", "b"}) {
    KnownTokens tokens;
    tokens.shared.withdrawn.insert(hub);
    studio.desk(hub).post([&](MonoTime /*now*/) { studio.desk(hub).tokens().learn(tokens); });
    studio.world.run_for(3s);
    EXPECT_EQ(studio.desk(hub).tokens().withdrawn_everywhere().get()->contains(hub), hub == "b");
  }
}

TEST_F(OldDisks, ACommandThatAReplacedHubObeyedIsNotRefusedAsTheHubsMeet) {
  force_off_hub_a();
  ASSERT_EQ(press_in_b(Lock{kOutput}).result, Result::kAck);
  Press lock = numbered(Lock{kOutput});
  lock.operator_name = "ben";
  const auto answer = begin_press(lock);
  studio.world.run_for(1s);
  ASSERT_EQ(studio.view().view->outputs.at(kOutput).locked_by, "ben");
  studio.world.tap = nullptr;
  studio.world.run_for(10s);
  EXPECT_EQ(answer->result, Result::kUnknown);
  EXPECT_EQ(answer->reason, Reason::kReplaced);
  EXPECT_EQ(studio.submit(lock).result, Result::kUnknown) << "nor is its retry";
  EXPECT_EQ(studio.press(Lock{kOutput}, "ben").result, Result::kRefused);
}

TEST_F(OldDisks, ABusyDeskNamesTheCommandsThatAnOrderHasLost) {
  cut_apart(kHubA, kHubB);
  studio.world.run_for(5s);
  ASSERT_EQ(studio.press(Lock{kOutput}, "ben").result, Result::kAck);
  force_off_hub_a();
  ASSERT_TRUE(studio.view("b").live);
  studio.world.tap = nullptr;
  for (int press = 0; press < 100; ++press) {
    begin_press({.operator_name = "anna", .sender = "anna", .production = kHome, .action = Preview{to(2)}});
    studio.world.run_for(30ms);
  }
  studio.world.run_for(10s);
  EXPECT_THAT(forks({"a/desk"}), HasSubstr("ben's lock of home/out1"));
  EXPECT_THAT(forks({"a/desk"}), testing::Not(HasSubstr("anna's preview")));
}

TEST_F(OldDisks, APlainMoveRaisesNoAlarmAboutItsSeats) {
  begin_apply(studio, on(kInB, kInB));
  for (int step = 0; step < 3000 && seats() != kInB; ++step) {
    studio.world.run_for(10ms);
    for (const std::string& router : kInB) ASSERT_THAT(alarms(studio, router, "seats_differ"), IsEmpty());
  }
  EXPECT_EQ(seats(), kInB);
}

TEST_F(OldDisks, AMoveToRoutersThatAreCutOffAsksForNoOrder) {
  cut_apart(kRouters, kInB);
  apply(on(kInB, kRouters));
  studio.world.run_for(10s);
  expect_on_air("v1/cam4", "");
  ASSERT_EQ(seats(), kRouters);
  EXPECT_THAT(alarms(studio, "b/r1", "start_needs_order"), IsEmpty());
  stop(studio, kRouters);
  studio.world.run_for(2s);
  EXPECT_THAT(alarms(studio, "b/r1", "start_needs_order"), HasSubstr("do not answer"));
}

}  // namespace
}  // namespace framelock::sim
