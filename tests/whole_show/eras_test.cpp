// First starts and orders: of a show, of its productions, and of its catalogue.
#include "migration/origins.h"
#include "router/router.h"
#include "support/as_run.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

const Names kNodes{"a/r1", "a/r2", "a/r3", "a/desk", "b/desk", "a/receiver", "v1"};

void empty_disks(Studio& studio, const Names& nodes) {
  for (const std::string& node : nodes) studio.cluster.disk(id_of(node)).contents = {};
}

void order(Studio& studio, Id production = kHome) {
  studio.desk().post([&studio, production](MonoTime now) { studio.desk().order_start(now, production); });
  studio.world.run_for(6s);
}

std::string on_air(Studio& studio) {
  const FrameNumber frame = studio.leaving_in(200ms);
  return studio.record.streams.contains({kOutput, id_of("a/receiver")}) ? studio.shown(frame) : "nothing";
}

/// Every disk is empty.
class Founding : public testing::Test {
 protected:
  std::shared_ptr<std::optional<ApplyAnswer>> begin(const std::string& through, const ShowFile& file) {
    auto answer = std::make_shared<std::optional<ApplyAnswer>>();
    machine_of(studio, through).node()->apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
    return answer;
  }
  ApplyResult found(const std::string& through = "b/desk") {
    return await(studio, begin(through, first)).result;
  }

  Studio studio{"", "", 0.1, 0, "", "", 3, false};
  ShowFile first = studio.cluster.engineer().first_version().file;
};

TEST_F(Founding, NeverHappensByItselfAndThenPutsTheShowOnAirInSeconds) {
  studio.world.run_for(20s);
  EXPECT_EQ(on_air(studio), "nothing");
  EXPECT_EQ(version_at(studio, "a/r1"), 0);
  const ShowTime began = studio.world.now();
  EXPECT_EQ(found(), ApplyResult::kApplied);
  studio.world.run_until(began + 2500ms);
  EXPECT_EQ(on_air(studio), "v1/cam1");
  for (const std::string& node : kNodes) EXPECT_EQ(version_at(studio, node), 1) << node;
}

TEST_F(Founding, ByEveryRouterAtOnceIsOneFounding) {
  std::vector<std::shared_ptr<std::optional<ApplyAnswer>>> answers;
  for (const std::string& router : kRouters) answers.push_back(begin(router, first));
  for (const auto& answer : answers) EXPECT_EQ(await(studio, answer).result, ApplyResult::kApplied);
  studio.world.run_for(2s);
  EXPECT_EQ(studio.shown(studio.press(Take{to(2)}).frame), "v1/cam2");
  EXPECT_EQ(found("a/r2"), ApplyResult::kApplied);
  EXPECT_EQ(on_air(studio), "v1/cam2");
}

TEST_F(Founding, WaitsForAllThreeOfTheCataloguesRouters) {
  stop(studio, {"a/r3"});
  EXPECT_EQ(found(), ApplyResult::kUnknown);
  EXPECT_EQ(version_at(studio, "a/r1"), 0);
}

TEST_F(Founding, ThatNoRouterHasTakenSaysSoAndNamesTheSilentOne) {
  stop(studio, {"a/r3"});
  EXPECT_THAT(await(studio, begin("a/desk", first)).objections, testing::ElementsAre("a/r3 does not answer"));
}

TEST_F(Founding, NeedsTheKeyThatTheRoutersBundlesName) {
  first.show_key = SigningKey{}.public_key();
  sign(first, studio.cluster.engineer().first_version().show, SigningKey{});
  EXPECT_EQ(found(), ApplyResult::kRefused);
}

TEST_F(Founding, DoesNotHappenAgainForARouterWhoseDiskIsNew) {
  ASSERT_EQ(found(), ApplyResult::kApplied);
  studio.world.run_for(2s);
  studio.press(Take{to(2)});
  stop(studio, {"a/r1"});
  empty_disks(studio, {"a/r1"});
  start(studio, {"a/r1"});
  ShowFile other = pack_show_text(with_camera(first.text, 5), &first);
  studio.cluster.engineer().sign(other);
  EXPECT_EQ(await(studio, begin("a/r1", other)).result, ApplyResult::kOvertaken);
  studio.world.run_for(3s);
  EXPECT_EQ(text_at(studio, "a/r1"), first.text);
  EXPECT_EQ(on_air(studio), "v1/cam2");
}

