// The as-run log of productions that move, leave the show or are ordered elsewhere.
#include "changes.h"
#include "show/placing/seats.h"

namespace framelock::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

const Names kNew{"a/r4", "a/r5", "a/r6"};

/// "home", "early" and the catalogue begin on a/r1 to a/r3.
class LogInAMove : public testing::Test {
 protected:
  LogInAMove() {
    apply(file(kRouters, kRouters, true));
    studio.world.run_for(30s);
  }

  std::string file(const Names& routers, const Names& catalogue, bool has_early = false) const {
    const auto on = [](const Names& names) {
      return fmt::format("routers = [\"{}\"]\nspares = []\n", fmt::join(names, R"(", ")"));
    };
    std::string text = opening;
    text.insert(text.rfind("output = ["), on(routers)).insert(text.find("output = ["), on(routers));
    if (!has_early) text.resize(text.rfind("[[production]]"));
    return text + "\n[catalogue]\n" + on(catalogue);
  }
  /// The first three routers leave the show, and three that never start come.
  static std::string without_old_routers(std::string text) {
    const std::string table = "[[hub.router]]\n";
    for (std::size_t at = 0; const char* name : {"new1", "new2", "new3"})
      text.insert(at = text.find(table, at) + table.size(), fmt::format("name = \"{}\"\n", name));
    return text;
  }
  void apply(const std::string& text, Insistence insistence = Insistence::kAsk) {
    const ApplyAnswer answer = apply_text(studio, text, insistence, "b/desk");
    EXPECT_EQ(answer.result, ApplyResult::kApplied) << testing::PrintToString(answer.objections);
  }
  /// The schedule itself carries its last rows until it has changed twice.
  void cut(const std::string& production, int camera) {
    const Id output = id_of(production + "/out1");
    const auto press = [&](Action action) {
      return studio.submit({.operator_name = "anna",
                            .sender = "anna",
                            .production = id_of(production),
                            .action = std::move(action)});
    };
    const Answer take = press(Take{{{output, to(camera).at(kOutput)}}});
    ASSERT_EQ(take.result, Result::kAck);
    cuts.push_back(take.frame);
    for (const bool locked : {true, false}) {
      studio.world.run_for(3500ms);
      press(Lock{output, locked});
    }
  }
  /// Empty if the log is in doubt.
  std::optional<std::vector<FrameNumber>> logged(ShowTime until = kEndOfTime) {
    const auto log = studio.ask<AsRunResult>("b", [&](Desk& desk, MonoTime now, auto done) {
      desk.fetch_as_run(now, {{.search = {.until = until, .operators = {"anna"}}}}, done);
    });
    if (!log.failure.empty()) return std::nullopt;
    std::vector<FrameNumber> frames(log.cuts.size());
    std::ranges::transform(log.cuts, frames.begin(), &AsRun::frame);
    return frames;
  }
  bool has_moved(Id schedule) const {
    const Show& show = studio.desk("b").show();
    const Routers& routers = schedule == kHome ? show.productions.at(kHome).routers : show.catalogue;
    return std::ranges::all_of(kNew, [&](const std::string& name) { return is_among(routers, id_of(name)); });
  }
  void await_move() {
    EXPECT_LT(studio.world.run_until([&] { return has_moved(kHome) && has_moved(kReservedId); }, 1min), 1min);
  }
  void hold_up_copying(bool is_held) {
    for (const std::string& router : kRouters) studio.cluster.disk(id_of(router)).holds_up_reads = is_held;
  }

  Studio studio{"", R"(, { name = "early", outputs = 1 })", 0.1, 0, "", "", 6};
  const std::string opening = text_at(studio);
  std::vector<FrameNumber> cuts;
};

TEST_F(LogInAMove, IsWaitedForThoughTheOldRoutersRestartInTurn) {
  cut("home", 2);
  hold_up_copying(true);
  apply(file(kNew, kNew));
  for (const char* router : {"a/r2", "a/r3"}) {
    studio.world.run_for(6s);
    stop(studio, {router});
    studio.world.run_for(4s);
    start(studio, {router});
  }
  EXPECT_FALSE(has_moved(kHome));
  hold_up_copying(false);
  await_move();
  stop(studio, kRouters);
  EXPECT_THAT(logged(), Optional(cuts));
}

TEST_F(LogInAMove, OfAPastProductionGoesWithTheCatalogue) {
  cut("early", 2);
  hold_up_copying(true);
  apply(file(kRouters, kRouters));
  apply(file(kNew, kNew));
  studio.world.run_for(25s);
  EXPECT_THAT(alarms(studio, "a/r4", "seats_differ"), HasSubstr("a past production's as-run log"));
  hold_up_copying(false);
  await_move();
  stop(studio, kRouters);
  apply(without_old_routers(file(kNew, kNew)));
  EXPECT_THAT(logged(), Optional(cuts));
}

TEST_F(LogInAMove, OfAProductionThatIsAddedAgainGoesWithTheCatalogue) {
  cut("early", 2);
  hold_up_copying(true);
  apply(file(kRouters, kRouters));
  apply(file(kNew, kNew, true));
  studio.world.run_for(25s);
  EXPECT_THAT(alarms(studio, "a/r4", "seats_differ"), HasSubstr("a past production's as-run log"));
  hold_up_copying(false);
  await_move();
  stop(studio, kRouters);
  apply(without_old_routers(file(kNew, kNew, true)));
  EXPECT_THAT(logged(), Optional(cuts));
}

TEST_F(LogInAMove, OfAProductionThatIsAddedAgainIsCopiedByTheCatalogueUpToItsRemoval) {
  cut("early", 2);
  apply(file(kRouters, kRouters));
  apply(file(kRouters, kNew, true));
  studio.world.run_for(3s);
  cut("early", 3);
  studio.world.run_for(1min);
  const AsRunQuery annas{{.operators = {"anna"}}};
  EXPECT_EQ(studio.cluster.disk(id_of("a/r4")).contents.log.read(annas).entries.size(), 1);
  EXPECT_THAT(logged(), Optional(cuts));
}

TEST_F(LogInAMove, OfAPastProductionIsMissedIfItsRoutersLeaveBeforeItIsCopied) {
  cut("early", 2);
  hold_up_copying(true);
  apply(file(kRouters, kNew, true));
  studio.world.run_for(15s);
  apply(file(kNew, kNew));
  await_move();
  stop(studio, kRouters);
  apply(without_old_routers(file(kNew, kNew)));
  EXPECT_EQ(logged(), std::nullopt);
}

TEST_F(LogInAMove, IsMissedByARouterThatKnowsOfTheNextVolumeButNotWhereTheLastEnded) {
  stop(studio, kNew);
  stop(studio, {"a/r3"});
  cut("home", 2);
  const ShowTime until = studio.world.now();
  studio.world.run_for(3s);
  restart(studio, {"a/r1", "a/r2"});
  start(studio, kNew);
  studio.world.run_for(15s);
  ASSERT_THAT(logged(until), Optional(cuts));
  stop(studio, {"a/r1", "a/r2"});
  start(studio, {"a/r3"});
  studio.world.run_for(5s);
  EXPECT_EQ(logged(until), std::nullopt);
}

}  // namespace
}  // namespace framelock::sim
