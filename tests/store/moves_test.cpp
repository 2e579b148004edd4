// Real stores, under show files that move a production to other routers or its routers to other stores.
#include <gtest/gtest-spi.h>

#include "io/store.h"
#include "io/store_moves.h"
#include "router/custodian.h"
#include "schedule/ledger.h"
#include "show/running_show.h"
#include "show/shows.h"
#include "support/scratch.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

const Id kRouter = id_of("h/r1");
const Id kProduction = id_of("p");

class Moves : public testing::Test {
 protected:
  Moves() { show.productions[kProduction].routers = {kRouter}; }

  /// Starts the router on a store, and gives what that then says of the production.
  Custody start(const std::string& folder) {
    NodeConfig& router = show.nodes[kRouter];
    router.role = Role::kRouter;
    router.store = scratch / folder;
    store.emplace(router.store, real_platform(), show);
    note_store_moves(scratch / file, show, router, *store);
    Custodian(*store, kRouter).on_show(show, {});
    return store->load(kProduction).custody;
  }

  void join() {
    store->save(kProduction, {.snapshot = Buffer{1}}, [] {});
  }

  Scratch scratch;
  std::string file = "show.toml";
  Show show;
  std::optional<SqliteStore> store;
};

TEST_F(Moves, AnEmptyStoreInPlaceOfAUsedOneIsNoFirstStart) {
  EXPECT_EQ(start("old"), Custody::kKept);
  join();
  EXPECT_EQ(start("new"), Custody::kElsewhere);
  EXPECT_EQ(start("new"), Custody::kElsewhere);
  join();
  EXPECT_EQ(start("new"), Custody::kKept);
  EXPECT_EQ(start("old"), Custody::kElsewhere) << "it has ended, and must not come back by itself";
}

TEST_F(Moves, AreSeenThroughALinkThatIsPointedAtAnotherFile) {
  const auto start_on = [&](const std::string& day) {
    scratch.write(day + ".toml", "");
    std::filesystem::remove(scratch / file);
    std::filesystem::create_symlink(day + ".toml", scratch / file);
    const Custody custody = start(day);
    join();
    return custody;
  };
  EXPECT_EQ(start_on("day1"), Custody::kKept);
  EXPECT_EQ(start_on("day2"), Custody::kElsewhere);
  EXPECT_EQ(start_on("day2"), Custody::kKept);
  EXPECT_EQ(start_on("day1"), Custody::kElsewhere);
  show.name = "another";
  EXPECT_EQ(start_on("day3"), Custody::kKept);
}

/// `current` is a link to the folder of a day, which has a show file and its stores.
class LinkedFolder : public Moves {
 protected:
  Custody start_on(const std::string& day) {
    store.reset();
    std::filesystem::create_directory(scratch / day);
    std::filesystem::remove(scratch / "current");
    std::filesystem::create_directory_symlink(day, scratch / "current");
    file = "current/show.toml";
    return start("current/stores/h/r1");
  }
};

TEST_F(LinkedFolder, ThatIsPointedAtAnotherIsAMoveOfTheStores) {
  EXPECT_EQ(start_on("day1"), Custody::kKept);
  join();
  EXPECT_EQ(start_on("day2"), Custody::kElsewhere);
  join();
  EXPECT_EQ(start_on("day2"), Custody::kKept);
  EXPECT_EQ(start_on("day1"), Custody::kElsewhere);
  show.name = "another";
  EXPECT_EQ(start_on("day3"), Custody::kKept);
}

TEST_F(LinkedFolder, NeedsNoOrderWithACopyOfTheStores) {
  start_on("day1");
  join();
  store.reset();
  std::filesystem::copy(scratch / "day1", scratch / "day2", std::filesystem::copy_options::recursive);
  EXPECT_EQ(start_on("day2"), Custody::kKept);
}

