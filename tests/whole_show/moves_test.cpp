// Seats that change hands: moves, spares, and orders off routers that have gone (docs/moves.md).
#include <gtest/gtest-spi.h>

#include "changes.h"
#include "node/seatings.h"
#include "show/placing/seats.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Names kOthers{"a/r4", "a/r5", "a/r6"};
const Names kInB{"b/r1", "b/r2", "b/r3"};
const Id kOtherOutput = id_of("other/out1");

/// "home" is on a/r1 to a/r3, and has a camera that is not its first, a lock and a booking. Twin receivers
/// get sound too.
class Stage {
 public:
  explicit Stage(int in_a = 6, int in_b = 0, const std::string& more = "", int seed = 1, int receivers = 1)
      : studio(drill::parse_drill(fmt::format(R"(seed = {}
          video = {{ mbps = 0.1, sound_channels = {} }}
          venue = [{{ name = "v1", cameras = 4 }}]
          hub = [{{ name = "a", routers = {}, receivers = {} }}, {{ name = "b", routers = {} }}]
          network = {{ delay_ms = 40, loss = 0 }}
          production = [{{ name = "home", outputs = 3, survive = "router", delay_ms = 300 }}{}])",
                                              seed, receivers - 1, in_a, receivers, in_b, more))) {
    cuts.push_back(studio.press(Take{to(4)}).frame);
    studio.press(Lock{kOutput});
    booking = book(studio, to(3), 2h);
    studio.world.run_for(1s);
    first = studio.leaving_in(0s);
  }

  std::string with_line(const std::string& line) const {
    return std::string(opening).insert(opening.find("output = ["), line + "\n");
  }
  static std::string routers_line(const Names& routers) {
    return fmt::format(R"(routers = ["{}"])", fmt::join(routers, R"(", ")"));
  }
  std::string on(const Names& routers) const { return with_line(routers_line(routers)); }
  void apply(const std::string& text, Insistence insistence = Insistence::kAsk) {
    const ApplyAnswer answer = apply_text(studio, text, insistence, "b/desk");
    EXPECT_EQ(answer.result, ApplyResult::kApplied) << testing::PrintToString(answer.objections);
  }
  Names everyone() const {
    Names names;
    for (const auto& [id, node] : studio.show->nodes) names.push_back(node.name);
    return names;
  }
  /// As a desk knows them, sorted.
  Names seats(Id schedule = kHome) const {
    const Show& show = studio.desk("b").show();
    Names names;
    for (const Id router : schedule == kHome ? show.productions.at(kHome).routers : show.catalogue)
      names.push_back(show.name_of(router));
    std::ranges::sort(names);
    return names;
  }
  void await_seats(const Names& routers, Duration limit = 25s) {
    studio.world.run_until([&] { return seats() == routers; }, limit);
    EXPECT_EQ(seats(), routers);
    studio.world.run_for(3s);
  }
  /// Returns how long that took.
  Duration await_next_seat() {
    return studio.world.run_until([this, before = seats()] { return seats() != before; }, 20s);
  }
  void order() {
    studio.desk("b").post([this](MonoTime now) { studio.desk("b").order_start(now, kHome); });
    studio.world.run_for(7s);
  }
  double metric(const std::string& node, std::string_view name) const {
    Machine& machine = machine_of(studio, node);
    const Status status = machine.node()->status(machine.now());
    const auto found = std::ranges::find(status.metrics, name, &Metric::name);
    return found != status.metrics.end() ? found->value : -1;
  }
  std::vector<FrameNumber> logged() {
    std::vector<FrameNumber> frames;
    for (const AsRun& row : studio.as_run(0, 1000).value_or(std::vector<AsRun>())) {
      if (row.operator_name == "anna") frames.push_back(row.frame());
    }
    return frames;
  }

  void expect_no_repeat() const {
    for (const Id output : studio.show->productions.at(kHome).outputs) {
      const auto& rows = studio.record.streams.at({output, id_of("a/receiver")}).rows;
      std::vector<FrameNumber> repeats;
      for (const drill::Row& row : rows) {
        if (row.frame >= first && !row.picture) repeats.push_back(row.frame);
      }
      EXPECT_THAT(repeats, IsEmpty()) << studio.show->name_of(output);
      EXPECT_EQ(rows.back().frame - rows.front().frame + 1, std::ssize(rows)) << "none is skipped";
    }
  }
  void expect_schedule_kept() {
    EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam4");
    const Watched watched = studio.view("b");
    ASSERT_TRUE(watched.live);
    EXPECT_EQ(watched.view->outputs.at(kOutput).locked_by, "anna");
    EXPECT_TRUE(watched.view->outputs.at(kOutput).cuts.contains(booking));
  }
  void expect_all_kept() {
    expect_schedule_kept();
    EXPECT_EQ(logged(), cuts);
  }
  /// Cuts to and fro, by cold cameras, and ends on the camera that it began with.
  void cut_until(const Names& routers) {
    for (int round = 0; round < 60 && seats() != routers; ++round) {
      for (const int camera : {1 + round % 3, 4}) {
        const Answer answer = studio.press(Take{to(camera)});
        ASSERT_EQ(answer.result, Result::kAck);
        EXPECT_EQ(studio.shown(cuts.emplace_back(answer.frame)), fmt::format("v1/cam{}", camera));
      }
    }
  }

  Studio studio;
  std::string opening = text_at(studio);
  std::vector<FrameNumber> cuts;
  FrameNumber booking = 0;
  FrameNumber first = 0;
};

