// How facts are dated, spread, bounded and saved.
#include <fmt/format.h>

#include <deque>
#include <random>

#include "incident/context.h"
#include "incident/fact_sync.h"
#include "incident/path_history.h"
#include "incident/scene.h"
#include "io/fact_file.h"
#include "support/scratch.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

Fact fact_of(const std::string& node, std::uint64_t number, ShowTime end = kDawn) {
  return {{id_of(node), 1, number}, 1, node, "no_signal", "v1/cam1", "", std::string(100, 'x'), end, end};
}

TEST(Witness, DatesFactsAfreshWhenItsClockLocks) {
  const ShowPtr show = parse_show(small_show());
  Witness witness(id_of("v1"), 1, true);
  FactLog log(1 << 20);
  for (int second = 0; second < 20; ++second) {
    const Timebase time = second < 10 ? Timebase{.show_origin = kDawn - 1h} : Timebase{true, 1, {}, kDawn};
    for (Fact& fact : witness.follow(MonoTime(second * 1s), time, *show, {})) log.add(fact);
  }
  ASSERT_THAT(log.all(), SizeIs(1));
  EXPECT_EQ(log.all()[0]->kind, "node_crashed");
  EXPECT_EQ(log.all()[0]->start, kDawn);
}

TEST(FactLog, TellsOfThirtyDaysAndLosesNothingToAClockThatWasAhead) {
  FactLog log(1 << 20);
  log.add(fact_of("v1", 1));
  log.add(fact_of("v1", 2, kDawn + 2s));
  const ShowTime later = kDawn + std::chrono::days(30) + 1s;
  log.expire(later);
  ASSERT_THAT(log.recent(later), SizeIs(1));
  EXPECT_EQ(log.recent(later)[0]->id, fact_of("v1", 2).id);
  EXPECT_THAT(log.recent(kDawn + 1h), SizeIs(2));
}