TEST(FoundingThatAPowerCutInterrupts, IsFinishedByTheNextTry) {
  for (Duration lag = 0ms; lag < 1600ms; lag += 20ms) {
    SCOPED_TRACE(to_ms(lag));
    Studio studio{"", "", 0.1, 0, "", "", 3, false};
    const auto found = [&] {
      auto answer = std::make_shared<std::optional<ApplyAnswer>>();
      studio.desk().apply(studio.cluster.engineer().first_version().file,
                          [answer](const ApplyAnswer& given) { *answer = given; });
      return answer;
    };
    found();
    studio.world.run_for(lag);
    stop(studio, kNodes);
    start(studio, kNodes);
    EXPECT_EQ(await(studio, found()).result, ApplyResult::kApplied);
    studio.world.run_for(4s);
    EXPECT_EQ(on_air(studio), "v1/cam1");
  }
}

/// The stores are as a migration leaves them. a/r3's was copied from the show's, and has since run a
/// rehearsal. The show's own last start was its second.
void upgrade_after_a_rehearsal(Studio& studio, unsigned rehearsals_start) {
  for (const std::string& router : kRouters) {
    const bool has_rehearsed = router == "a/r3";
    stop(studio, {router});
    schedule::Ledger ledger;
    ledger.begin(migration::with_origin({.number = has_rehearsed ? rehearsals_start : 2U}, 7), 1000);
    ledger.next += 10;
    ledger.state.outputs[kOutput].cuts = {{0, {{id_of(has_rehearsed ? "v1/cam4" : "v1/cam2")}}}};
    Disk::Contents& disk = studio.cluster.disk(id_of(router)).contents;
    disk.schedules[kHome].snapshot = encode(ledger);
    disk.log.add(
        migration::number_old_rows({cut_at(studio.world.now() - (has_rehearsed ? 24h : 48h))}).at(0));
  }
  start(studio, kRouters);
  studio.desk().apply(studio.cluster.engineer().first_version().file, [](const ApplyAnswer& /*answer*/) {});
  studio.world.run_for(20s);
}

TEST(RehearsalBeforeTheShowsLastStart, LeavesNoCutInTheLogAfterTheUpgrade) {
  Studio studio{"", "", 0.1, 0, "", "", 3, false};
  upgrade_after_a_rehearsal(studio, 1);
  ASSERT_THAT(alarms(studio, "a/r1", "start_needs_order"), HasSubstr("rehearsal"));
  stop(studio, {"a/r3"});
  empty_disks(studio, {"a/r3"});
  start(studio, {"a/r3"});
  studio.world.run_for(40s);
  ASSERT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam2");
  EXPECT_EQ(std::ranges::count(studio.as_run(0, 100).value(), "anna", &AsRun::operator_name), 1);
}

class RehearsalAtTheUpgrade : public testing::Test {
 protected:
  RehearsalAtTheUpgrade() {
    upgrade_after_a_rehearsal(studio, 3);
    EXPECT_FALSE(studio.view().live);
    EXPECT_THAT(alarms(studio, "a/r1", "start_needs_order"), testing::HasSubstr("rehearsal"));
  }
  void expect_start_with(const std::string& camera, int cuts) {
    studio.world.run_for(40s);
    EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), camera);
    EXPECT_EQ(std::ranges::count(studio.as_run(0, 100).value(), "anna", &AsRun::operator_name), cuts);
  }

  Studio studio{"", "", 0.1, 0, "", "", 3, false};
};

TEST_F(RehearsalAtTheUpgrade, LeavesNoScheduleOrCutOnceItsStoreHasBeenEmptied) {
  stop(studio, {"a/r3"});
  empty_disks(studio, {"a/r3"});
  start(studio, {"a/r3"});
  expect_start_with("v1/cam2", 1);
}