class Moves : public testing::Test, public Stage {};

class MovesBetweenHubs : public testing::Test, public Stage {
 protected:
  MovesBetweenHubs() : Stage(3, 3) {}
  /// Stops the first routers, and gives the second the production and the catalogue. It then needs an order.
  void abandon(const Names& dead, const Names& routers) {
    stop(studio, dead);
    apply(on(routers) + "\n[catalogue]\n" + routers_line(routers), Insistence::kOrderCatalogue);
    studio.world.run_for(5s);
  }
};

class Spares : public testing::Test, public Stage {
 protected:
  Spares() : Stage(5) {}
  void lose_first_router() {
    stop(studio, {"a/r1"});
    await_seats(with_spare, 33s);
  }
  const Names with_spare{"a/r2", "a/r3", "a/r4"};
};

TEST_F(Moves, TakeTheScheduleTheLogAndTheCatalogueAlongAndCostNoFrame) {
  apply(on(kOthers));
  cut_until(kOthers);
  await_seats(kOthers);
  stop(studio, kRouters);
  studio.world.run_for(3s);
  expect_all_kept();
  expect_no_repeat();
  EXPECT_EQ(seats(kReservedId), kOthers);
  apply(with_camera(on(kOthers), 5));
}

TEST_F(Moves, ThereAndBackKeepWhatWasDoneMeanwhile) {
  apply(on(kOthers));
  await_seats(kOthers);
  studio.press(CancelAt{booking});
  const FrameNumber cancelled = std::exchange(booking, book(studio, to(2), 3h));
  apply(on(kRouters));
  cut_until(kRouters);
  await_seats(kRouters);
  stop(studio, kOthers);
  expect_all_kept();
  expect_no_repeat();
  EXPECT_FALSE(studio.view().view->outputs.at(kOutput).cuts.contains(cancelled));
}

TEST_F(Moves, CanBeCalledOffHalfWay) {
  apply(on(kOthers));
  studio.world.run_until([&] { return seats() != kRouters; }, 10s);
  apply(on(kRouters));
  await_seats(kRouters);
  expect_all_kept();
  expect_no_repeat();
}

TEST_F(Moves, ToRoutersThatOverlapInAnotherOrderCostNoFrame) {
  apply(on({"a/r2", "a/r3", "a/r4"}));
  await_seats({"a/r2", "a/r3", "a/r4"});
  expect_no_repeat();
  const ShowPtr file = read_show(*studio.desk().version());
  for (const auto& [id, output] : studio.desk().show().outputs)
    EXPECT_EQ(output.replicas, file->outputs.at(id).replicas);
}

TEST_F(Moves, LeaveEachNewcomerOnAirForTheDelayAndMoreBeforeTheNextSeat) {
  begin_apply(studio, on(kOthers));
  await_next_seat();
  EXPECT_GT(await_next_seat(), 1700ms);
  EXPECT_LT(await_next_seat(), 2500ms);
}

TEST_F(Moves, WaitForAReceiverThatHasYetToHearOfTheLastSeat) {
  studio.world.run_for(10s);
  // It then knows of a later claim than any router does, so it passes over the next.
  Seatings& known = machine_of(studio, "a/receiver").node()->seatings();
  Seating ahead = known.of(kHome);
  ahead.since = studio.leaving_in(6s);
  known.learn(kHome, ahead);
  begin_apply(studio, on(kOthers));
  await_next_seat();
  studio.world.run_for(8s);
  EXPECT_THAT(seats(), ElementsAre("a/r2", "a/r3", "a/r4"));
  expect_no_repeat();
}

TEST_F(Moves, CallBackALeaverWhoseLeavingAPowerCutUndid) {
  begin_apply(studio, on(kOthers));
  const auto has_left = [&] {
    return !is_among(machine_of(studio, "a/r1").node()->seatings().of(kHome).routers, id_of("a/r1"));
  };
  studio.world.run_until([&] { return version_at(studio, "a/r2") > 1 && version_at(studio, "a/r4") > 1; },
                         5s);
  Disk& stayers = studio.cluster.disk(id_of("a/r2"));
  Disk& leavers = studio.cluster.disk(id_of("a/r1"));
  std::array<schedule::Stored, 2> before;
  while (!has_left()) {
    before = {stayers.contents.schedules[kHome], leavers.contents.schedules[kHome]};
    studio.world.run_for(1ms);
  }
  // Each disk gets the word of the seats, and then the power goes before it gets the claim.
  studio.world.run_for(100ms);
  stop(studio, everyone());
  stayers.contents.schedules[kHome] = before[0];
  leavers.contents.schedules[kHome] = before[1];
  start(studio, {"a/r1", "a/r2", "v1", "a/receiver", "a/desk", "b/desk"});
  studio.world.run_for(12s);
  expect_schedule_kept();
}

