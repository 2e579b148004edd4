// What becomes of a production's schedule when the show file changes under it.
#include <gtest/gtest-spi.h>

#include "node/scout.h"
#include "router/level_moves.h"
#include "router/removed_schedule.h"
#include "router/router.h"
#include "schedule/ledger.h"
#include "show/show_file.h"
#include "show/shows.h"
#include "venue/venue.h"
#include "whole_show/studio.h"
#include "wire/codec.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

const std::array<Id, 3> kHomesRouters{id_of("a/r1"), id_of("a/r2"), id_of("a/r3")};

class Custody : public testing::Test {
 protected:
  explicit Custody(const std::string& events = "", int sound_channels = 0)
      : studio(events, "", 0.1, sound_channels) {
    studio.press(Take{to(2)});
    studio.press(Lock{kOutput});
  }

  FrameNumber book(Duration ahead) {
    const FrameNumber frame = studio.leaving_in(ahead);
    EXPECT_EQ(studio.press(Take{to(3), frame, frame, true}).result, Result::kAck);
    return frame;
  }

  /// The studio's show file, with the production's table changed.
  ShowPtr changed(const std::string& from, const std::string& to) const {
    std::string text = studio.staging.show_text(studio.staging.opening());
    return parse_show(text.replace(text.find(from, text.find("[[production]]")), from.size(), to));
  }

  ShowPtr with_two_layers() const {
    Show show = *studio.show;
    show.outputs.at(kOutput).initial.push_back(id_of("v1/cam4"));
    return std::make_shared<const Show>(std::move(show));
  }

  void restart_routers(const ShowPtr& show, std::span<const Id> routers = kHomesRouters) {
    for (const Id router : routers) {
      studio.cluster.machine(router).kill();
      studio.cluster.disk(router).crash();
    }
    studio.world.run_for(1s);
    for (const Id router : routers)
      studio.cluster.machine(router).start<Router>(show, studio.cluster.disk(router));
    studio.world.run_for(4s);
  }

  /// Why a router waits for an order, or nothing.
  std::string doubt() {
    Machine& machine = studio.cluster.machine(kHomesRouters[0]);
    for (const Alarm& alarm : machine.node()->status(machine.now()).alarms) {
      if (alarm.kind == "start_needs_order") return alarm.text;
    }
    return "";
  }

  void order() {
    studio.desk().post([&](MonoTime now) { studio.desk().order_start(now, kHome); });
    studio.world.run_for(3s);
  }

  void expect_all_kept(FrameNumber booking) {
    EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam2");
    const OutputView output = studio.view().view->outputs.at(kOutput);
    EXPECT_EQ(output.locked_by, "anna");
    EXPECT_TRUE(output.cuts.contains(booking));
  }

  Studio studio;
  ShowPtr renamed = changed("home", "final");
};

TEST_F(Custody, ANewNameWaitsForAnOrderWhileThereAreBookingsAndTheOldOneGetsThemBack) {
  const FrameNumber booking = book(1h);
  for (int starts = 0; starts < 2; ++starts) {
    restart_routers(renamed);
    EXPECT_THAT(doubt(), HasSubstr("removed a production with bookings"));
  }
  restart_routers(studio.show);
  EXPECT_THAT(doubt(), HasSubstr("has bookings still to come"));
  order();
  expect_all_kept(booking);
  restart_routers(studio.show);
  expect_all_kept(booking);
}

TEST_F(Custody, AProductionThatIsAddedAgainBeginsAfreshAndLogsNoOldBooking) {
  studio.press(Lock{.output = kOutput, .locked = false});
  const FrameNumber booking = book(3s);
  Show without = *studio.show;
  without.productions.clear();
  without.production_order.clear();
  without.outputs.clear();
  without.output_flows.clear();
  restart_routers(std::make_shared<const Show>(std::move(without)));
  restart_routers(studio.show);
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam1");
  for (const AsRun& row : studio.as_run(0, 100).value_or(std::vector<AsRun>()))
    EXPECT_NE(row.frame(), booking);
}

/// The production is removed, and added again without the camera that it was locked on.
class AddedAgain : public Custody {
 protected:
  void remove_and_add() {
    Show without = *studio.show;
    without.productions.clear();
    without.production_order.clear();
    without.outputs.clear();
    without.output_flows.clear();
    restart_routers(std::make_shared<const Show>(std::move(without)));
    restart_routers(parse_show(replaced(studio.staging.show_text(studio.staging.opening()), "cam2", "goal")));
  }
};

TEST_F(AddedAgain, BeginsAfreshIfItHasNoBooking) {
  remove_and_add();
  ASSERT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam1");
}

TEST_F(AddedAgain, KeepsItsBookingAtAnOrderAndAirsItsInitialCamera) {
  const FrameNumber booking = book(1h);
  remove_and_add();
  ASSERT_THAT(doubt(), HasSubstr("has bookings still to come"));
  order();
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam1");
  EXPECT_TRUE(studio.view().view->outputs.at(kOutput).cuts.contains(booking));
}

TEST_F(AddedAgain, SaysThatAnOrderReplacesItsCameraAndEndsItsLockAndTheOrderDoes) {
  book(1h);
  remove_and_add();
  EXPECT_THAT(doubt(), HasSubstr("Initial cameras replace those that it no longer has"));
  EXPECT_THAT(doubt(), HasSubstr("if that is all of them its locks end"));
  order();
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_THAT(studio.view().view->outputs.at(kOutput).locked_by, IsEmpty());
}

TEST_F(AddedAgain, KnownBugAirsItsInitialCameraIfABookingFallsDueBeforeTheOrder) {
  const FrameNumber frame = studio.leaving_in(12s);
  ASSERT_EQ(studio.press(Take{to(2), frame, frame, true}).result, Result::kAck);
  book(1h);
  remove_and_add();
  studio.world.run_for(5s);
  order();
  ASSERT_TRUE(studio.view().live);
  const Sources on_air =
      cut_in_force(studio.view().view->outputs.at(kOutput).cuts, studio.leaving_in(1s))->second.cameras;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(on_air, Sources{id_of("v1/cam1")}), "on_air");
}