TEST_F(LinkedFolder, KnownBugIsSeenByANodeThatIsStartedInsideIt) {
  file = "day1/show.toml";  // A working directory is known only by its real path.
  start("day1/stores/h/r1");
  join();
  file = "day2/show.toml";
  const Custody custody = start("day2/stores/h/r1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(custody, Custody::kElsewhere), "custody");
}

TEST_F(LinkedFolder, KnownBugNeedsNoOrderWhenItIsPutBackBeforeTheOtherHasRun) {
  start_on("day1");
  join();
  ASSERT_EQ(start_on("day2"), Custody::kElsewhere);
  const Custody custody = start_on("day1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(custody, Custody::kKept), "custody");
}

TEST_F(Moves, AreSeenFromAnotherFileOfTheSameShow) {
  start("old");
  join();
  file = "day2.toml";
  EXPECT_EQ(start("old"), Custody::kKept);
  file = "day3.toml";
  EXPECT_EQ(start("new"), Custody::kElsewhere);
  join();
  file = "day4.toml";
  EXPECT_EQ(start("new"), Custody::kKept);
  file = "day5.toml";
  EXPECT_EQ(start("old"), Custody::kElsewhere);
}

TEST_F(Moves, ARehearsalFromAnotherFileHoldsUpNoStartOfTheShow) {
  start("real");
  join();
  file = "rehearsal.toml";
  start("rehearsal");
  join();
  file = "show.toml";
  EXPECT_EQ(start("real"), Custody::kKept);
}

/// show.toml has run on the store `old`, and day2.toml is to have `new`.
class EarlierFile : public Moves {
 protected:
  EarlierFile() {
    start("old");
    run(ledger, 1);
    store.reset();
    file = "day2.toml";
  }

  void run(Ledger& schedule, std::uint32_t life) {
    schedule.begin({.number = life}, 100);
    store->save(kProduction, {.snapshot = encode(schedule)}, [] {});
  }
  Custody start_on_a_copy() {
    std::filesystem::copy(scratch / "old", scratch / "new", std::filesystem::copy_options::recursive);
    return start("new");
  }
  Custody go_back() {
    file = "show.toml";
    return start("old");
  }

  Ledger ledger;
};

TEST_F(EarlierFile, WaitsForAnOrderIfItsScheduleHasRunOnInACopy) {
  EXPECT_EQ(start_on_a_copy(), Custody::kKept);
  run(ledger, 2);
  EXPECT_EQ(go_back(), Custody::kElsewhere);
  file = "day2.toml";
  EXPECT_EQ(start("new"), Custody::kKept) << "the later file loses nothing";
}

TEST_F(EarlierFile, NeedsNoOrderIfTheCopyNeverRan) {
  start_on_a_copy();
  EXPECT_EQ(go_back(), Custody::kKept);
}

TEST_F(EarlierFile, NeedsNoOrderAfterALongerRehearsalThatBeganOnEmptyStores) {
  start("new");
  Ledger rehearsal;
  run(rehearsal, 5);
  ASSERT_NE(rehearsal.origin, ledger.origin);
  EXPECT_EQ(go_back(), Custody::kKept);
}

TEST_F(EarlierFile, KnownBugWaitsForAnOrderIfTheShowHasBegunAfreshOnOtherStores) {
  start("new");
  Ledger second_day;
  run(second_day, 5);
  const Custody custody = go_back();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(custody, Custody::kElsewhere), "custody");
}

TEST_F(EarlierFile, KnownBugWaitsForAnOrderIfItsStoresWereMovedAway) {
  std::filesystem::rename(scratch / "old", scratch / "new");
  ASSERT_EQ(start("new"), Custody::kKept);
  run(ledger, 2);
  const Custody custody = go_back();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(custody, Custody::kElsewhere), "custody");
}

TEST_F(EarlierFile, KnownBugNeedsNoOrderIfOnlyItsOwnStoresHaveNewCommands) {
  ASSERT_EQ(start_on_a_copy(), Custody::kKept);
  Ledger rehearsal = ledger;
  run(rehearsal, 2);
  // The show is on air meanwhile, so it saves with no new start.
  ledger.state.commands += 3;
  SqliteStore(scratch / "old", real_platform(), show).save(kProduction, {.snapshot = encode(ledger)}, [] {});
  const Custody custody = go_back();
  ASSERT_EQ(Ledger::restore(store->load(kProduction)).value().state.commands, ledger.state.commands);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(custody, Custody::kKept), "custody");
}

