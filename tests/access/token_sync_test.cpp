// Tokens spreading among real desks and routers, in the simulated world.
#include <gtest/gtest-spi.h>
#include <rapidcheck.h>
#include <spdlog/spdlog.h>

#include "desk/desk.h"
#include "link/rig.h"
#include "router/router.h"
#include "sim/show/founding.h"

namespace framelock::sim {
namespace {

const KnownTokens kAnna{{{{"anna", {"anna", {"world"}}}}}};
const KnownTokens kAnnaWithdrawn{{.withdrawn = {"anna"}}};

/// Three hubs up to 80 ms apart, each with a desk and one of the production's routers.
class Spreading : public testing::Test, public Rig {
 protected:
  explicit Spreading(const std::string& more = "")
      : Rig(replaced(rig_show(), "outputs = 3", "outputs = 1\nsurvive = \"hub\"\ndelay_ms = 500") + more,
            kRough) {
    spdlog::set_level(spdlog::level::off);
    for (const auto& [id, node] : show->nodes) {
      if (node.role == Role::kRouter) found_eras(disks_.try_emplace(id, world, 1).first->second, *show, id);
      // Routers that hear no venue, and miss two routers of other hubs, acknowledge nothing.
      if (node.role == Role::kVenue) start(node.name);
    }
    for (const Id router : routers) start_router(router, kAnna);
    for (const char* name : {"london/desk", "madrid/desk", "oslo/desk"}) start_desk(name, kAnna);
    world.run_for(5s);
  }
  ~Spreading() override {
    for (Machine& each : world.machines()) each.kill();
  }

  void start_router(Id router, const KnownTokens& disk) {
    Disk& store = disks_.at(router);
    store.crash();
    world.machine(router).start<Router>(show, store).tokens().learn(disk);
  }
  void start_desk(std::string_view name, const KnownTokens& disk) {
    machine(name).start<Desk>(show).tokens().learn(disk);
  }
  Desk& desk(std::string_view name) { return dynamic_cast<Desk&>(*machine(name).node()); }
  void edit_file(std::string_view name, const KnownTokens& file) {
    machine(name).node()->post([&sync = tokens(name), file](MonoTime /*now*/) { sync.learn(file); });
  }
  bool admits(std::string_view name, const std::string& hash = "anna") {
    return desk(name).tokens().admissions().get()->grants->contains(hash);
  }
  TokenSync& tokens(std::string_view name) {
    auto* router = dynamic_cast<Router*>(machine(name).node());
    return router != nullptr ? router->tokens() : desk(name).tokens();
  }
  bool vouches_for_withdrawal(std::string_view name) {
    return tokens(name).withdrawn_everywhere().get()->contains("anna");
  }
  bool is_confirmed(std::string_view name) {
    return machine(name).now() < desk(name).tokens().admissions().get()->confirmed_until;
  }
  bool is_alarmed(std::string_view name) {
    return std::ranges::count(desk(name).status(machine(name).now()).alarms, "tokens_unconfirmed",
                              &Alarm::kind) > 0;
  }
  /// Anna locks an output. The result is filled in when it comes.
  std::shared_ptr<std::optional<Result>> press(std::string_view name) {
    auto result = std::make_shared<std::optional<Result>>();
    desk(name).post([&at = desk(name), result](MonoTime now) {
      const Press lock{.operator_name = "anna",
                       .sender = "anna/api",
                       .production = id_of("world"),
                       .action = Lock{id_of("world/out1"), true},
                       .token_hash = "anna"};
      at.submit(now, lock, [result](const Answer& answer) { *result = answer.result; });
    });
    return result;
  }
  /// Loses all that passes between one node and these others.
  void cut(Id one, const std::vector<Id>& others) {
    world.tap = [=, this](const Machine& sender, const Address& /*from*/, const Batch& batch) {
      const auto goes = [&](Id from, Id to) {
        return sender.config().id == from && batch.peer.ip == show->nodes.at(to).paths.front().address.ip;
      };
      return std::ranges::none_of(others, [&](Id other) { return goes(one, other) || goes(other, one); });
    };
  }

  std::vector<Id> routers{id_of("london/r1"), id_of("madrid/r1"), id_of("oslo/r1")};