TEST_F(Custody, ABookingOfOneLayerBringsNoGoneCameraBackOnAnother) {
  const Id gone = id_of("v1/cam2");
  const Id initial = id_of("v1/cam1");
  const Id other = id_of("v1/cam3");
  const FrameNumber frame = book(1h);
  schedule::Ledger ledger =
      schedule::Ledger::restore(studio.cluster.disk(kHomesRouters[0]).load(kHome)).value();
  Cuts& held = ledger.state.outputs.at(kOutput).cuts;
  held.clear();
  held[0].cameras = {gone, initial};
  for (const Level kept : {0, 1}) {
    held[frame + kept].cameras = {gone, other};
    held[frame + kept].kept = {kept};
  }
  Show again = *with_two_layers();
  again.flows.erase(gone);
  const schedule::Stored offer =
      as_offered({.snapshot = encode(ledger), .custody = schedule::Custody::kRemoved}, again,
                 again.productions.at(kHome), studio.world.now());
  const Cuts cuts = schedule::Ledger::restore(offer).value().state.outputs.at(kOutput).cuts;
  EXPECT_EQ(cuts.at(frame).cameras, (Sources{initial, other}));
  EXPECT_EQ(cuts.at(frame + 1).cameras, (Sources{gone, other})) << "the alarm is to name this one";
}

TEST_F(AddedAgain, GetsAllBackIfAReloadRestoresTheCameraBeforeTheOrder) {
  const FrameNumber booking = book(1h);
  remove_and_add();
  for (const Id router : kHomesRouters) studio.cluster.machine(router).node()->reload(studio.show);
  studio.world.run_for(3s);
  order();
  expect_all_kept(booking);
}

TEST_F(Custody, AnOldNameThatIsPutBackLogsABookingThatFellDueMeanwhileAsOffAir) {
  studio.press(Lock{.output = kOutput, .locked = false});
  const FrameNumber booking = book(3s);
  restart_routers(renamed);
  restart_routers(studio.show);
  order();
  ASSERT_TRUE(studio.view().live);
  std::vector<AsRun> rows = studio.as_run(0, 100).value();
  std::erase_if(rows, [&](const AsRun& row) { return row.frame() != booking; });
  EXPECT_THAT(rows, testing::ElementsAre(testing::Field(&AsRun::is_off_air, true)));
}

TEST_F(Custody, ARouterThatHasYetToMakeItsStillsDoesNotSayThatItVotes) {
  Machine& machine = studio.cluster.machine(kHomesRouters[0]);
  auto& router = dynamic_cast<Router&>(*machine.node());
  for (const bool are_to_come : {true, false}) {
    router.set_stills({.are_to_come = are_to_come});
    const Status status = router.status(machine.now());
    EXPECT_EQ(std::ranges::find(status.metrics, "schedule_votes", &Metric::name)->value, are_to_come ? 0 : 1);
    EXPECT_EQ(std::ranges::count(status.alarms, "schedule_not_joined", &Alarm::kind), are_to_come ? 1 : 0);
  }
}

TEST_F(Custody, ANewNumberOfLayersWaitsForAnOrder) {
  const FrameNumber booking = book(1h);
  restart_routers(with_two_layers());
  EXPECT_THAT(doubt(), HasSubstr("new number of layers"));
  restart_routers(studio.show);
  expect_all_kept(booking);
}

TEST_F(Custody, NewLayersThatComeOneRouterAtATimeWaitForAnOrderAtTheSecond) {
  const FrameNumber booking = book(1h);
  const ShowPtr layered = with_two_layers();
  restart_routers(layered, std::array{kHomesRouters[2]});
  restart_routers(layered, std::array{kHomesRouters[0]});
  EXPECT_THAT(doubt(), HasSubstr("new number of layers"));
  expect_all_kept(booking);
  order();
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(studio.view().view->outputs.at(kOutput).locked_by, "");
}

TEST_F(Custody, ARouterThatWaitsOverNewLayersJoinsOnceTheOtherHasTheOldFileAgain) {
  const FrameNumber booking = book(1h);
  const ShowPtr layered = with_two_layers();
  restart_routers(layered, std::array{kHomesRouters[2]});
  restart_routers(layered, std::array{kHomesRouters[0]});
  restart_routers(studio.show, std::array{kHomesRouters[2]});
  EXPECT_THAT(doubt(), IsEmpty());
  expect_all_kept(booking);
}

TEST_F(Custody, ANewNameWaitsForAnOrderWhileThereIsALock) {
  restart_routers(renamed);
  EXPECT_THAT(doubt(), HasSubstr("or locks"));
  restart_routers(studio.show);
  order();
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam2");
  EXPECT_EQ(studio.view().view->outputs.at(kOutput).locked_by, "anna");
}

TEST_F(Custody, ANewNameWaitsForAnOrderWhileACutIsOnAirAndTheOldOneGetsItBack) {
  studio.press(Lock{.output = kOutput, .locked = false});
  studio.world.run_for(1s);
  for (int times = 0; times < 2; ++times) {
    restart_routers(renamed);
    EXPECT_THAT(doubt(), HasSubstr("Put that name back"));
    restart_routers(studio.show);
    EXPECT_THAT(doubt(), HasSubstr("left the show"));
  }
  order();
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam2");
}

TEST_F(Custody, AProductionThatCouldNotAirTheLastOnesCutNeedsNoOrder) {
  studio.press(Lock{.output = kOutput, .locked = false});
  studio.world.run_for(1s);  // Its answer waits for only two disks, and the third would ask about the lock.
  const std::string text = replaced(studio.staging.show_text(studio.staging.opening()), "cam2", "goal");
  restart_routers(parse_show(replaced(text, "\"home\"", "\"final\"")));
  EXPECT_THAT(doubt(), IsEmpty());
}

TEST_F(Custody, ASecondNewNameIsNoOrderForTheFirst) {
  restart_routers(renamed);
  restart_routers(changed("home", "replay"));
  EXPECT_THAT(doubt(), HasSubstr("or locks"));
}