TEST_F(Moves, WaitForARouterThatIsOffAndSayWhy) {
  stop(studio, {"a/r5"});
  apply(on(kOthers));
  studio.world.run_for(25s);
  EXPECT_THAT(seats(), ElementsAre("a/r2", "a/r4", "a/r6"));
  EXPECT_THAT(alarms(studio, "a/r4", "seats_differ"), HasSubstr("a/r5 does not answer"));
  start(studio, {"a/r5"});
  await_seats(kOthers);
  EXPECT_THAT(alarms(studio, "a/r4", "seats_differ"), IsEmpty());
  expect_no_repeat();
}

TEST_F(Moves, WaitForRoutersThatDoNotReachTheVenue) {
  studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    const auto& paths = machine_of(studio, "v1").config().paths;
    return std::ranges::count(kOthers, sender.config().name) == 0 ||
           std::ranges::count(paths, batch.peer, &Endpoint::address) == 0;
  };
  studio.world.run_for(10s);
  apply(on(kOthers));
  studio.world.run_for(17s);
  EXPECT_EQ(seats(), kRouters);
  EXPECT_THAT(alarms(studio, "a/r1", "seats_differ"), HasSubstr("a/r4 does not reach v1"));
  EXPECT_THAT(alarms(studio, "a/r4", "start_needs_order"), IsEmpty());
  order();
  expect_all_kept();
  expect_no_repeat();
}

TEST_F(Moves, LeaveTheLogOnTwoOfTheSeatsAtEveryMoment) {
  // The schedule itself carries its last rows until it has changed twice.
  for (const bool locked : {false, true}) {
    studio.world.run_for(4s);
    studio.press(Lock{kOutput, locked});
  }
  for (const std::string& router : kRouters) studio.cluster.disk(id_of(router)).holds_up_reads = true;
  apply(on(kOthers));
  studio.world.run_for(20s);
  EXPECT_THAT(seats(), ElementsAre("a/r2", "a/r3", "a/r4"));
  EXPECT_THAT(alarms(studio, "a/r4", "seats_differ"), HasSubstr("lacks part of the as-run log"));
  for (const std::string& router : kRouters) studio.cluster.disk(id_of(router)).holds_up_reads = false;
  await_seats(kOthers, 1min);
  stop(studio, kRouters);
  expect_all_kept();
}

TEST_F(Moves, ReachNodesThatWereOffThroughout) {
  const Names away{"a/r1", "a/receiver", "a/desk", "v1"};
  stop(studio, away);
  apply(on(kOthers));
  await_seats(kOthers);
  stop(studio, kRouters);
  start(studio, away);
  studio.world.run_for(6s);
  expect_all_kept();
  EXPECT_EQ(metric("a/r1", "schedule_votes"), -1);
  EXPECT_EQ(studio.shown(studio.press(Take{to(2)}).frame), "v1/cam2");
}

TEST_F(Moves, LeaveBehindARouterThatWasPausedThroughout) {
  machine_of(studio, "a/r2").pause();
  apply(on(kOthers));
  await_seats(kOthers);
  machine_of(studio, "a/r2").resume();
  studio.world.run_for(3s);
  EXPECT_EQ(metric("a/r2", "schedule_votes"), -1);
  expect_all_kept();
  expect_no_repeat();
}

TEST_F(Moves, AreNotUndoneByOldRoutersOnDisksFromBefore) {
  std::map<std::string, Disk::Contents> before;
  for (const std::string& router : kRouters) before[router] = studio.cluster.disk(id_of(router)).contents;
  apply(on(kOthers));
  await_seats(kOthers);
  booking = book(studio, to(2), 3h);
  stop(studio, kRouters);
  for (const std::string& router : kRouters) studio.cluster.disk(id_of(router)).contents = before[router];
  start(studio, kRouters);
  studio.world.run_for(8s);
  EXPECT_EQ(seats(), kOthers);
  expect_all_kept();
  expect_no_repeat();
}

TEST_F(Moves, OutlastAPowerCutAfterWhichOnlyTwoOfTheNewRoutersStart) {
  apply(on(kOthers));
  await_seats(kOthers);
  stop(studio, everyone());
  start(studio, {"a/r4", "a/r5", "v1", "a/receiver", "a/desk", "b/desk"});
  studio.world.run_for(10s);
  expect_all_kept();
}

TEST_F(Moves, AreRefusedIfTheFileAlsoRemovesTwoOfTheRoutersThatHaveSeats) {
  ShowFile file = studio.cluster.engineer().approve(*studio.desk().version(), on(kOthers), Insistence::kAsk);
  file.pins.workers.erase(id_of("a/r1"));
  EXPECT_THAT(studio.desk().seatings().lost_by(file.pins, file.approval), IsEmpty());
  file.pins.workers.erase(id_of("a/r3"));
  studio.cluster.engineer().sign(file);
  auto answer = std::make_shared<std::optional<ApplyAnswer>>();
  studio.desk().apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
  EXPECT_THAT(await(studio, answer).objections,
              ElementsAre(HasSubstr("home is held by a/r1 and a/r3"), HasSubstr("catalogue is held by")));
}