TEST_F(RehearsalAtTheUpgrade, IsTakenForTheShowOnAnOrder) {
  studio.desk().post([this](MonoTime now) { studio.desk().order_start(now, kHome); });
  expect_start_with("v1/cam4", 2);
}

/// The production is on camera 2, and has a lock and a booking.
class Eras : public testing::Test {
 protected:
  explicit Eras(int routers = 3, const std::string& events = "")
      : studio(events, "", 0.1, 0, "", "", routers) {
    give_work();
  }

  void give_work() {
    studio.press(Take{to(2)});
    studio.press(Lock{kOutput});
    booking = book(studio, to(3), 2h);
  }
  void end_work() {
    studio.press(CancelAt{booking});
    studio.press(Lock{.output = kOutput, .locked = false});
  }
  void expect_all_kept() {
    EXPECT_EQ(on_air(studio), "v1/cam2");
    const auto view = studio.view().view;
    ASSERT_NE(view, nullptr);
    const OutputView& output = view->outputs.at(kOutput);
    EXPECT_EQ(output.locked_by, "anna");
    EXPECT_TRUE(output.cuts.contains(booking));
  }
  void expect_afresh() {
    EXPECT_EQ(on_air(studio), "v1/cam1");
    const auto view = studio.view().view;
    ASSERT_NE(view, nullptr);
    const OutputView& output = view->outputs.at(kOutput);
    EXPECT_THAT(output.locked_by, IsEmpty());
    EXPECT_EQ(output.cuts.size(), 1);
  }
  std::string renamed(const std::string& name) const {
    return replaced(opening, R"(name = "home")", fmt::format(R"(name = "{}")", name));
  }
  /// Only that production's part of each.
  void lose_schedules(const Names& routers) {
    studio.world.run_for(200ms);  // An answer waits for only two of the disks.
    stop(studio, kRouters);
    for (const std::string& router : routers)
      studio.cluster.disk(id_of(router)).contents.schedules.erase(kHome);
    start(studio, kRouters);
    studio.world.run_for(8s);
  }

  Studio studio;
  std::string opening = text_at(studio);
  FrameNumber booking = 0;
};

TEST_F(Eras, TheNextMatchsFileNeedsNoOrderOnceNoBookingOrLockWouldBeLost) {
  for (const Insistence insistence : {Insistence::kAsk, Insistence::kOffAir}) {
    EXPECT_EQ(apply_text(studio, renamed("final"), insistence).objections.size(), 2);
    restart(studio);
    expect_all_kept();
  }
  end_work();
  const ApplyAnswer answer = apply_text(studio, renamed("final"));
  EXPECT_EQ(answer.result, ApplyResult::kApplied);
  EXPECT_TRUE(answer.frames.contains(id_of("final")));
  studio.world.run_for(1s);
  EXPECT_TRUE(studio.record.streams.at({id_of("final/out1"), id_of("a/receiver")}).rows.back().picture);
}

TEST_F(Eras, NorDoesItAfterACrashThatLeftALockOnOneDiskOnly) {
  studio.press(CancelAt{booking});
  studio.cluster.disk(id_of("a/r3")).holds_up_schedules = true;
  ASSERT_EQ(studio.press(Lock{.output = kOutput, .locked = false}).result, Result::kAck);
  stop(studio, kRouters);
  studio.cluster.disk(id_of("a/r3")).holds_up_schedules = false;
  restart(studio);
  EXPECT_EQ(apply_text(studio, renamed("final"), Insistence::kOffAir).result, ApplyResult::kApplied);
}

TEST_F(Eras, ANewRateNeedsNoOrderAndKeepsTheTimesOfBookings) {
  ASSERT_EQ(
      apply_text(studio, replaced(opening, R"(fps = "50")", R"(fps = "25")"), Insistence::kOffAir).result,
      ApplyResult::kApplied);
  studio.world.run_for(8s);
  studio.show = studio.desk().shared_show();
  booking = (booking + 1) / 2;
  expect_all_kept();
  EXPECT_EQ(apply_text(studio, with_camera(text_at(studio), 5)).result, ApplyResult::kApplied);
}