/// The show file gives the production's output another name, and no `id`.
class RemovedOutput : public Custody {
 protected:
  void unlock() { studio.press(Lock{.output = kOutput, .locked = false}); }
  void reload_routers_in_turn() {
    for (const Id router : kHomesRouters) {
      studio.cluster.machine(router).node()->reload(studio.show);
      studio.world.run_for(2s);
    }
  }

  ShowPtr without = changed("out1", "feed");
};

TEST_F(RemovedOutput, WaitsForAnOrderWhileItHasALockOrABooking) {
  restart_routers(without);
  EXPECT_THAT(doubt(), HasSubstr("the lock of anna"));
  restart_routers(studio.show);
  const FrameNumber booking = book(1h);
  expect_all_kept(booking);
  unlock();
  restart_routers(without);
  EXPECT_THAT(doubt(), HasSubstr(fmt::format("the booking of anna for frame {}", booking)));
  order();
  restart_routers(without);
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_FALSE(studio.view().view->outputs.contains(kOutput));
}

TEST_F(RemovedOutput, NeedsNoOrderAndKeepsItsRowsOnceItsBookingsHaveAired) {
  unlock();
  const FrameNumber booking = book(2s);
  studio.world.run_for(3s);
  restart_routers(without);
  EXPECT_TRUE(studio.view().live);
  EXPECT_THAT(studio.as_run(0, 100).value(), testing::Contains(testing::Property(&AsRun::frame, booking)));
}

TEST_F(RemovedOutput, ThatAReloadPutsBackNeedsNoOrder) {
  const FrameNumber booking = book(1h);
  restart_routers(without);
  ASSERT_THAT(doubt(), HasSubstr("the lock of anna"));
  reload_routers_in_turn();
  EXPECT_THAT(doubt(), IsEmpty());
  expect_all_kept(booking);
}

TEST_F(RemovedOutput, HasItsBookingsLoggedOnceItIsBack) {
  restart_routers(without);
  order();
  reload_routers_in_turn();
  const FrameNumber booking = book(2s);
  studio.world.run_for(4s);
  EXPECT_THAT(studio.as_run(0, 100).value(), testing::Contains(testing::Property(&AsRun::frame, booking)));
}

TEST_F(RemovedOutput, LogsNoBookingThatFellDueAfterItHadGone) {
  const FrameNumber booking = book(1s);
  restart_routers(without);
  order();
  ASSERT_TRUE(studio.view().live);
  EXPECT_THAT(studio.as_run(0, 100).value(),
              testing::Each(testing::Property(&AsRun::frame, testing::Ne(booking))));
}

TEST_F(Custody, ABookedCameraThatHasGoneWaitsForOneOrder) {
  const FrameNumber booking = book(1h);
  const auto without = [&](const char* camera) {
    return parse_show(replaced(studio.staging.show_text(studio.staging.opening()), camera, "goal"));
  };
  restart_routers(without("cam4"));
  EXPECT_THAT(doubt(), IsEmpty());
  for (int times = 0; times < 2; ++times) {
    restart_routers(without("cam3"));
    EXPECT_THAT(doubt(), HasSubstr(fmt::format("frame {} on home/out1", booking)));
    order();
    restart_routers(without("cam3"));
    EXPECT_THAT(doubt(), IsEmpty());
    restart_routers(studio.show);
    expect_all_kept(booking);
  }
}

TEST_F(Custody, RoutersThatWaitForAnOrderJudgeAReloadByTheScheduleThatTheyHold) {
  book(1h);
  const std::string text = studio.staging.show_text(studio.staging.opening());
  const std::string slip = replaced(text, "cam3", "goal");
  restart_routers(parse_show(slip));
  ASSERT_THAT(doubt(), HasSubstr("names a source that has gone"));
  const auto verdict = [&](const std::string& next) {
    std::optional<RoutersWord> word;
    Node& router = *studio.cluster.machine(kHomesRouters[0]).node();
    router.ask_routers(parse_show(next), Patience::kBrief, [&](const RoutersWord& said) { word = said; });
    studio.world.run_until([&] { return word.has_value(); }, 5s);
    EXPECT_FALSE(word.value().is_old_on_air);
    return word.value().refusal;
  };
  EXPECT_EQ(verdict(text), "");
  EXPECT_THAT(verdict(replaced(slip, "cam2", "wide")), HasSubstr("v1/cam2 is on air"));
  studio.cluster.machine(kHomesRouters[1]).kill();
  EXPECT_THAT(verdict(text), HasSubstr("do not say")) << "one disk may lack a take";
}

TEST_F(Custody, ADeskTakesNoEditOffAirThatTwoRoutersMustRefuse) {
  studio.cluster.machine(kHomesRouters[2]).kill();
  restart_routers(studio.show, std::span(kHomesRouters).first(2));
  const ShowPtr edited =
      parse_show(replaced(studio.staging.show_text(studio.staging.opening()), "cam4", "goal"));
  for (const Id asker : {kHomesRouters[0], id_of("a/desk")}) {
    std::optional<RoutersWord> word;
    studio.cluster.machine(asker).node()->ask_routers(edited, Patience::kBrief,
                                                      [&](const RoutersWord& said) { word = said; });
    studio.world.run_until([&] { return word.has_value(); }, 5s);
    EXPECT_THAT(word.value().refusal, HasSubstr("do not say"));
  }
}

/// The output has two unlike sound levels, and the first is broken away.
class Breakaway : public Custody {
 protected:
  Breakaway() : Custody("", 2) {
    restart_routers(with_levels({follows, stands}));
    EXPECT_EQ(studio.press(Take{{{kOutput, {kNotNamed, sound}}}}).result, Result::kAck);
    studio.world.run_for(1s);
  }

  ShowPtr with_levels(std::vector<SoundLevel> levels) const {
    Show show = *studio.show;
    for (SoundLevel& level : levels) level.flow = follows.flow;
    show.outputs.at(kOutput).sound = std::move(levels);
    return std::make_shared<const Show>(std::move(show));
  }