TEST_F(Moves, TwoShowsInOneFolderNeedNoOrder) {
  for (const std::string name : {"cup", "league", "cup", "league"}) {
    show.name = name;
    file = name + ".toml";
    EXPECT_EQ(start(name), Custody::kKept) << name;
    join();
  }
}

TEST_F(Moves, AStoreThatIsCopiedOrEmptiedByHandNeedsNoOrder) {
  start("old");
  join();
  store.reset();
  std::filesystem::copy(scratch / "old", scratch / "new", std::filesystem::copy_options::recursive);
  EXPECT_EQ(start("new"), Custody::kKept);
  store.reset();
  std::filesystem::remove_all(scratch / "new");
  EXPECT_EQ(start("new"), Custody::kKept);
}

TEST_F(Moves, ACopyIsNoLongerGoodOnceItsStoreHasHadATakeOrAStart) {
  Ledger ledger;
  const auto save = [&] { store->save(kProduction, {.snapshot = encode(ledger)}, [] {}); };
  const auto copy = [&](const char* from, const char* to) {
    store.reset();
    std::filesystem::copy(scratch / from, scratch / to, std::filesystem::copy_options::recursive);
    start(from);
  };
  start("first");
  ledger.begin({.number = 1}, 100);
  save();
  copy("first", "second");
  ledger.next += 50;
  save();
  EXPECT_EQ(start("second"), Custody::kKept) << "it lacks only empty ticks";

  copy("second", "third");
  ++ledger.state.commands;
  save();
  EXPECT_EQ(start("third"), Custody::kElsewhere);

  save();
  copy("third", "fourth");
  ledger.begin({.number = 2}, 200);
  save();
  EXPECT_EQ(start("fourth"), Custody::kElsewhere);
}

TEST_F(Moves, AStoreThatWasLeftSaysNothingOfAProductionThatItNeverKnew) {
  start("old");
  join();
  const Id fresh = id_of("q");
  show.productions[fresh].routers = {kRouter};
  EXPECT_EQ(start("new"), Custody::kElsewhere);
  EXPECT_EQ(store->load(fresh).custody, Custody::kKept);
}

TEST_F(Moves, AStoreThatWasLeftMayHoldAProductionUnderAnotherKey) {
  start("old");
  store.reset();
  std::filesystem::remove_all(scratch / "old");
  std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-d6471da", scratch / "old");
  EXPECT_EQ(start("new"), Custody::kElsewhere);
}

TEST_F(Moves, ARouterRemembersThatAProductionRanOnOthers) {
  show.productions[kProduction].routers = {id_of("h/r4")};
  start("store");
  show.productions[kProduction].routers = {kRouter};
  EXPECT_EQ(start("store"), Custody::kElsewhere);
}

TEST_F(Moves, AScheduleThatLeavesTheShowStaysOnTheDisk) {
  start("store");
  join();
  show.productions.clear();
  EXPECT_EQ(start("store"), Custody::kRemoved);
  EXPECT_EQ(store->load(kProduction).snapshot, Buffer{1});
}

TEST_F(Moves, AScheduleThatTheShowLackedAtTheUpgradeIsStillThere) {
  std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-d6471da", scratch / "store");
  show.rate = {25, 1};
  show.productions.clear();
  start("store");
  show.productions[kProduction].name = "p";
  show.productions[kProduction].routers = {kRouter};
  EXPECT_EQ(start("store"), Custody::kRemoved);
  EXPECT_EQ(Ledger::restore(store->load(kProduction)).value().state.outputs.size(), 3);
}

/// A release has run `p` at 25 frames a second, and left bookings and a lock.
class Upgrade : public Moves {
 protected:
  Upgrade() {
    std::filesystem::create_directories(scratch / "stores/old");
    std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-d6471da", scratch / "stores/old/r1");
    show.rate = {25, 1};
  }