TEST_F(Eras, ANewProductionStartsWithOneOfItsRoutersDead) {
  stop(studio, {"a/r2"});
  ASSERT_EQ(apply_text(studio, renamed("final"), Insistence::kForce).result, ApplyResult::kApplied);
  studio.world.run_for(3s);
  EXPECT_TRUE(studio.record.streams.at({id_of("final/out1"), id_of("a/receiver")}).rows.back().picture);
}

TEST_F(Eras, AProductionThatIsAddedAgainBeginsAfreshAtEveryRouterWhateverItMissed) {
  for (const std::string away : {"", "a/r1", "a/r3"}) {
    SCOPED_TRACE(away);
    if (!away.empty()) stop(studio, {away});
    for (const char* name : {"final", "home"})
      ASSERT_EQ(apply_text(studio, renamed(name), Insistence::kForce).result, ApplyResult::kApplied);
    studio.world.run_for(3s);
    expect_afresh();
    if (!away.empty()) start(studio, {away});
    restart(studio);
    expect_afresh();
    give_work();
    restart(studio);
    expect_all_kept();
  }
}

TEST_F(Eras, OneThatIsAddedAgainDoesNotWakeOnDisksThatStillHaveIt) {
  for (const char* name : {"final", "home"}) {
    begin_apply(studio, renamed(name), Insistence::kForce);
    const std::uint64_t next = version_at(studio, "a/desk") + 1;
    studio.world.run_until([&] { return version_at(studio, "a/desk") == next; }, 5s);
  }
  restart(studio);
  expect_afresh();
}

TEST_F(Eras, TwoLostSchedulesWaitForAnOrderWhichStartsFromTheThirdAndIsNeededOnce) {
  lose_schedules({"a/r1", "a/r2"});
  EXPECT_EQ(on_air(studio), "nothing");
  for (const std::string& router : kRouters)
    EXPECT_THAT(alarms(studio, router, "start_needs_order"), HasSubstr("empty, damaged")) << router;
  order(studio);
  expect_all_kept();
  restart(studio);
  expect_all_kept();
}

TEST_F(Eras, ThreeLostSchedulesAreNoFirstStart) {
  // The catalogue has no record of an era that came with the founding of a simulation.
  for (const char* name : {"final", "home"}) apply_text(studio, renamed(name), Insistence::kForce);
  give_work();
  lose_schedules(kRouters);
  EXPECT_EQ(on_air(studio), "nothing");
  order(studio);
  expect_afresh();
}

TEST_F(Eras, AnOrderDoesNothingUnlessItIsNeeded) {
  const FrameNumber first = studio.leaving_in(0s);
  order(studio);
  EXPECT_EQ(repeats_from(studio, first), 0);
  lose_schedules({"a/r1", "a/r2"});
  EXPECT_EQ(on_air(studio), "nothing");
}

TEST_F(Eras, TwoLostDisksTakeAnOrderForTheCatalogueAndThenOneForTheProduction) {
  const std::string next = with_camera(opening, 5);
  apply_text(studio, next);
  stop(studio, kRouters);
  empty_disks(studio, {"a/r1", "a/r2"});
  start(studio, kRouters);
  studio.world.run_for(10s);
  EXPECT_THAT(alarms(studio, "a/r1", "start_needs_order"),
              testing::AllOf(HasSubstr("with the show's key"), HasSubstr("An order needs the catalogue")));
  const ApplyAnswer answer = apply_text(studio, next, Insistence::kOrderCatalogue);
  EXPECT_EQ(answer.result, ApplyResult::kApplied);
  EXPECT_EQ(answer.version, 1'000'001);
  EXPECT_EQ(on_air(studio), "nothing");
  order(studio);
  expect_all_kept();
  EXPECT_EQ(apply_text(studio, with_camera(next, 6)).version, 1'000'002);
}