  Show with_output_renamed() const {
    Show renamed = *studio.show;
    const Id other = id_of("home/other");
    (renamed.outputs[other] = renamed.outputs.at(kOutput)).id = other;
    renamed.outputs.erase(kOutput);
    renamed.productions.at(kHome).outputs = {other};
    return renamed;
  }

  Sources on_air() { return studio.view().view->outputs.at(kOutput).cuts.rbegin()->second.cameras; }

  Id camera = id_of("v1/cam2");
  Id sound = studio.show->cameras.at(id_of("v1/cam3")).sound;
  SoundLevel follows = studio.show->outputs.at(kOutput).sound.at(0);
  SoundLevel stands{.format = follows.format, .follow = Follow::kNothing, .initial = sound};
};

TEST_F(Breakaway, WaitsForAnOrderWhileItsLevelHasMovedOrGone) {
  for (const auto& levels : {std::vector{stands, follows}, {stands, follows}, {stands}}) {
    restart_routers(with_levels(levels));
    EXPECT_THAT(doubt(), HasSubstr("removed or reordered"));
  }
  restart_routers(with_levels({follows, stands}));
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(on_air(), (Sources{camera, sound, kFollow}));
}

TEST_F(Breakaway, EndsAtTheOrderWhichIsNeededOnlyOnce) {
  const ShowPtr swapped = with_levels({stands, follows});
  restart_routers(swapped);
  order();
  EXPECT_EQ(on_air(), (Sources{camera, kFollow, kFollow}));
  EXPECT_EQ(studio.view().view->outputs.at(kOutput).locked_by, "anna");
  studio.press(Take{{{kOutput, {kNotNamed, sound}}}});
  restart_routers(swapped);
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(on_air(), (Sources{camera, sound, kFollow}));
}

TEST_F(Breakaway, OutlastsALevelThatIsEditedOrAddedAndOneRoutersSlip) {
  restart_routers(with_levels({stands, follows}), std::array{kHomesRouters[1]});
  restart_routers(with_levels({follows, follows, follows}));
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(on_air(), (Sources{camera, sound, kFollow, kFollow}));
}

TEST_F(Breakaway, ThatHasEndedNeedsNoOrderAndStaysInTheLog) {
  studio.press(Take{{{kOutput, {kNotNamed, kFollow}}}});
  studio.world.run_for(1s);
  const std::vector<AsRun> rows = studio.as_run(0, 100).value();
  restart_routers(with_levels({stands}));
  ASSERT_THAT(doubt(), IsEmpty());
  EXPECT_THAT(studio.as_run(0, 100).value(), testing::IsSupersetOf(rows));
}

TEST_F(Breakaway, ThatIsBookedToEndStillNeedsAnOrder) {
  const FrameNumber frame = studio.leaving_in(1h);
  ASSERT_EQ(studio.press(Take{{{kOutput, {kNotNamed, kFollow}}}, frame, frame, true}).result, Result::kAck);
  restart_routers(with_levels({stands}));
  EXPECT_THAT(doubt(), HasSubstr("removed or reordered"));
}

TEST_F(Breakaway, OnADiskThatKeptNoLevelsIsJudgedByTheLastGoodFile) {
  for (const Id router : kHomesRouters) {
    studio.cluster.machine(router).kill();
    auto& disk = studio.cluster.disk(router);
    ASSERT_EQ(disk.contents.schedules.erase(id_of("sound levels of the last show file")), 1);
    recall_levels(disk, *with_levels({follows, stands}));
    recall_levels(disk, *with_levels({stands}));  // The disk now knows better.
  }
  studio.world.run_for(1s);
  restart_routers(with_levels({stands}));
  EXPECT_THAT(doubt(), HasSubstr("removed or reordered"));
}

TEST_F(Breakaway, StaysOffTheOtherLevelWhenRoutersRestartInTurn) {
  ASSERT_EQ(on_air(), (Sources{camera, sound, kFollow}));
  for (const Id router : kHomesRouters) restart_routers(with_levels({stands, follows}), std::array{router});
  EXPECT_THAT(doubt(), HasSubstr("removed or reordered"));
}

TEST_F(Breakaway, KeepsOutARouterWithMovedLevelsUntilItEnds) {
  restart_routers(with_levels({stands, follows}), std::array{kHomesRouters[0]});
  EXPECT_THAT(doubt(), HasSubstr("levels of home/out1 have been removed or reordered"));
  EXPECT_EQ(studio.press(Take{{{kOutput, {kNotNamed, kFollow}}}}).result, Result::kAck);
  studio.world.run_for(3s);
  EXPECT_THAT(doubt(), IsEmpty());
}

TEST_F(Breakaway, WaitsForAnOrderThoughAStartInBetweenLackedItsOutput) {
  const Show renamed = with_output_renamed();
  for (const Id router : kHomesRouters) studio.cluster.machine(router).kill();
  for (const Id router : kHomesRouters)
    note_level_moves(studio.cluster.disk(router), renamed, studio.world.now(), true);
  studio.world.run_for(1s);
  restart_routers(with_levels({stands, follows}));
  EXPECT_THAT(doubt(), HasSubstr("removed or reordered"));
  restart_routers(with_levels({follows, stands}));
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(on_air(), (Sources{camera, sound, kFollow}));
}

TEST_F(Breakaway, KnownBugWaitsForAnOrderThoughAStartThatLackedItsOutputWasReloaded) {
  const Show renamed = with_output_renamed();
  for (const Id router : kHomesRouters) studio.cluster.machine(router).kill();
  for (const bool is_start : {true, false}) {
    for (const Id router : kHomesRouters)
      note_level_moves(studio.cluster.disk(router), renamed, studio.world.now(), is_start);
    studio.world.run_for(1s);
  }
  restart_routers(with_levels({stands, follows}));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(doubt(), HasSubstr("removed or reordered")), "Actual: \"\"");
}

TEST_F(Breakaway, KnownBugIsMarkedThoughItsProductionLeftAndWasPutBack) {
  studio.cluster.machine(kHomesRouters[0]).kill();
  auto& disk = studio.cluster.disk(kHomesRouters[0]);
  disk.set_custody(kHome, schedule::Custody::kRemoved);
  note_level_moves(disk, *with_levels({stands, follows}), studio.world.now(), true);
  studio.world.run_for(1s);
  const ScheduleState state = schedule::Ledger::restore(disk.load(kHome)).value().state;
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(moved_breakaways(disk, kHome, state, studio.leaving_in(0s)), testing::Contains(kOutput)),
      "moved_breakaways");
}