  /// With only these productions. It gives what the store then holds of the first.
  Stored start_with(const std::vector<std::string>& names, const std::string& router = "old/r1") {
    show.productions.clear();
    for (const std::string& name : names)
      show.productions[id_of(name)] = {.name = name, .routers = {kRouter}};
    show.nodes[kRouter].name = router;
    start("stores/" + router);
    return store->load(id_of(names.front()));
  }
};

TEST_F(Upgrade, NeedsNoOrderByItselfOrWithAProductionAdded) {
  std::filesystem::create_directories(scratch / "stores/older");
  std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-1.0.0", scratch / "stores/older/r1");
  EXPECT_EQ(start_with({"p"}).custody, Custody::kKept);
  EXPECT_EQ(start_with({"q", "p"}).custody, Custody::kKept);
}

TEST_F(Upgrade, AnEarlierScheduleAtAnotherRateHoldsUpNoNewProduction) {
  EXPECT_EQ(start_with({"q", "p"}).custody, Custody::kKept);
}

TEST_F(Upgrade, WithANewNameWaitsForAnOrderAndTheOldOneGetsAllBackAtAnyRate) {
  show.rate = {30, 1};
  for (int starts = 0; starts < 2; ++starts) EXPECT_EQ(start_with({"final"}).custody, Custody::kSuccessor);
  const Stored back = start_with({"p"});
  EXPECT_EQ(back.custody, Custody::kPutBack);
  EXPECT_EQ(Ledger::restore(back).value().state.rate, (Rate{25, 1}));
}

TEST_F(Upgrade, FromAnyReleaseWithANewNameWaitsForAnOrder) {
  for (const std::string release : {"1.0.0", "5b4627a"}) {
    std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-" + release, scratch / release);
    show.productions = {{id_of("final"), {.name = "final", .routers = {kRouter}}}};
    store.emplace(scratch / release, real_platform(), show);
    Custodian(*store, kRouter).on_show(show, {});
    EXPECT_EQ(store->load(id_of("final")).custody, Custody::kSuccessor) << release;
  }
}

TEST_F(Upgrade, WithTheRateOfAnEarlierShowDoesNotWakeThat) {
  show.rate = {50, 1};
  EXPECT_EQ(Ledger::restore(start_with({"p"})).value().state.rate, (Rate{25, 1}));
}

TEST_F(Upgrade, WithANewHubNameWaitsForAnOrderAndTheOldOneNeedsNone) {
  for (int starts = 0; starts < 2; ++starts)
    EXPECT_EQ(start_with({"p"}, "new/r1").custody, Custody::kElsewhere);
  const Stored back = start_with({"p"});
  EXPECT_EQ(back.custody, Custody::kKept);
  EXPECT_FALSE(back.snapshot.empty());
}

TEST_F(Upgrade, WithStoresInPlaceOfTheDefaultWaitsForAnOrder) {
  show.productions[kProduction].name = "p";
  EXPECT_EQ(start("larger"), Custody::kElsewhere);
}

/// A release has run with a `stores` that is not the default.
class UpgradeWithOtherStores : public Moves {
 protected:
  UpgradeWithOtherStores() {
    std::filesystem::create_directories(scratch / "small/london");
    std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-d6471da", scratch / "small/london/r1");
    show.productions[kProduction].name = "p";
  }
};

TEST_F(UpgradeWithOtherStores, FindsThemByTheLastGoodFileAndWaitsForAnOrder) {
  scratch.write("show.toml", "stores = \"small\"\n" + small_show());
  RunningShow(scratch / "show.toml", "london/r1", {}, {}).note_started();
  EXPECT_EQ(start("large/london/r1"), Custody::kElsewhere);
}

TEST_F(UpgradeWithOtherStores, KnownBugWaitsForAnOrderAfterTheFirstReleaseWhichKeptNoSuchFile) {
  const Custody custody = start("large/london/r1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(custody, Custody::kElsewhere), "custody");
}

}  // namespace
}  // namespace framelock::schedule