TEST_F(Eras, AnOrderForTheCatalogueCannotBeUsedTwice) {
  const ShowFile file =
      studio.cluster.engineer().approve(*studio.desk().version(), opening, Insistence::kOrderCatalogue);
  const auto use = [&] {
    auto answer = std::make_shared<std::optional<ApplyAnswer>>();
    studio.desk().apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
    return await(studio, answer).result;
  };
  const FrameNumber first = studio.leaving_in(0s);
  EXPECT_EQ(use(), ApplyResult::kApplied);
  studio.world.run_for(1s);
  apply_text(studio, with_camera(opening, 5));
  EXPECT_EQ(use(), ApplyResult::kOvertaken);
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST_F(Eras, AProductionThatIsAddedAfterAnOrderForTheCatalogueHasAWholeLog) {
  ASSERT_EQ(apply_text(studio, opening, Insistence::kOrderCatalogue).result, ApplyResult::kApplied);
  studio.world.run_for(1s);
  ASSERT_EQ(apply_text(studio, renamed("final"), Insistence::kForce).result, ApplyResult::kApplied);
  studio.world.run_for(10s);
  ASSERT_TRUE(studio.record.streams.at({id_of("final/out1"), id_of("a/receiver")}).rows.back().picture);
  EXPECT_TRUE(studio.as_run(0, 100));
}

TEST_F(Eras, AnOrderThatIsLostIsSentAgain) {
  lose_schedules({"a/r2", "a/r3"});
  const ShowTime mended = studio.world.now() + 500ms;
  studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& /*batch*/) {
    return sender.config().name != "a/desk" || studio.world.now() >= mended;
  };
  order(studio);
  expect_all_kept();
}

TEST_F(Eras, ARouterThatHasYetToMakeItsStillsDoesNotSayThatItVotes) {
  Machine& machine = machine_of(studio, "a/r1");
  auto& router = dynamic_cast<Router&>(*machine.node());
  for (const bool are_to_come : {true, false}) {
    router.set_stills({.are_to_come = are_to_come});
    const Status status = router.status(machine.now());
    EXPECT_EQ(std::ranges::find(status.metrics, "schedule_votes", &Metric::name)->value, are_to_come ? 0 : 1);
    EXPECT_EQ(std::ranges::count(status.alarms, "schedule_not_joined", &Alarm::kind), are_to_come ? 1 : 0);
  }
}

/// The whole show is down twice, and every host's clock is ahead for the run in between.
template <int kSeconds>
class RanAhead : public Eras {
 protected:
  RanAhead()
      : Eras(3, fmt::format(R"({{ at_s = 2, for_s = 1, do = "kill", {0} }},
                               {{ at_s = 7, for_s = 1, do = "kill", {0} }},
                               {{ at_s = 2.5, for_s = 5, do = "clock_step", ms = {1}, {0} }})",
                            R"(node = ["a", "v1", "a/desk", "b/desk", "a/receiver"])", kSeconds * 1000)) {}
};
using AnHourAhead = RanAhead<3600>;
using HalfAMinuteAhead = RanAhead<30>;

TEST_F(AnHourAhead, AnOrderWindsTheScheduleBackAndKeepsAllItsWork) {
  studio.world.run_for(12s);
  EXPECT_FALSE(studio.view().live);
  order(studio);
  expect_all_kept();
  const Answer take = studio.press(Take{to(4)});
  ASSERT_EQ(take.result, Result::kAck);
  EXPECT_EQ(studio.shown(take.frame), "v1/cam4");
  std::vector<FrameNumber> takes;
  for (const AsRun& row : studio.as_run(0, 100).value_or(std::vector<AsRun>())) {
    if (row.operator_name == "anna") takes.push_back(row.frame());
  }
  EXPECT_THAT(takes, testing::AllOf(testing::SizeIs(2), testing::Contains(take.frame)));
  EXPECT_EQ(apply_text(studio, with_camera(opening, 5)).result, ApplyResult::kApplied);
}

TEST_F(HalfAMinuteAhead, TheScheduleStartsByItselfOnceTimeHasCaughtUp) {
  studio.world.run_for(32s);
  EXPECT_FALSE(studio.view().live);
  studio.world.run_for(8s);
  expect_all_kept();
}

/// Routers 4 to 6 have never held it.
class ErasWithSpares : public Eras {
 protected:
  ErasWithSpares() : Eras(6) {}