TEST_F(Moves, AreRefusedIfTheFileRemovesARouterWhileTheLastToGoStillHasItsSeat) {
  Seatings& known = studio.desk().seatings();
  Seating seating = known.of(kHome);
  ++seating.since;
  seating.routers[0] = id_of("a/gone");
  known.learn(kHome, seating);
  studio.world.run_for(100ms);
  Pins pins = studio.desk().version()->file.pins;
  EXPECT_THAT(known.lost_by(pins, {}), IsEmpty());
  pins.workers.erase(id_of("a/r2"));
  EXPECT_THAT(known.lost_by(pins, {}), ElementsAre(HasSubstr("home is held by a/r2")));
}

/// A fault comes this long after the move's first, second or third claim has been committed.
class MoveThatMeetsAFault : public testing::TestWithParam<std::tuple<int, int>>, public Stage {
 protected:
  MoveThatMeetsAFault() {
    const auto [claim, lag_ms] = GetParam();
    begin_apply(studio, on(kOthers));
    const auto newcomers = [&] {
      const Routers routers = machine_of(studio, "a/r3").node()->seatings().of(kHome).routers;
      return std::ranges::count_if(kOthers, [&](const auto& name) { return is_among(routers, id_of(name)); });
    };
    EXPECT_LT(studio.world.run_until([&, least = claim] { return newcomers() >= least; }, 20s), 20s);
    studio.world.run_for(lag_ms * 1ms);
  }
  void expect_move_to_end() {
    studio.world.run_for(5s);
    await_seats(kOthers);
    stop(studio, kRouters);
    expect_all_kept();
    EXPECT_THAT(studio.cluster.exits, IsEmpty());
  }
};

TEST_P(MoveThatMeetsAFault, GoesOnAfterAPowerCut) {
  restart(studio, everyone());
  expect_move_to_end();
}

TEST_P(MoveThatMeetsAFault, CostsNoFrameIfTheNewcomerCrashes) {
  restart(studio, {kOthers.at(std::get<0>(GetParam()) - 1)});
  expect_move_to_end();
  expect_no_repeat();
}

TEST_P(MoveThatMeetsAFault, GoesOnAfterAStayerHasCrashed) {
  restart(studio, {std::get<0>(GetParam()) == 1 ? "a/r2" : "a/r4"});
  expect_move_to_end();
}

INSTANTIATE_TEST_SUITE_P(Stages, MoveThatMeetsAFault,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(0, 5, 100, 900)));

TEST_F(MovesBetweenHubs, CostNoFrameAndTheLeadLeasesAndWindowFollow) {
  EXPECT_EQ(metric("a/r1", "schedule_lease_holders"), 1);
  apply(on(kInB));
  cut_until(kInB);
  await_seats(kInB);
  studio.world.run_for(6s);
  EXPECT_EQ(metric("b/r1", "schedule_lease_holders"), 0);
  EXPECT_DOUBLE_EQ(metric("b/r1", "schedule_lead_seconds"), 0.03);
  EXPECT_DOUBLE_EQ(metric("a/receiver", "output_playout_seconds"), 0.37);
  expect_all_kept();

  apply(on(kRouters));
  cut_until(kRouters);
  await_seats(kRouters);
  EXPECT_EQ(metric("a/r1", "schedule_lease_holders"), 1);
  expect_all_kept();
  expect_no_repeat();
  const auto& rows = studio.record.streams.at({kOutput, id_of("a/receiver")}).rows;
  EXPECT_LT(rows.back().at - studio.show->rate.capture(rows.back().frame), 312ms);
  for (std::size_t at = 1; at < rows.size(); ++at) ASSERT_LT(abs(rows[at].at - rows[at - 1].at - 20ms), 3ms);
}

TEST_F(MovesBetweenHubs, BeginOnceTheWindowIsLongEnough) {
  begin_apply(studio, on(kInB));
  await_next_seat();
  const drill::Row& last = studio.record.streams.at({kOutput, id_of("a/receiver")}).rows.back();
  EXPECT_GT(last.at - studio.show->rate.capture(last.frame), 368ms);
}

TEST(MovesBetweenHubsWithTwinReceivers, KeepBothLegsWholeAndInStep) {
  Stage stage(3, 3, "", 1, 2);
  for (const Names& routers : {kInB, kRouters}) {
    stage.apply(stage.on(routers));
    stage.cut_until(routers);
    stage.await_seats(routers);
  }
  for (const Id flow : stage.studio.show->outputs.at(kOutput).flows()) {
    std::map<FrameNumber, std::vector<ShowTime>> played;
    for (const char* twin : {"a/receiver", "a/receiver2"}) {
      for (const drill::Row& row : stage.studio.record.streams.at({flow, id_of(twin)}).rows) {
        if (row.picture) played[row.frame].push_back(row.at);
      }
    }
    for (FrameNumber frame = stage.first; frame < stage.studio.leaving_in(-200ms); ++frame) {
      ASSERT_EQ(played[frame].size(), 2) << frame;
      ASSERT_LT(abs(played[frame][0] - played[frame][1]), 1ms) << frame;
    }
  }
}