TEST_F(Breakaway, KnownBugNeedsNoOrderOnceAReloadHasPutItsLevelBack) {
  restart_routers(with_levels({follows}));
  ASSERT_THAT(doubt(), HasSubstr("removed or reordered"));
  const ShowPtr whole = with_levels({follows, stands});
  for (const Id router : kHomesRouters) studio.cluster.machine(router).node()->reload(whole);
  studio.world.run_for(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(doubt(), IsEmpty()), "removed or reordered");
  restart_routers(whole);
  EXPECT_THAT(doubt(), IsEmpty());
  EXPECT_EQ(on_air(), (Sources{camera, sound, kFollow}));
}

/// A router that is off has two levels with addresses, and then starts on another file.
class BreakawayWithAddresses : public Breakaway {
 protected:
  void SetUp() override {
    studio.cluster.machine(kHomesRouters[0]).kill();
    ASSERT_FALSE(is_marked_by({follows, stands}, {5004, 5006}));
  }

  /// Its flows are made up, so no router can run it.
  ShowPtr sent_to(const std::vector<SoundLevel>& levels, const std::vector<std::uint16_t>& ports) const {
    Show show = *with_levels(levels);
    Output& output = show.outputs.at(kOutput);
    for (std::size_t place = 0; place < levels.size(); ++place) {
      RtpOutput& rtp = output.deliveries.at(0).rtp.emplace_back();
      rtp.flow = output.sound[place].flow = id_of(std::to_string(place));
      rtp.layers.emplace_back().port = ports[place];
    }
    return std::make_shared<const Show>(std::move(show));
  }

  bool is_marked_by(const std::vector<SoundLevel>& levels, const std::vector<std::uint16_t>& ports) {
    auto& disk = studio.cluster.disk(kHomesRouters[0]);
    note_level_moves(disk, *sent_to(levels, ports), studio.world.now(), true);
    studio.world.run_for(1s);
    return disk.load(kHome).custody == schedule::Custody::kLevelsMoved;
  }
};

TEST_F(BreakawayWithAddresses, IsMovedByASwapOfAddresses) {
  EXPECT_TRUE(is_marked_by({follows, stands}, {5006, 5004}));
}

TEST_F(BreakawayWithAddresses, IsMovedByASwapOfLevelsThoughOneAddressKeepsItsPlace) {
  EXPECT_TRUE(is_marked_by({stands, follows}, {5004, 5008}));
  ASSERT_FALSE(is_marked_by({follows, stands}, {5004, 5006}));
  EXPECT_TRUE(is_marked_by({stands, follows}, {5004, 5006}));
}

TEST_F(BreakawayWithAddresses, KnownBugIsNotMovedByAnEditOfALevelThatKeepsItsAddress) {
  const bool is_marked = is_marked_by({follows, follows, stands}, {5004, 5006, 5008});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_marked), "is_marked");
  EXPECT_TRUE(is_marked_by({follows, follows, stands}, {5006, 5004, 5008}));
}

TEST_F(BreakawayWithAddresses, KnownBugNeedsNoOrderAfterAPowerCutThatCameBeforeTheReloadOfAnEdit) {
  const std::vector edited{stands, stands, follows};
  for (const Id router : kHomesRouters) studio.cluster.machine(router).kill();
  for (const ShowPtr& show :
       {sent_to({follows, stands}, {5004, 5006}), sent_to(edited, {5004, 5006, 5008})}) {
    for (const Id router : kHomesRouters)
      note_level_moves(studio.cluster.disk(router), *show, studio.world.now(), true);
    studio.world.run_for(1s);
  }
  restart_routers(with_levels(edited));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(doubt(), IsEmpty()), "removed or reordered");
}

TEST_F(Breakaway, KnownBugKeepsOutNoRouterThatMissedEditsOfALevelWithNoAddress) {
  studio.cluster.machine(kHomesRouters[0]).kill();
  const std::array edits{with_levels({follows, follows}), with_levels({follows, follows, stands})};
  for (const ShowPtr& edit : edits) {
    for (const Id router : std::span(kHomesRouters).last(2))
      studio.cluster.machine(router).node()->reload(edit);
    studio.world.run_for(1s);
  }
  restart_routers(edits.back(), std::array{kHomesRouters[0]});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(doubt(), IsEmpty()), "removed or reordered");
}

/// The whole show is down twice, and every host's clock is ahead for the run in between.
template <int kSeconds>
class RanAhead : public Custody {
 protected:
  RanAhead()
      : Custody(fmt::format(R"({{ at_s = 2, for_s = 1, do = "kill", {0} }},
                               {{ at_s = 7, for_s = 1, do = "kill", {0} }},
                               {{ at_s = 2.5, for_s = 5, do = "clock_step", ms = {1}, {0} }})",
                            R"(node = ["a", "v1", "a/desk", "b/desk", "a/receiver"])", kSeconds * 1000)) {}
};
using AnHourAhead = RanAhead<3600>;
using HalfAMinuteAhead = RanAhead<30>;

TEST_F(AnHourAhead, AnOrderWindsTheScheduleBackAndKeepsAllItsWork) {
  const FrameNumber booking = book(2h);
  studio.world.run_for(12s);
  EXPECT_FALSE(studio.view().live);
  order();
  expect_all_kept(booking);
  const Answer take = studio.press(Take{to(4)});
  ASSERT_EQ(take.result, Result::kAck);
  EXPECT_EQ(studio.shown(take.frame), "v1/cam4");
  std::vector<FrameNumber> takes;
  for (const AsRun& row : studio.as_run(0, 100).value_or(std::vector<AsRun>())) {
    if (row.operator_name == "anna") takes.push_back(row.frame());
  }
  EXPECT_THAT(takes, testing::AllOf(testing::SizeIs(2), testing::Contains(take.frame)));
}

