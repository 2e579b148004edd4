// fixtures/release-1.0.0 is the store of a router of that release, after a short show, with its show file and
// the as-run log as that release exported it. The space that the store had yet to use is cut off.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/wait.h>

#include <regex>

#include "desk/api/as_run_text.h"
#include "io/store.h"
#include "schedule/ledger.h"
#include "show/setting.h"
#include "show/show_file.h"
#include "support/adopt.h"
#include "support/as_run.h"
#include "support/scratch.h"
#include "wire/codec.h"

namespace framelock {
namespace {

const std::filesystem::path kFixture = SOURCE_DIR "/tests/store/fixtures/release-1.0.0";

std::vector<AsRun> log_in(const Scratch& store) {
  return AsRunFolder(store.path() / "as-run").read({.newest_first = false}).entries;
}

void expect_whole(const Scratch& directory, const Show& show) {
  const schedule::Stored stored = SqliteStore(directory.path(), real_platform(), show).load(id_of("world"));
  const ScheduleState state = schedule::Ledger::restore(stored).value().state;
  ASSERT_EQ(state.outputs.size(), 3);
  EXPECT_EQ(state.outputs.at(id_of("world/out1")).locked_by, "zoë");
  EXPECT_TRUE(state.outputs.at(id_of("world/out2")).cuts.rbegin()->second.exact);
  EXPECT_THAT(state.outputs.at(id_of("world/split")).cuts.rbegin()->second.cameras,
              testing::ElementsAre(id_of("v1/cam3"), id_of("v1/cam4")));

  const std::string exported = read_text_file(kFixture / "as-run.csv");
  const std::regex new_in_export(R"re("'(\d{16})"(,\d),"(world|São Paulo)","")re");
  EXPECT_EQ(std::regex_replace(as_run_csv_rows(log_in(directory)), new_in_export, "$1$2"),
            exported.substr(exported.find('\n') + 1));
}

TEST(Migration, KeepsTheSchedulesAndNamesTheLog) {
  const Scratch store;
  std::filesystem::copy(kFixture / "schedule.db", store.path());
  expect_whole(store, *load_show(kFixture / "show.toml"));
  EXPECT_EQ(Database(store.path() / "schedule.db").number("PRAGMA user_version"), kStoreVersion);
  expect_whole(store, Show());  // The names no longer come from a show file.
}

TEST(Migration, SoundCanBeAddedToAnOldSchedule) {
  const Scratch store;
  std::filesystem::copy(kFixture / "schedule.db", store.path());
  const ShowPtr show = load_show(kFixture / "show.toml");
  const ScheduleState before =
      schedule::Ledger::restore(SqliteStore(store.path(), real_platform(), *show).load(id_of("world")))
          .value()
          .state;
  Changes declared;
  for (const auto& [id, output] : before.outputs)
    (declared[id] = show->outputs.at(id).initial).push_back(kFollow);
  ScheduleState state = before;
  apply_slot(state, state.changed, 0, {.adopt = adopt_of(declared)});
  EXPECT_TRUE(is_well_formed(state));
  for (const auto& [id, output] : before.outputs) {
    for (auto [frame, cut] : output.cuts) {
      cut.cameras.push_back(kFollow);
      EXPECT_EQ(state.outputs.at(id).cuts.at(frame).cameras, cut.cameras);
    }
  }
}

TEST(Migration, KeepsCutsThatTheShowNoLongerNames) {
  const Scratch store;
  std::filesystem::copy(kFixture / "schedule.db", store.path());
  Show show = *load_show(kFixture / "show.toml");
  show.productions.erase(id_of("São Paulo"));
  show.cameras.erase(id_of("v1/cam2"));
  show.rate = {25, 1};
  SqliteStore(store.path(), real_platform(), show).load({});
  const std::vector<AsRun> log = log_in(store);
  ASSERT_EQ(log.size(), 9);
  EXPECT_EQ(log[1].production.rate, Rate{});
  EXPECT_EQ(log[1].sources.at(0), NameOfTheDay{id_of("v1/cam2")});
  EXPECT_THAT(log.back().production.name, testing::StartsWith("#"));
}

TEST(Migration, TheOldLogStaysUntilItIsGivenALife) {
  const Scratch store;
  std::filesystem::copy(kFixture / "schedule.db", store.path());
  SqliteStore(store.path(), real_platform(), *load_show(kFixture / "show.toml")).load({});
  const std::vector<AsRun> old = log_in(store);
  AsRunFolder log(store.path() / "as-run");
  log.add(numbered({cut_at(old.back().time + 24h)}));
  for (int times = 0; times < 3; ++times) log.expire_a_day(kEndOfTime, Inherited::kStays);
  EXPECT_EQ(log.read({.newest_first = false}).entries, old);
  EXPECT_TRUE(log.holdings().holdings.of(old.front().volume).is_inherited);
  log.expire_a_day(kEndOfTime, Inherited::kExpires);
  EXPECT_TRUE(std::filesystem::is_empty(log.path()));
}

/// An order would otherwise start from its schedule, with bookings that have since been cancelled.
TEST(Migration, NotesThatARouterOfFormat5HadLostItsSeat) {
  constexpr Id kWorld{7};
  schedule::Ledger ledger{.generation = {.era = 1, .number = 5}};
  for (std::uint32_t place = 0; place < 3; ++place)
    ledger.state.seats.places.at(place) = {.node = Id{place + 1}, .ticket = Ticket{place + 1}};
  for (const Id first : {Id{1}, Id{4}}) {
    const Scratch store;
    {
      StoreFile file(store / "schedule.db");
      file.begin();
      file.add(kWorld, {.papers = {.ticket = Ticket{1}}, .snapshot = encode(ledger)});
      file.add({"show/seats", encode(SeatingTable{{{kWorld, {1, 5, 100, {first, Id{2}, Id{3}}}}}})});
      file.commit();
    }
    Database(store / "schedule.db").execute("PRAGMA user_version = 5");
    EXPECT_EQ(SqliteStore(store.path(), real_platform(), Show()).get("show/seats-left").value_or(Buffer()),
              first == Id{1} ? Buffer() : encode(std::set{kWorld}));
  }
}

int writes_left = 0;

/// The last write is torn.
ssize_t write_until_the_end(int file, const void* bytes, std::size_t count, off_t at) {
  if (writes_left-- > 0) return pwrite(file, bytes, count, at);
  _exit(pwrite(file, bytes, count / 2, at) < 0 ? 2 : 1);
}

/// Each shard takes every so manyth write, from its own number on.
constexpr int kShards = 8;
class MigrationInShards : public testing::TestWithParam<int> {};

TEST_P(MigrationInShards, MayBeCutShortAtAnyWrite) {
  spdlog::set_level(spdlog::level::off);
  const ShowPtr show = load_show(kFixture / "show.toml");
  int writes = GetParam();
  for (int status = 1; status != 0; writes += kShards) {
    const Scratch store;
    std::filesystem::copy(kFixture / "schedule.db", store.path());
    const pid_t child = fork();
    if (child == 0) {
      writes_left = writes;
      sqlite3_vfs* files = sqlite3_vfs_find(nullptr);
      files->xSetSystemCall(files, "pwrite64", reinterpret_cast<sqlite3_syscall_ptr>(write_until_the_end));
      SqliteStore(store.path(), real_platform(), *show).load({});
      _exit(0);
    }
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_TRUE(WIFEXITED(status));
    SCOPED_TRACE(writes);
    EXPECT_TRUE(status != 0 || writes >= 20);
    expect_whole(store, *show);
  }
}
INSTANTIATE_TEST_SUITE_P(Writes, MigrationInShards, testing::Range(0, kShards));

}  // namespace
}  // namespace framelock