class MovesBetweenHubsUnderCuts : public testing::TestWithParam<int> {};

TEST_P(MovesBetweenHubsUnderCuts, CostNoFrame) {
  Stage stage(3, 3, "", GetParam());
  for (const Names& routers : {kInB, kRouters}) {
    stage.apply(stage.on(routers));
    stage.cut_until(routers);
    stage.await_seats(routers);
  }
  stage.expect_no_repeat();
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovesBetweenHubsUnderCuts, testing::Range(2, 18));

TEST(MovesBesideAnotherProduction, CostItNoFrameAndNoSeat) {
  Stage stage(3, 3, R"(, { name = "other", outputs = 1, survive = "router" })");
  const Seating before = stage.studio.desk().seatings().of(id_of("other"));
  stage.apply(stage.on(kInB));
  stage.await_seats(kInB);
  stage.expect_no_repeat();
  EXPECT_EQ(repeats_from(stage.studio, stage.first, kOtherOutput), 0);
  EXPECT_EQ(stage.studio.desk().seatings().of(id_of("other")), before);
}

TEST_F(MovesBetweenHubs, OffDeadRoutersTakeAnOrderAndThoseDoNotWakeItWhenTheyReturn) {
  abandon(kRouters, kInB);
  EXPECT_FALSE(studio.view("b").live);
  EXPECT_THAT(alarms(studio, "b/r1", "start_needs_order"),
              HasSubstr("loses the cameras, bookings and locks"));
  order();
  const FrameNumber cut = studio.press(Take{to(2)}).frame;
  EXPECT_EQ(studio.shown(first = cut), "v1/cam2");

  start(studio, kRouters);
  studio.world.run_for(40s);
  expect_no_repeat();
  EXPECT_EQ(metric("a/r1", "schedule_votes"), -1);
  EXPECT_THAT(logged(), ElementsAre(cuts.front(), cut));
  EXPECT_EQ(studio.as_run(0, 1000).value().back().frame(), cut);
  restart(studio, everyone());
  studio.world.run_for(3s);
  EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam2");
}

TEST_F(MovesBetweenHubs, LeaveOldRoutersNothingToStartThoughTheyReachOnlyTheReceiver) {
  abandon(kRouters, kInB);
  order();
  stop(studio, kInB);
  stop(studio, {"a/desk", "b/desk"});
  start(studio, kRouters);
  studio.world.run_for(8s);
  EXPECT_EQ(metric("a/r1", "schedule_joins_total"), 0);
}

TEST_F(MovesBetweenHubs, LeaveOldRoutersNothingToStartThoughTheNewOnesAreSlowToAnswer) {
  const Names desks{"a/desk", "b/desk"};
  const auto before_the_move = studio.cluster.disk(id_of("a/desk")).contents;
  abandon(kRouters, kInB);
  order();
  // Only the new routers are left to tell of the move.
  stop(studio, {"a/receiver", "v1"});
  stop(studio, desks);
  for (const std::string& desk : desks) studio.cluster.disk(id_of(desk)).contents = before_the_move;
  isolate(studio, kInB, 950ms);
  start(studio, desks);
  start(studio, kRouters);
  for (int look = 0; look < 400; ++look) {
    studio.world.run_for(10ms);
    ASSERT_LE(metric("a/r1", "schedule_joins_total"), 0) << look;
  }
}

TEST_F(MovesBetweenHubs, LeaveOldRoutersNothingToStartThoughTheyReachTheDesks) {
  abandon(kRouters, kInB);
  order();
  stop(studio, kInB);
  start(studio, kRouters);
  for (int look = 0; look < 800; ++look) {
    studio.world.run_for(10ms);
    ASSERT_LE(metric("a/r1", "schedule_joins_total"), 0);  // -1 if it has no such metric.
  }
}

TEST_F(MovesBetweenHubs, ByOrdersToAndFroLeaveTheLogInDoubtUntilEachStayHasBeenCopied) {
  for (const auto& [dead, routers] : {std::pair(kRouters, kInB), {kInB, kRouters}, {kRouters, kInB}}) {
    abandon(dead, routers);
    order();
    studio.shown(cuts.emplace_back(studio.press(Take{to(std::ssize(cuts) % 2 == 0 ? 3 : 2)}).frame));
    EXPECT_EQ(studio.as_run(0, 1000), std::nullopt) << cuts.size();
    start(studio, dead);
    studio.world.run_for(35s);
    EXPECT_EQ(logged(), cuts);
  }
}