TEST_F(HalfAMinuteAhead, TheScheduleStartsByItselfOnceTimeHasCaughtUp) {
  const FrameNumber booking = book(2h);
  studio.world.run_for(32s);
  EXPECT_FALSE(studio.view().live);
  studio.world.run_for(8s);
  expect_all_kept(booking);
}

TEST_F(Custody, AnOrderThatIsLostIsSentAgainAndTheShowBeginsThen) {
  for (const Id router : {kHomesRouters[1], kHomesRouters[2]}) studio.cluster.disk(router).contents = {};
  restart_routers(studio.show);
  studio.world.run_for(10s);
  ASSERT_THAT(doubt(), HasSubstr("disks"));
  const FrameNumber ordered = studio.leaving_in(0s);
  const Machine* desk = &studio.cluster.machine(id_of("a/desk"));
  const ShowTime mended = studio.world.now() + 500ms;
  studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& /*batch*/) {
    return &sender != desk || studio.world.now() >= mended;
  };
  order();
  EXPECT_EQ(studio.shown(studio.leaving_in(1s)), "v1/cam2");
  EXPECT_GT(schedule::Ledger::restore(studio.cluster.disk(kHomesRouters[0]).load(kHome)).value().first,
            ordered);
  studio.world.tap = {};
}

/// A Scout, but for the media threads that a simulated machine insists on.
class Mute final : public Scout {
 public:
  using Scout::Scout;

  Actor& worker(int /*index*/) override { return idle_; }

 private:
  struct Idle final : Actor {
    void receive(MonoTime /*now*/, const Batch& /*batch*/) override {}
    MonoTime poll(MonoTime /*now*/) override { return kNever; }
  };

  Idle idle_;
};

TEST_F(Custody, RoutersThatAreOffAirConsentToNoEditAtTheLastOnesStart) {
  Machine& last = studio.cluster.machine(kHomesRouters[2]);
  last.kill();
  restart_routers(studio.show, std::span(kHomesRouters).first(2));
  const ShowPtr edited =
      parse_show(replaced(studio.staging.show_text(studio.staging.opening()), "cam4", "goal"));
  std::optional<RoutersWord> word;
  last.start<Mute>(studio.show).ask_routers(edited, Patience::kBrief, [&](const RoutersWord& said) {
    word = said;
  });
  studio.world.run_until([&] { return word.has_value(); }, 5s);
  EXPECT_THAT(word.value().refusal, HasSubstr("do not say"));
}

/// A production on the first three of six routers, and a file that moves it to the others.
class EarlierRouters : public testing::Test {
 protected:
  EarlierRouters() {
    spdlog::set_level(spdlog::level::off);
    world.run_for(2s);
    moved_text.insert(moved_text.find('\n', moved_text.find("[[production]]")),
                      "\nrouters = [\"a/r4\", \"a/r5\", \"a/r6\"]");
    moved = parse_show(moved_text);
  }

  static Id router(int number) { return id_of(fmt::format("a/r{}", number)); }

  void stop_all() {
    for (int number = 1; number <= 6; ++number) {
      cluster.machine(router(number)).kill();
      cluster.disk(router(number)).crash();
    }
    world.run_for(1s);
  }

  void start(const ShowPtr& show, int first, int last, Duration wait = 5s) {
    for (int number = first; number <= last; ++number)
      cluster.machine(router(number)).start<Router>(show, cluster.disk(router(number)));
    world.run_for(wait);
  }

  /// Whether the gateway, started on `last`, comes to know that the routers run `next`.
  bool follows(const Show& last, const ShowPtr& next, int first) {
    Machine& machine = cluster.machine(id_of("v1"));
    machine.kill();
    const auto is_taken = std::make_shared<bool>(false);
    machine.start<Venue>(std::make_shared<const Show>(last))
        .ask_routers(next, Patience::kUntilTaken,
                     [=](const RoutersWord& word) { *is_taken = word.is_taken; });
    world.run_for(10s);
    EXPECT_FALSE(*is_taken);
    start(next, first, first + 2, 10s);
    return *is_taken;
  }

  ShowPtr without_spares() const {
    Show last = *home;
    for (const int number : {4, 5, 6}) {
      last.nodes.erase(router(number));
      std::erase(last.node_order, router(number));
      std::erase(last.sites.at(id_of("a")).routers, router(number));
    }
    return std::make_shared<const Show>(std::move(last));
  }

  void move_as_if_new() {
    stop_all();
    for (const int number : {4, 5, 6}) cluster.disk(router(number)).contents = {};
  }

  bool knows_of_a_move(int number) {
    Machine& machine = cluster.machine(router(number));
    return std::ranges::any_of(machine.node()->status(machine.now()).alarms, [](const Alarm& alarm) {
      return alarm.text.find("has been on other routers") != std::string::npos;
    });
  }

  drill::Drill drill = drill::parse_drill(R"(
      video = { mbps = 0.1 }
      venue = [{ name = "v1", cameras = 1 }]
      hub = [{ name = "a", routers = 6 }]
      production = [{ name = "home", outputs = 1 }])");
  drill::Staging staging{drill};
  World world{staging.network()};
  drill::Record record;
  SimCluster cluster{drill, staging, world, record};
  ShowPtr home = staging.whole_show(staging.opening());
  std::string moved_text = staging.show_text(staging.opening());
  ShowPtr moved;
};

TEST_F(EarlierRouters, TellThreeNewMachinesThatItIsNoFirstStart) {
  move_as_if_new();
  start(moved, 1, 6);
  EXPECT_TRUE(knows_of_a_move(4));
}

TEST_F(EarlierRouters, KnownBugAreMissedByThreeNewMachinesWhileTheyAreOff) {
  move_as_if_new();
  start(moved, 4, 6);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(knows_of_a_move(4)), "knows_of_a_move");
}