 private:
  std::map<Id, Disk> disks_;
};

TEST_F(Spreading, ANewTokenAndItsWithdrawalReachEveryDeskWithinASecond) {
  for (int round = 0; round < 50; ++round) {
    const std::string hash = std::to_string(round);
    edit_file("london/desk", {{{{hash, {"ben", {"*"}}}}}});
    EXPECT_LT(world.run_until([&] { return admits("madrid/desk", hash) && admits("oslo/desk", hash); }, 2s),
              1s);
    edit_file("oslo/desk", {{.withdrawn = {hash}}});
    EXPECT_LT(
        world.run_until([&] { return !admits("madrid/desk", hash) && !admits("london/desk", hash); }, 2s),
        1s);
    world.run_for(round * 7ms);
  }
}

TEST_F(Spreading, ADeskThatReturnsLearnsFromTheRoutersWhileTheOtherDesksAreDown) {
  machine("madrid/desk").kill();
  machine("oslo/desk").kill();
  edit_file("london/desk", kAnnaWithdrawn);
  world.run_for(1s);
  machine("london/desk").kill();
  start_desk("madrid/desk", kAnna);
  EXPECT_LT(world.run_until([&] { return is_confirmed("madrid/desk"); }, 2s), 2s);
  EXPECT_FALSE(admits("madrid/desk"));
}

TEST_F(Spreading, ARouterWithAStaleDiskConfirmsNothingUntilItHasMetAnother) {
  edit_file("london/desk", kAnnaWithdrawn);
  world.run_for(1s);
  for (const char* name : {"london/desk", "oslo/desk", "london/r1", "oslo/r1"}) machine(name).kill();
  start_router(id_of("madrid/r1"), kAnna);
  start_desk("madrid/desk", kAnna);
  EXPECT_EQ(world.run_until([&] { return is_confirmed("madrid/desk"); }, 5s), 5s);
  start_router(id_of("oslo/r1"), kAnnaWithdrawn);
  EXPECT_LT(world.run_until([&] { return is_confirmed("madrid/desk"); }, 5s), 5s);
  EXPECT_FALSE(admits("madrid/desk"));
}

TEST_F(Spreading, ADeskThatIsCutOffRaisesAnAlarmAndAWithdrawnTokensPressNeverLeavesIt) {
  cut(id_of("madrid/desk"), routers);
  edit_file("london/desk", kAnnaWithdrawn);
  world.run_for(2s);
  EXPECT_FALSE(is_confirmed("madrid/desk"));
  EXPECT_TRUE(is_alarmed("madrid/desk"));
  const auto result = press("madrid/desk");
  world.run_for(50ms);
  world.tap = nullptr;
  world.run_for(kAnswerTimeout);
  EXPECT_EQ(*result, Result::kUnknown);
  EXPECT_EQ(
      desk("london/desk").shared_views().get()->at(id_of("world")).view->outputs.begin()->second.locked_by,
      "");
  EXPECT_FALSE(admits("madrid/desk") || is_alarmed("madrid/desk"));
}

TEST_F(Spreading, AGoodTokensPressGoesThroughWhenTheCutEnds) {
  cut(id_of("madrid/desk"), routers);
  world.run_for(3s);
  const auto result = press("madrid/desk");
  world.run_for(50ms);
  world.tap = nullptr;
  world.run_for(1s);
  EXPECT_EQ(*result, Result::kAck);
}

TEST_F(Spreading, AWithdrawalAtADeskThatIsCutOffSpreadsWhenTheCutEnds) {
  cut(id_of("madrid/desk"), routers);
  edit_file("madrid/desk", kAnnaWithdrawn);
  world.run_for(5s);
  ASSERT_TRUE(admits("london/desk"));
  world.tap = nullptr;
  EXPECT_LT(world.run_until([&] { return !admits("london/desk"); }, 2s), 2s);
}

TEST_F(Spreading, ADeskThatReachesOneRouterAndNoOtherDeskLocksNobodyOut) {
  machine("london/desk").kill();
  machine("oslo/desk").kill();
  machine("madrid/r1").kill();
  cut(id_of("madrid/desk"), {id_of("oslo/r1")});
  EXPECT_EQ(world.run_until([&] { return !is_confirmed("madrid/desk"); }, 120s), 120s);
  const auto result = press("madrid/desk");
  world.run_for(2s);
  EXPECT_EQ(*result, Result::kAck);
}

TEST_F(Spreading, ATokenOfTheFirstReleaseStaysAtItsDeskButItsWithdrawalSpreads) {
  edit_file("madrid/desk", {.local = {{"old", {"olga", {"*"}}}}});
  world.run_for(2s);
  EXPECT_TRUE(admits("madrid/desk", "old"));
  EXPECT_FALSE(admits("london/desk", "old"));
  edit_file("london/desk", {{.withdrawn = {"old"}}});
  world.run_for(1s);
  EXPECT_FALSE(admits("madrid/desk", "old"));
}

TEST_F(Spreading, AnEntryThatIsEditedToLookLikeTheFirstReleasesIsWithdrawnEverywhere) {
  edit_file("london/desk", {.local = {{"anna", {"anna", {"news"}}}}});
  world.run_for(1s);
  EXPECT_FALSE(admits("london/desk") || admits("oslo/desk"));
}

TEST_F(Spreading, ARouterThatIsCutOffVouchesForNoWithdrawal) {
  cut(id_of("oslo/r1"),
      {routers[0], routers[1], id_of("london/desk"), id_of("madrid/desk"), id_of("oslo/desk")});
  edit_file("oslo/r1", kAnnaWithdrawn);
  world.run_for(5s);
  ASSERT_TRUE(admits("london/desk"));
  EXPECT_FALSE(vouches_for_withdrawal("oslo/r1"));
  world.tap = nullptr;
  EXPECT_LT(world.run_until([&] { return vouches_for_withdrawal("oslo/r1"); }, 3s), 3s);
}

TEST_F(Spreading, ASpareRouterPassesOnWhatItsFileSays) {
  start_router(id_of("oslo/r2"), kAnnaWithdrawn);
  EXPECT_LT(world.run_until([&] { return !admits("london/desk"); }, 2s), 2s);
}

/// Oslo also has a production of its own, on routers that the other lacks.
class SpreadingToTwoProductions : public Spreading {
 protected:
  SpreadingToTwoProductions()
      : Spreading(
            "[[production]]\nname = \"home\"\nhub = \"oslo\"\nsurvive = \"router\"\noutputs = 1\ndelay_ms = "
            "500\n") {}
};

TEST_F(SpreadingToTwoProductions, AWithdrawalIsVouchedForOnceTwoRoutersOfEachHaveIt) {
  edit_file("london/r1", kAnnaWithdrawn);
  world.run_for(3s);
  EXPECT_FALSE(vouches_for_withdrawal("london/r1") || vouches_for_withdrawal("london/desk"));
  start_router(id_of("oslo/r2"), kAnna);
  world.run_for(3s);
  EXPECT_TRUE(vouches_for_withdrawal("london/r1") && vouches_for_withdrawal("london/desk"));
}

TEST(TokenTable, MergesInAnyOrderToTheSameAndNeverUndoesAWithdrawal) {
  EXPECT_TRUE(rc::check([] {
    const auto draw = [] {
      TokenTable table;
      for (const char* hash : {"a", "b", "c"}) {
        const int state = *rc::gen::resize(100, rc::gen::inRange(0, 4));
        if (state == 1) table.withdraw(hash);
        if (state > 1) table.grants[hash] = {.name = "anna", .supervisor = state == 3};
      }
      return table;
    };
    const auto merged = [](TokenTable one, const TokenTable& other) {
      one.merge(other);
      return one;
    };
    const std::array tables{draw(), draw(), draw()};
    const TokenTable all = merged(merged(tables[0], tables[1]), tables[2]);
    RC_ASSERT(all == merged(tables[2], merged(tables[1], tables[0])));
    RC_ASSERT(all == merged(all, tables[0]));
    for (const std::string& hash : tables[0].withdrawn) RC_ASSERT(!all.grants.contains(hash));
  }));
}

TEST_F(SpreadingToTwoProductions, KnownBugAWithdrawnTokenStopsWorkingBeyondABreak) {
  start_router(id_of("oslo/r2"), kAnna);
  world.run_for(3s);
  world.impair({.lasts = 1min, .site = id_of("oslo")});
  edit_file("london/desk", kAnnaWithdrawn);
  world.run_for(10s);
  const auto works_at = [&](std::string_view name) { return admits(name) && is_confirmed(name); };
  ASSERT_FALSE(works_at("madrid/desk"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(works_at("oslo/desk")), "oslo");
}

}  // namespace
}  // namespace framelock::sim