  std::string on_other_routers() const {
    return replaced(opening, "output = [", "routers = [\"a/r4\", \"a/r5\", \"a/r6\"]\noutput = [");
  }
  /// Also moves the catalogue.
  ApplyAnswer order_away() {
    ShowFile file = studio.cluster.engineer().approve(*studio.desk().version(), on_other_routers(),
                                                      Insistence::kOrderCatalogue);
    file.pins.catalogue = {id_of("a/r4"), id_of("a/r5"), id_of("a/r6")};
    studio.cluster.engineer().sign(file);
    auto answer = std::make_shared<std::optional<ApplyAnswer>>();
    studio.desk().apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
    return await(studio, answer);
  }
};

TEST_F(ErasWithSpares, RoutersThatWereOrderedAwayFollowTheNewShowThoughTheyMadeVersionsMeanwhile) {
  ASSERT_EQ(machine_of(studio, "a/desk").node()->show().catalogue,
            studio.show->productions.at(kHome).routers);
  const std::set<Id> old{id_of("a/r1"), id_of("a/r2"), id_of("a/r3")};
  std::vector<Address> old_addresses;
  for (const Id router : old) {
    for (const Endpoint& path : studio.cluster.machine(router).config().paths)
      old_addresses.push_back(path.address);
  }
  studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    return old.contains(sender.config().id) == (std::ranges::count(old_addresses, batch.peer) > 0);
  };
  for (const int camera : {5, 6})
    ASSERT_EQ(
        apply_text(studio, with_camera(text_at(studio, "a/r1"), camera), Insistence::kAsk, "a/r1").result,
        ApplyResult::kApplied);
  ASSERT_EQ(order_away().result, ApplyResult::kApplied);
  studio.world.run_for(8s);
  EXPECT_THAT(alarms(studio, "a/r4", "start_needs_order"), HasSubstr("which do not answer"));
  order(studio);
  expect_afresh();
  give_work();

  studio.world.tap = nullptr;
  const FrameNumber first = studio.leaving_in(0s);
  studio.world.run_for(5s);
  for (const std::string& router : kRouters) EXPECT_EQ(text_at(studio, router), on_other_routers());
  expect_all_kept();
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST_F(ErasWithSpares, TheLogStaysInDoubtIfRoutersThatWereOrderedAwayAllReturnEmpty) {
  stop(studio, kRouters);
  ASSERT_EQ(order_away().result, ApplyResult::kApplied);
  studio.world.run_for(8s);
  order(studio);
  expect_afresh();
  empty_disks(studio, kRouters);
  start(studio, kRouters);
  studio.world.run_for(70s);
  EXPECT_FALSE(studio.as_run(0, 100));
  EXPECT_TRUE(studio.as_run(studio.leaving_in(-1min), 100));
}

TEST_F(ErasWithSpares, AnOrderThatIsRepeatedBeginsOneEra) {
  stop(studio, {"a/r1", "a/r2"});
  ASSERT_EQ(order_away().result, ApplyResult::kApplied);
  studio.world.run_for(8s);
  for (int repeat = 0; repeat < 4000; ++repeat) {
    studio.desk().post([this](MonoTime now) {
      for (const char* router : {"a/r3", "a/r4", "a/r5", "a/r6"})
        studio.desk().send(now, id_of(router), Topic::kWatch, ViewRequest{kHome, StartOrder{}});
    });
    studio.world.run_for(1ms);
  }
  start(studio, {"a/r1", "a/r2"});
  studio.world.run_for(70s);
  expect_all_kept();
  EXPECT_TRUE(studio.as_run(0, 100));
}

TEST_F(ErasWithSpares, AFileThatNamesThreeOtherRoutersIsNoFirstStart) {
  for (const char* name : {"final", "home"}) apply_text(studio, renamed(name), Insistence::kForce);
  give_work();
  expect_all_kept();
  ASSERT_EQ(apply_text(studio, on_other_routers(), Insistence::kOffAir).result, ApplyResult::kApplied);
  studio.world.run_for(8s);
  expect_all_kept();
}

}  // namespace
}  // namespace framelock::sim