TEST_F(EarlierRouters, ThatLackTheNewFileAcknowledgeNoTake) {
  const auto take = [&] {
    std::optional<Result> result;
    Desk& desk = *cluster.desk(id_of("a/desk"));
    desk.post([&](MonoTime now) {
      desk.submit(now,
                  {.operator_name = "anna", .sender = "anna", .production = kHome, .action = Take{to(1)}},
                  [&](const Answer& answer) { result = answer.result; });
    });
    world.run_until([&] { return result.has_value(); }, 1min);
    return result.value();
  };
  move_as_if_new();
  start(moved, 4, 6);
  ASSERT_NE(take(), Result::kAck);
  start(home, 1, 3);
  EXPECT_NE(take(), Result::kAck);
  EXPECT_TRUE(knows_of_a_move(1));
}

TEST_F(EarlierRouters, TellThreeThatWereOffThatItHasRunElsewhereSince) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  start(home, 1, 6);
  EXPECT_TRUE(knows_of_a_move(1));
}

TEST_F(EarlierRouters, OneDiskFromARehearsalHoldsUpNoStart) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  for (const int number : {5, 6}) cluster.disk(router(number)).contents = {};
  start(home, 1, 6);
  Machine& machine = cluster.machine(router(1));
  const Status status = machine.node()->status(machine.now());
  EXPECT_EQ(std::ranges::find(status.metrics, "schedule_on_time", &Metric::name)->value, 1);
}

// Expected to fail: their disks are just like those after a move, which must hold up the start.
TEST_F(EarlierRouters, KnownBugTwoDisksFromARehearsalHoldUpNoStart) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  cluster.disk(router(6)).contents = {};
  start(home, 1, 6);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(knows_of_a_move(1)), "knows_of_a_move");
}

/// The other three routers begin a production on a file that the first three have not taken.
class Spares : public EarlierRouters {
 protected:
  ShowPtr begin(const std::string& text) {
    move_as_if_new();
    start(home, 1, 3);
    ShowPtr next = parse_show(text);
    start(next, 4, 6);
    return next;
  }

  /// `is_taken` says what the receiver comes to know.
  void ask(const ShowPtr& next, Patience patience) {
    is_taken = false;
    cluster.machine(id_of("a/receiver")).node()->ask_routers(next, patience, [this](const RoutersWord& word) {
      is_taken = word.is_taken;
    });
    world.run_for(5s);
  }

  void stop_the_first_three() {
    for (const int number : {1, 2, 3}) cluster.machine(router(number)).kill();
    world.run_for(5s);
  }

  bool is_taken = false;
};

TEST_F(Spares, NeverSpeakForAProductionThatBothFilesHave) {
  const ShowPtr next = begin(staging.show_text(staging.opening()) + R"(
      [[production]]
      name = "final"
      outputs = 1
      routers = ["a/r4", "a/r5", "a/r6"])");
  ask(next, Patience::kBrief);
  EXPECT_FALSE(is_taken);
  ask(next, Patience::kUntilTaken);
  stop_the_first_three();
  EXPECT_FALSE(is_taken);
}

TEST_F(Spares, AreFollowedOnlyOnceTheProductionThatTheyReplaceIsOffAir) {
  const ShowPtr next = begin(replaced(moved_text, "\"home\"", "\"final\""));
  for (const Patience patience : {Patience::kBrief, Patience::kUntilTaken}) {
    ask(next, patience);
    EXPECT_FALSE(is_taken);
  }
  stop_the_first_three();
  EXPECT_TRUE(is_taken);
  ask(next, Patience::kBrief);
  EXPECT_TRUE(is_taken);
}

TEST_F(EarlierRouters, AreWaitedForIfTheyStartAMomentLater) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  start(home, 1, 3, 1s);
  start(home, 4, 6);
  EXPECT_TRUE(knows_of_a_move(1));
}

TEST_F(EarlierRouters, AreWaitedForWhileTheyAskAboutTheirShowFile) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  for (const int number : {4, 5, 6}) cluster.machine(router(number)).start<Mute>(moved);
  start(home, 1, 3, 3s);
  start(home, 4, 6);
  EXPECT_TRUE(knows_of_a_move(1));
}

TEST_F(EarlierRouters, ThatAreDeadLetPicturesComeBackWithinFourSeconds) {
  stop_all();
  start(home, 1, 3, 0s);
  const FrameNumber frame = home->productions.at(kHome).first_due_from(home->rate, world.now() + 3500ms);
  world.run_for(4s);
  const auto& rows = record.streams.at({kOutput, id_of("a/receiver")}).rows;
  const auto row = std::ranges::find(rows, frame, &drill::Row::frame);
  EXPECT_TRUE(row != rows.end() && row->picture);
}

TEST_F(EarlierRouters, TellTwoThatHaveLongWaitedForTheThird) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  start(home, 1, 2, 1min);
  start(home, 3, 6);
  EXPECT_TRUE(knows_of_a_move(1));
}

TEST_F(EarlierRouters, AnswerThoughACrashHoldsThemOnTheirOwnFile) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  start(moved, 4, 6);
  start(home, 1, 3);
  EXPECT_TRUE(knows_of_a_move(1));
}

TEST_F(EarlierRouters, TellOfALockThatWasLeftUnderAnotherName) {
  Desk& desk = *cluster.desk(id_of("a/desk"));
  desk.post([&](MonoTime now) {
    desk.submit(now,
                {.operator_name = "anna", .sender = "anna", .production = kHome, .action = Lock{kOutput}},
                [](const Answer& /*answer*/) {});
  });
  world.run_for(1s);
  stop_all();
  start(parse_show(replaced(moved_text, "\"home\"", "\"final\"")), 1, 6);
  EXPECT_TRUE(knows_of_a_move(4));
}

// Expected to fail: journal/bug-moving-back-wakes-a-schedule.md shows why.
TEST_F(EarlierRouters, KnownBugThatStayOffKeepAnOldScheduleFromWaking) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  start(home, 1, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(knows_of_a_move(1)), "knows_of_a_move");
}

TEST_F(EarlierRouters, AreLeftByAGatewayWhoseFileLacksTheNewOnes) {
  move_as_if_new();
  EXPECT_TRUE(follows(*without_spares(), moved, 4));
}