TEST_F(MovesBetweenHubs, ByOrdersToAndFroLeaveTheLogInDoubtIfNoDiskRecallsTheStayBetween) {
  abandon(kRouters, kInB);
  order();
  studio.shown(studio.press(Take{to(2)}).frame);
  stop(studio, kInB);
  start(studio, kRouters);
  studio.world.run_for(10s);
  abandon({}, kRouters);
  order();
  const Answer take = studio.press(Take{to(1)});
  ASSERT_EQ(take.result, Result::kAck);
  const Names emptied{"b/r1", "b/r2", "b/r3", "a/desk", "b/desk"};
  stop(studio, emptied);
  for (const std::string& node : emptied) studio.cluster.disk(id_of(node)).contents = {};
  start(studio, emptied);
  studio.world.run_for(70s);
  EXPECT_FALSE(studio.as_run(0, 1000));
  EXPECT_THAT(studio.as_run(take.frame, 1000), testing::Optional(testing::SizeIs(1)));
}

TEST_F(Moves, ByAnOrderLeaveTheLogInDoubtThoughNothingThatRunsHasHeardOfTheOldRouters) {
  const Buffer version = encode(*studio.desk().version());
  stop(studio, everyone());
  const Names fresh{"a/r1", "a/r4", "a/r5", "a/r6", "a/desk", "b/desk"};
  for (const std::string& node : fresh) {
    Disk::Contents& disk = studio.cluster.disk(id_of(node)).contents = {};
    disk.records.put(std::string(kVersionRecord), version);
  }
  restart(studio, fresh);
  apply(on(kOthers), Insistence::kOrderCatalogue);
  studio.world.run_for(5s);
  order();
  const Answer take = studio.press(Take{to(2)});
  ASSERT_EQ(take.result, Result::kAck);
  studio.world.run_for(3s);
  EXPECT_EQ(studio.as_run(0, 1000), std::nullopt);
  EXPECT_THAT(studio.as_run(take.frame, 1000), testing::Optional(testing::SizeIs(1)));
}

TEST(MovesAfterAnOrder, DoNotWaitForTheLogOfTheDeadRouters) {
  Stage stage(3, 4);
  stop(stage.studio, kRouters);
  const std::string catalogue = "\n[catalogue]\n" + Stage::routers_line(kInB);
  stage.apply(stage.on(kInB) + catalogue, Insistence::kOrderCatalogue);
  stage.order();
  const Names next{"b/r2", "b/r3", "b/r4"};
  stage.apply(stage.on(next) + catalogue);
  stage.await_seats(next);
}

/// The catalogue is on the other routers from the start.
class MovesOffAir : public Moves {
 protected:
  MovesOffAir() {
    apply(opening += "\n[catalogue]\nrouters = [\"a/r4\", \"a/r5\", \"a/r6\"]\n");
    studio.world.run_for(12s);
    EXPECT_EQ(seats(kReservedId), kOthers);
  }
  /// a/r1 and a/r2 die with a cut that a/r3 lacks.
  void lose_two_while_the_third_lags() {
    isolate(studio, {"a/r3"}, 5s);
    studio.world.run_for(1s);
    const Answer take = studio.press(Take{to(2)});
    EXPECT_EQ(take.result, Result::kAck);
    cuts.push_back(take.frame);
    studio.world.run_for(1s);
    stop(studio, {"a/r1", "a/r2"});
  }
  /// Returns the frame of the first cut after the order.
  FrameNumber order_away() {
    studio.world.run_for(10s);
    apply(on(kOthers));
    order();
    cuts.push_back(studio.press(Take{to(1)}).frame);
    await_seats(kOthers);
    return cuts.back();
  }
  void expect_lasting_doubt_before(FrameNumber since) {
    studio.world.run_for(70s);
    EXPECT_FALSE(studio.as_run(0, 1000));
    EXPECT_THAT(studio.as_run(since, 1000), testing::Optional(testing::SizeIs(1)));
  }
};

TEST_F(MovesOffAir, WaitForTheOldRoutersAndThenNeedNoOrder) {
  stop(studio, kRouters);
  apply(on(kOthers), Insistence::kOffAir);
  restart(studio, kOthers);
  studio.world.run_for(10s);
  EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "nothing");
  EXPECT_THAT(alarms(studio, "a/r4", "start_needs_order"), HasSubstr("a/r1, a/r2 and a/r3"));
  start(studio, {"a/r2", "a/r3"});
  await_seats(kOthers);
  expect_all_kept();
}