TEST(FactLog, ANodeThatSaysTooMuchLosesOnlyItsOwn) {
  FactLog log(10'000);
  log.add(fact_of("v2", 1));
  for (int number = 1; number <= 1000; ++number) log.add(fact_of("v1", number, kDawn + number * 1s));
  EXPECT_LT(log.all().size(), 100);
  EXPECT_EQ(log.all().front()->witness, "v2");
  EXPECT_EQ(log.all().back()->id.number, 1000);
  const std::vector<FactId> forgotten = log.take_forgotten();
  ASSERT_THAT(forgotten, SizeIs(1001 - log.all().size()));
  EXPECT_EQ(forgotten.front(), fact_of("v1", 1).id);
}

TEST(FactLog, RefusesTimesThatMakeNoSense) {
  FactLog log(1 << 20);
  EXPECT_FALSE(log.add(fact_of("v1", 1, ShowTime::max())));
  EXPECT_FALSE(log.add(fact_of("v1", 1, ShowTime::min())));
  EXPECT_THAT(log.all(), IsEmpty());
}

class Spreading : public testing::Test {
 protected:
  struct Process {
    Process(Id id, std::uint64_t run, const ShowPtr& show) : sync(id, run, log) { sync.set_show(show); }

    FactLog log{1 << 24};
    FactSync sync;
  };

  Process& start(const std::string& name) {
    processes.erase(id_of(name));
    return processes.try_emplace(id_of(name), id_of(name), dice_(), show_).first->second;
  }
  Process& node(const std::string& name) { return processes.at(id_of(name)); }
  /// A fifth of the messages is lost. Returns how many each node sent.
  std::map<Id, int> run(int seconds) {
    std::map<Id, int> sent;
    for (; seconds > 0; --seconds, now += 1s) {
      std::deque<std::tuple<Id, Id, FactMessage>> wire;
      for (auto& [id, process] : processes) {
        for (auto& [to, page] : process.sync.poll()) wire.emplace_back(id, to, page);
      }
      for (; !wire.empty(); wire.pop_front()) {
        const auto& [from, to, message] = wire.front();
        ++sent[from];
        if (!processes.contains(to) || dice_() % 5 == 0) continue;
        if (auto reply = processes.at(to).sync.on_message(now, from, message))
          wire.emplace_back(to, from, *reply);
      }
    }
    return sent;
  }

  std::map<Id, Process> processes;
  MonoTime now;

 private:
  ShowPtr show_ = parse_show(small_show());
  std::mt19937_64 dice_{1};
};

TEST_F(Spreading, FactsOutliveTheirWitnessAndEachKeeperInTurn) {
  for (int number = 1; number <= 500; ++number)
    (number == 1 ? start("v1") : node("v1")).log.add(fact_of("v1", number));
  run(5);
  start("london/r1");
  run(20);
  processes.erase(id_of("v1"));
  for (const char* keeper : {"london/r2", "london/r1", "london/r3", "london/r2", "london/r1"}) {
    start(keeper);
    run(20);
  }
  EXPECT_FALSE(start("london/desk").sync.is_complete(now));
  run(20);
  EXPECT_THAT(node("london/desk").log.all(), SizeIs(500));
  EXPECT_TRUE(node("london/desk").sync.is_complete(now));
  EXPECT_FALSE(node("london/desk").sync.is_complete(now + 10s));
}

TEST_F(Spreading, AKeeperOnANewDiskIsNotBelievedUntilAnotherHasFilledIt) {
  start("london/desk");
  start("london/r1");
  run(20);
  EXPECT_FALSE(node("london/desk").sync.is_complete(now));
  start("london/r2").log.add(fact_of("v1", 1));
  run(20);
  processes.erase(id_of("london/r2"));
  start("london/desk");
  run(20);
  EXPECT_TRUE(node("london/desk").sync.is_complete(now));
  EXPECT_THAT(node("london/desk").log.all(), SizeIs(1));
}

TEST_F(Spreading, TheNewestVersionHoldsAndThenTheWitnessIsQuiet) {
  for (const char* name : {"v1", "london/r1", "london/r2", "london/r3", "london/desk"}) start(name);
  for (Fact fact = fact_of("v1", 1); fact.version < 10; ++fact.version) {
    node("v1").log.add(fact);
    run(1);
  }
  run(10);
  for (auto& [id, process] : processes) EXPECT_EQ(process.log.all().at(0)->version, 9);
  EXPECT_FALSE(run(10).contains(id_of("v1")));
}

TEST_F(Spreading, ARouterThatIsNoLongerAKeeperHandsOnAllThatItKept) {
  start("london/r1").log.add(fact_of("v1", 1));
  start("london/desk");
  std::string text = small_show() + hub_text("madrid", 2);
  for (const char* router : {"1.1", "1.2", "1.3", "2.1", "2.2", "2.3"}) {
    const std::string address = fmt::format("10.2.{}:7000\"", router);
    text = replaced(text, address, fmt::format("{}\ntimekeeper = {}", address, router[0] == '2'));
  }
  for (auto& [id, process] : processes) process.sync.set_show(parse_show(text));
  ASSERT_FALSE(node("london/r1").sync.is_keeper(id_of("london/r1")));
  run(20);
  EXPECT_THAT(node("london/desk").log.all(), SizeIs(1));
}

TEST_F(Spreading, AVenueSpeaksOnlyForItself) {
  Fact borrowed = fact_of("v1", 1);
  borrowed.witness = "v2";
  start("london/r1").sync.on_message(now, id_of("v1"), FactPage{1, 0, 2, true, {fact_of("v2", 1), borrowed}});
  ASSERT_THAT(node("london/r1").log.all(), SizeIs(1));
  EXPECT_EQ(node("london/r1").log.all()[0]->witness, "v1");
}

TEST(Keepers, AreThreeEvenWithOneTimekeeper) {
  std::string text = small_show();
  for (const char* router : {"10.2.1.1:7000\"", "10.2.1.2:7000\""})
    text = replaced(text, router, router + std::string("\ntimekeeper = false"));
  EXPECT_THAT(fact_keepers(*parse_show(text)), SizeIs(3));
}

TEST(FactFile, KeepsTheNewestVersionsAndSetsDamageAside) {
  const Scratch scratch;
  const auto version = [](std::uint64_t number, std::uint64_t count) {
    Fact fact = fact_of("v1", number);
    fact.version = count;
    return std::make_shared<const Fact>(fact);
  };
  EXPECT_EQ(FactFile(scratch.path()).save({version(1, 1), version(2, 3)}, {}).failure, "");
  FactFile(scratch.path()).save({version(2, 2)}, {fact_of("v1", 1).id});
  const auto found = FactFile(scratch.path()).save({}, {}).found;
  ASSERT_THAT(found, SizeIs(1));
  EXPECT_EQ(encode(found[0]), encode(*version(2, 3)));

  scratch.write("incidents.db", std::string(5000, 'x'));
  FactFile file(scratch.path());
  EXPECT_TRUE(file.save({}, {}).is_new);
  EXPECT_EQ(file.save({version(1, 1)}, {}).failure, "");
  EXPECT_TRUE(exists(scratch / "incidents.db.corrupt"));
  EXPECT_NE(FactFile(scratch / "gone").save({version(1, 1)}, {}).failure, "");
}

TEST(FactFile, ThatIsDeletedIsSavedAgain) {
  const Scratch scratch;
  const Facts facts{std::make_shared<const Fact>(fact_of("v1", 1))};
  std::optional<FactFile> file(std::in_place, scratch.path());
  file->save(facts, {});
  remove(scratch / "incidents.db");
  EXPECT_TRUE(file->save({}, {}).is_new);
  file->save(facts, {});
  file.emplace(scratch.path());
  EXPECT_THAT(file->save({}, {}).found, SizeIs(1));
}

const Fact kEveryField{
    {Id{1}, 2, 3}, 4,    "w", "k",
    "s",           "a",  "t", ShowTime(5ns),
    ShowTime(6ns), true, 7,   {Role::kDesk, 8, true, 0, {{"p", {"m"}, {"o"}}}, {"q"}, {"u"}}};

TEST(FactFile, AFactsFieldsKeepTheirPlaces) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode(kEveryField), "")),
            "0a0608011002180310041a017722016b2a01733201613a0174400a480c5001580762170803100818012a090a01701201"
            "6d1a016f3201713a0175");
}