TEST_F(EarlierRouters, ThatRunAreNotLeftForStrangersThatBeganAfresh) {
  move_as_if_new();
  const ShowPtr last = without_spares();
  start(last, 1, 3);
  start(moved, 4, 6);
  Machine& gateway = cluster.machine(id_of("v1"));
  gateway.kill();
  gateway.start<Venue>(last);
  const auto followers = std::make_shared<std::set<Id>>();
  for (const Id asker : {id_of("v1"), router(1)}) {
    cluster.machine(asker).node()->ask_routers(moved, Patience::kUntilTaken, [=](const RoutersWord& word) {
      if (word.is_taken) followers->insert(asker);
    });
  }
  world.run_for(10s);
  EXPECT_THAT(*followers, IsEmpty());
}

TEST_F(EarlierRouters, ThatAreStillStartingAreNotLeftForStrangers) {
  move_as_if_new();
  start(moved, 4, 6);
  const ShowPtr last = without_spares();
  for (const int number : {1, 2, 3}) cluster.machine(router(number)).start<Mute>(last);
  Machine& gateway = cluster.machine(id_of("v1"));
  gateway.kill();
  std::optional<RoutersWord> word;
  gateway.start<Mute>(last).ask_routers(moved, Patience::kBrief,
                                        [&](const RoutersWord& said) { word = said; });
  world.run_until([&] { return word.has_value(); }, 5s);
  EXPECT_FALSE(word.value().is_taken);
}

TEST_F(EarlierRouters, FollowStrangersOnceTheirReceiverHas) {
  move_as_if_new();
  const ShowPtr last = without_spares();
  Node& receiver = *cluster.machine(id_of("a/receiver")).node();
  receiver.reload(last);
  cluster.machine(id_of("a/desk")).node()->reload(last);
  start(moved, 4, 6);
  start(last, 1, 3);
  const auto followers = std::make_shared<std::set<Id>>();
  for (const Id asker : {id_of("a/desk"), router(1)}) {
    cluster.machine(asker).node()->ask_routers(moved, Patience::kUntilTaken, [=](const RoutersWord& word) {
      if (word.is_taken) followers->insert(asker);
    });
  }
  world.run_for(5s);
  EXPECT_THAT(*followers, IsEmpty());
  receiver.reload(moved);
  world.run_for(2s);
  EXPECT_THAT(*followers, testing::SizeIs(2));
}

// Expected to fail: a receiver that is slow to return from a power cut is just as silent.
TEST_F(EarlierRouters, KnownBugFollowStrangersIfTheirReceiverIsGone) {
  move_as_if_new();
  cluster.machine(id_of("a/receiver")).kill();
  start(moved, 4, 6);
  start(without_spares(), 1, 3);
  const auto is_taken = std::make_shared<bool>(false);
  cluster.machine(router(1)).node()->ask_routers(moved, Patience::kUntilTaken,
                                                 [=](const RoutersWord& word) { *is_taken = word.is_taken; });
  world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(*is_taken), "is_taken");
}

// Expected to fail: the receiver waits for its routers, and they for it.
TEST_F(EarlierRouters, KnownBugFollowStrangersThoughTheirReceiverReturnsWithThem) {
  move_as_if_new();
  const ShowPtr last = without_spares();
  const std::array hub{id_of("a/receiver"), id_of("a/desk"), router(1), router(2), router(3)};
  for (const Id node : std::span(hub).first(2)) cluster.machine(node).node()->reload(last);
  start(moved, 4, 6);
  start(last, 1, 3);
  const auto followers = std::make_shared<std::set<Id>>();
  for (const Id asker : hub) {
    cluster.machine(asker).node()->ask_routers(moved, Patience::kUntilTaken, [=](const RoutersWord& word) {
      if (word.is_taken) followers->insert(asker);
    });
  }
  world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(*followers, testing::Not(IsEmpty())), "followers");
  cluster.machine(hub[0]).node()->reload(moved);
  world.run_for(2s);
  EXPECT_TRUE(followers->contains(router(1))) << "the receiver was all that held it";
}

TEST_F(EarlierRouters, ThatAreHeldOnTheOldFileTellStrangersThatItIsNoFirstStart) {
  move_as_if_new();
  start(without_spares(), 1, 3, 0s);
  for (const int number : {1, 2, 3})
    cluster.machine(router(number)).node()->ask_routers(moved, Patience::kUntilTaken, [](const RoutersWord&) {
    });
  start(moved, 4, 6, 10s);
  EXPECT_TRUE(knows_of_a_move(4));
}

TEST_F(EarlierRouters, AreFoundAtTheirNewAddressesByAGatewayThatDialsOut) {
  stop_all();
  Show next = *home;
  for (Endpoint& path : next.nodes.at(id_of("v1")).paths) path.address = {};
  Show last = *home;
  ++last.digest;
  for (auto& [id, node] : last.nodes) {
    for (Endpoint& path : node.paths) path.address.port += node.role == Role::kVenue ? 0 : 50;
  }
  EXPECT_TRUE(follows(last, std::make_shared<const Show>(next), 1));
}

TEST_F(EarlierRouters, HoldUpNoRestartOfTheRoutersThatCameAfterThem) {
  move_as_if_new();
  start(moved, 4, 6);
  stop_all();
  start(moved, 1, 6);
  EXPECT_FALSE(knows_of_a_move(4));
}

TEST_F(EarlierRouters, ThatComeBackOnTheOldFileLearnThatTheNewOneIsOnAir) {
  const auto is_taken = [&](Id asker) {
    std::optional<RoutersWord> word;
    cluster.machine(asker).node()->ask_routers(moved, Patience::kBrief,
                                               [&](const RoutersWord& said) { word = said; });
    world.run_until([&] { return word.has_value(); }, 5s);
    return word.value().is_taken;
  };
  move_as_if_new();
  start(moved, 4, 5);
  EXPECT_FALSE(is_taken(id_of("v1")));
  start(moved, 6, 6);
  start(home, 1, 3);
  for (const Id asker : {id_of("v1"), router(1), id_of("a/desk")}) EXPECT_TRUE(is_taken(asker));
}

}  // namespace
}  // namespace framelock::sim