TEST_F(MovesOffAir, ByAnOrderKeepWhatOnlyTheLeaverHasSaved) {
  const std::array slow{&studio.cluster.disk(id_of("a/r3")), &studio.cluster.disk(id_of("a/r4"))};
  const std::array before{slow[0]->contents.schedules[kHome], slow[1]->contents.schedules[kHome]};
  ASSERT_EQ(studio.press(Take{to(2)}).result, Result::kAck);
  begin_apply(studio, on({"a/r4", "a/r2", "a/r3"}));
  const Seatings& seatings = machine_of(studio, "a/r3").node()->seatings();
  for (int step = 0; step < 20'000 && !is_among(seatings.of(kHome).routers, id_of("a/r4")); ++step)
    studio.world.run_for(1ms);
  studio.world.run_for(100ms);
  stop(studio, everyone());
  for (const int each : {0, 1}) slow.at(each)->contents.schedules[kHome] = before.at(each);
  studio.cluster.disk(id_of("a/r2")).contents.schedules.clear();
  start(studio, everyone());
  studio.world.run_for(20s);
  order();
  EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam2");
}

TEST_F(MovesOffAir, ByAnOrderStartFromTheOneOldRouterThatIsLeft) {
  stop(studio, {"a/r1", "a/r2", "a/r4", "a/r5"});
  start(studio, {"a/r5"});
  studio.world.run_for(8s);
  apply(on(kOthers));
  EXPECT_THAT(alarms(studio, "a/r3", "start_needs_order"), HasSubstr("may lose its last"));
  order();
  await_seats({"a/r3", "a/r5", "a/r6"});
  expect_schedule_kept();
}

TEST_F(MovesOffAir, ByAnOrderFromARouterThatLaggedLeaveTheLogInDoubtUntilAnotherIsBack) {
  lose_two_while_the_third_lags();
  const FrameNumber since = order_away();
  EXPECT_EQ(studio.as_run(0, 1000), std::nullopt);
  EXPECT_THAT(studio.as_run(since, 1000), testing::Optional(testing::SizeIs(1)));
  restart(studio, kOthers);
  studio.world.run_for(5s);
  EXPECT_EQ(studio.as_run(0, 1000), std::nullopt) << "after a power cut";
  start(studio, {"a/r1", "a/r2"});
  studio.world.run_for(35s);
  EXPECT_EQ(logged(), cuts);
}

TEST_F(MovesOffAir, ByAnOrderLeaveTheLogInDoubtIfItGoesBackToEmptyDisks) {
  lose_two_while_the_third_lags();
  const FrameNumber since = order_away();
  for (const char* router : {"a/r1", "a/r2"}) studio.cluster.disk(id_of(router)).contents = {};
  start(studio, {"a/r1", "a/r2"});
  apply(on(kRouters));
  await_seats(kRouters, 1min);
  expect_lasting_doubt_before(since);
}

TEST_F(MovesOffAir, ByAnOrderLeaveTheLogInDoubtIfAnOldRouterReturnsOnABackup) {
  Disk& disk = studio.cluster.disk(id_of("a/r1"));
  const Disk::Contents backup = disk.contents;
  lose_two_while_the_third_lags();
  const FrameNumber since = order_away();
  disk.contents = backup;
  disk.mark_as_copy();
  start(studio, {"a/r1"});
  expect_lasting_doubt_before(since);
}

TEST_F(MovesOffAir, ByAnOrderLeaveTheLogInDoubtIfTheOldRoutersLeaveTheFile) {
  lose_two_while_the_third_lags();
  const FrameNumber since = order_away();
  std::string text = on(kOthers);
  const std::string table = "[[hub.router]]\n";
  for (std::size_t at = 0; const char* name : {"new1", "new2"})
    text.insert(at = text.find(table, at) + table.size(), fmt::format("name = \"{}\"\n", name));
  apply(text);
  ASSERT_FALSE(studio.desk("b").show().nodes.contains(id_of("a/r1")));
  expect_lasting_doubt_before(since);
}

/// The seat of a/r1 goes to a/r4.
class SeatChange : public MovesOffAir {
 protected:
  Disk& disk(const std::string& router) { return studio.cluster.disk(id_of(router)); }
  bool await_claim() {
    begin_apply(studio, on({"a/r4", "a/r2", "a/r3"}));
    const Seatings& seatings = machine_of(studio, "a/r3").node()->seatings();
    const auto is_claimed = [&] { return is_among(seatings.of(kHome).routers, id_of("a/r4")); };
    for (int step = 0; step < 20'000 && !is_claimed(); ++step) studio.world.run_for(1ms);
    return is_claimed();
  }
  /// The stayers have saved the claim, which voids the leaver's ticket, and the newcomer has yet to save its
  /// own.
  void cut_power() {
    ASSERT_TRUE(await_claim());
    disk("a/r4").holds_up_schedules = true;
    studio.world.run_for(100ms);
    stop(studio, everyone());
    disk("a/r4").crash();
    disk("a/r4").holds_up_schedules = false;
  }
  void start_without(const std::string& router) {
    auto nodes = everyone();
    std::erase_if(nodes, [&](const std::string& name) { return name == router; });
    start(studio, nodes);
  }
};

TEST_F(SeatChange, NeedsNoOrderIfThePowerAndAStayersDiskGo) {
  cut_power();
  disk("a/r2").contents.schedules.clear();
  start(studio, everyone());
  studio.world.run_for(4s);
  EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam4");
  studio.world.run_for(10s);
  await_seats({"a/r2", "a/r3", "a/r4"});
  expect_schedule_kept();
}

TEST_F(SeatChange, NeedsNoOrderIfThePowerGoesAndAStayerStaysOff) {
  cut_power();
  start_without("a/r2");
  studio.world.run_for(10s);
  EXPECT_EQ(studio.shown(studio.leaving_in(200ms)), "v1/cam4");
  expect_schedule_kept();
}

TEST_F(SeatChange, NamesTheLeaverIfAStartWaitsForIt) {
  cut_power();
  disk("a/r2").contents.schedules.clear();
  start_without("a/r1");
  studio.world.run_for(10s);
  EXPECT_THAT(alarms(studio, "a/r3", "start_needs_order"), HasSubstr("a/r1 was giving up its seat"));
  EXPECT_THAT(alarms(studio, "a/r2", "start_needs_order"), HasSubstr("a/r1 was giving up its seat"));
  start(studio, {"a/r1"});
  studio.world.run_for(6s);
  expect_schedule_kept();
}

TEST_F(Spares, TakeDeadSeatsSoThatRouterAfterRouterCanDieWithNoFrameLost) {
  lose_first_router();
  EXPECT_THAT(alarms(studio, "a/r2", "seats_differ"), HasSubstr("a spare has taken"));
  stop(studio, {"a/r2"});
  await_seats({"a/r3", "a/r4", "a/r5"}, 33s);
  stop(studio, {"a/r3"});
  studio.world.run_for(3s);
  expect_all_kept();
  expect_no_repeat();
  apply(with_camera(opening, 5));
}

TEST_F(Spares, StartByThemselvesAfterAPowerCut) {
  lose_first_router();
  stop(studio, {"a/r2"});
  await_seats({"a/r3", "a/r4", "a/r5"}, 33s);
  stop(studio, everyone());
  start(studio, {"a/r4", "a/r5", "v1", "a/receiver", "a/desk", "b/desk"});
  studio.world.run_for(10s);
  expect_all_kept();
}

TEST_F(Spares, LeaveASeatAloneForHalfAMinute) {
  stop(studio, {"a/r1"});
  studio.world.run_for(28s);
  start(studio, {"a/r1"});
  studio.world.run_for(10s);
  EXPECT_EQ(seats(), kRouters);
}

TEST_F(Spares, MustHaveBeenWellForTenSeconds) {
  stop(studio, {"a/r1", "a/r4"});
  studio.world.run_for(25s);
  start(studio, {"a/r4"});
  await_seats({"a/r2", "a/r3", "a/r5"}, 8s);
}

TEST_F(Spares, KeepTheirSeatsWhenTheRouterReturnsAndAfterAPowerCut) {
  lose_first_router();
  booking = book(studio, to(2), 3h);
  start(studio, {"a/r1"});
  studio.world.run_for(10s);
  expect_no_repeat();
  EXPECT_THAT(alarms(studio, "a/r1", "schedule_not_joined") + alarms(studio, "a/r1", "catalogue_down"),
              IsEmpty());
  restart(studio, everyone());
  studio.world.run_for(6s);
  EXPECT_EQ(seats(), with_spare);
  expect_all_kept();
}

TEST_F(Spares, GiveTheSeatBackOnceTheFileHasThemAsSparesNoLonger) {
  lose_first_router();
  start(studio, {"a/r1"});
  apply(with_line(R"(spares = ["a/r5"])"));
  await_seats(kRouters);
  expect_no_repeat();
}

TEST_F(Spares, StandInForNobodyOnceTheFileHasNamedThem) {
  lose_first_router();
  start(studio, {"a/r1"});
  apply(on(with_spare));
  apply(on(kRouters));
  await_seats(kRouters);
  expect_no_repeat();
}

TEST_F(Spares, BringTheirDisksToAnOrder) {
  lose_first_router();
  booking = book(studio, to(2), 3h);
  stop(studio, with_spare);
  for (const char* router : {"a/r2", "a/r3"})
    studio.cluster.disk(id_of(router)).contents.schedules.erase(kHome);
  start(studio, {"a/r1", "a/r2", "a/r3", "a/r4"});
  studio.world.run_for(8s);
  EXPECT_FALSE(studio.view().live);
  order();
  expect_schedule_kept();
}

TEST_F(Spares, MakeUpTheTwoThatAnOrderNeeds) {
  lose_first_router();
  booking = book(studio, to(2), 3h);
  stop(studio, with_spare);
  studio.cluster.disk(id_of("a/r2")).contents.schedules.erase(kHome);
  start(studio, {"a/r2", "a/r4"});
  studio.world.run_for(8s);
  EXPECT_FALSE(studio.view().live);
  order();
  expect_schedule_kept();
}

TEST(SparesInAnotherHub, ServeOnlyIfTheFileNamesThem) {
  Stage stage(3, 3);
  const Names spread{"a/r1", "a/r2", "b/r1"};
  stage.apply(stage.on(spread));
  stage.await_seats(spread);
  stop(stage.studio, kInB);
  stage.studio.world.run_for(35s);
  EXPECT_EQ(stage.seats(), spread);
  stage.opening = stage.on(spread);
  stage.apply(stage.with_line(R"(spares = ["a/r3"])"));
  stage.await_seats(kRouters);
  stage.expect_no_repeat();
}

TEST(TwoRouters, StartWithinTenSecondsOfAPowerCutWithAllThatTheyHad) {
  Stage stage(3);
  stop(stage.studio, stage.everyone());
  start(stage.studio, {"a/r2", "a/r3", "v1", "a/receiver", "a/desk", "b/desk"});
  stage.studio.world.run_for(9s);
  stage.expect_all_kept();
}

}  // namespace
}  // namespace framelock::sim