TEST(FactFile, TheFirstFormatOpensWholeBeforeAndAfterASave) {
  const Scratch scratch;
  Database(scratch / "incidents.db")
      .execute(
          "CREATE TABLE facts (id BLOB PRIMARY KEY, version INTEGER, fact BLOB); PRAGMA user_version = 1; "
          "INSERT INTO facts VALUES (x'010203', 4, "
          "x'010203040177016b0173016101740a0c01070308010001017001016d01016f010171010175')");
  for (const std::size_t rows : {1, 2}) {
    const std::vector<Fact> found =
        FactFile(scratch.path()).save({std::make_shared<const Fact>(Fact{.id = {Id{9}}})}, {}).found;
    ASSERT_EQ(found.size(), rows);
    EXPECT_EQ(encode(found[0]), encode(kEveryField));
  }
}

TEST(PathHistory, TellsOfLossForTwoMinutes) {
  PathHistory history;
  const Labels labels{{"peer", "v1"}, {"path", "2"}};
  const auto add = [&](Duration at, double loss) {
    history.add(MonoTime(1h + at), {{{"path_up", labels, 1}, {"path_loss_ratio", labels, loss}}});
  };
  add(0s, 0.3);
  add(110s, 0);
  ASSERT_EQ(history.worst_losses().size(), 1);
  EXPECT_EQ(history.worst_losses()[0].labels, labels);
  EXPECT_DOUBLE_EQ(history.worst_losses()[0].value, 0.3);
  add(122s, 0);
  EXPECT_THAT(history.worst_losses(), IsEmpty());
}

TEST(PathHistory, KeepsTheWorstOfEachStepAndLeavesGaps) {
  PathHistory history;
  const auto add = [&](Duration at, bool up, double delay) {
    const Labels labels{{"peer", "v1"}, {"path", "2"}};
    history.add(MonoTime(1h + at),
                {{{"path_up", labels, up ? 1.0 : 0.0}, {"path_delay_seconds", labels, delay}}});
  };
  add(0s, true, 0.03);
  add(1s, true, 0.02);
  add(6s, false, 0.02);
  add(7s, true, 0.02);
  const PathTrace trace = history.of(MonoTime(1h + 8s), "v1").paths.at(2);
  EXPECT_FALSE(trace[299].value().up);
  EXPECT_FALSE(trace[298] || trace[297] || trace[295]);
  EXPECT_EQ(trace[296].value().delay_100us, 300);
  EXPECT_THAT(history.of(MonoTime(1h + 11min), "v1").paths, IsEmpty());
}

}  // namespace
}  // namespace framelock
