#include "support/as_run.h"

#include <gmock/gmock.h>
#include <sqlite3.h>

#include <fstream>
#include <future>
#include <random>

#include "io/as_run_store.h"
#include "router/as_run_parking.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr ShowTime kMidnight{std::chrono::days(22'000)};  // 2030-03-27

template <class Read>
std::vector<AsRun> read_all(AsRunQuery query, const Read& read) {
  std::vector<AsRun> entries;
  do {
    const AsRunPage page = read(query);
    entries.insert(entries.end(), page.entries.begin(), page.entries.end());
    query.after = page.reached;
  } while (query.after);
  return entries;
}

class AsRunFolderTest : public testing::Test {
 protected:
  std::vector<AsRun> read(const AsRunQuery& query = {.newest_first = false}) {
    return read_all(query, [&](const AsRunQuery& page) { return folder->read(page); });
  }
  void reopen() { folder.emplace(scratch.path()); }

  Scratch scratch;
  std::optional<AsRunFolder> folder{scratch.path()};
};

TEST_F(AsRunFolderTest, EverySearchGivesWhatAPlainFilterGives) {
  std::minstd_rand dice(1);
  const auto pick = [&](const std::string& stem) { return stem + std::to_string(dice() % 12); };
  const auto some_time = [&] { return kMidnight + dice() % 200 * 30min; };
  std::map<AsRunPlace, AsRun> model;
  for (int batch = 0; batch < 10; ++batch) {
    std::vector<AsRun> entries;
    for (int count = 0; count < 100; ++count) {
      AsRun entry =
          cut_at(some_time(), pick(dice() % 2 == 0 ? "home/out" : "away/out"), pick("v1/cam"), pick("op"));
      if (dice() % 3 == 0) entry.sources.push_back(name_of_the_day(pick("v1/cam")));
      if (dice() % 5 == 0) entry.sources.front().name = dice() % 2 == 0 ? "" : "v1/it's renamed";
      entry.is_rebuilt = entry.has_names() && entry.time.time_since_epoch() / 30min % 10 == batch;
      if (entry.production.name == "away") entry.production.rate = {30'000, 1001};
      entry.id.sequence = ~std::uint64_t{dice()};
      if (std::ranges::count(entries, entry.place(), &AsRun::place) == 0) entries.push_back(entry);
    }
    for (const AsRun& entry : entries) add_entry(model, entry);
    folder->add(entries);
    reopen();
  }
  for (int round = 0; round < 300; ++round) {
    AsRunQuery query{.newest_first = dice() % 2 == 0, .most = 5 + dice() % 400};
    if (dice() % 3 == 0) query.search.from = some_time();
    if (dice() % 3 == 0) query.search.until = some_time();
    const Rate rate = round % 2 == 0 ? Rate{} : Rate{30'000, 1001};
    if (round % 3 == 0) query.search.first_frame = rate.frame_at(kMidnight + round % 50 * 1h);
    if (round % 5 == 0) query.search.last_frame = rate.frame_at(kMidnight + round % 100 * 1h);
    if (dice() % 3 == 0) query.search.productions = {"home", "nobody"};
    if (dice() % 3 == 0) query.search.outputs = {name_of_the_day(pick("home/out"))};
    if (dice() % 3 == 0)
      query.search.sources = {name_of_the_day(pick("v1/cam")), name_of_the_day("v1/it's renamed")};
    if (dice() % 3 == 0) query.search.operators = {pick("op"), pick("op")};
    std::vector<AsRun> expected;
    for (const auto& [place, entry] : model) {
      if (query.search.matches(entry)) expected.push_back(entry);
    }
    if (query.newest_first) std::ranges::reverse(expected);
    ASSERT_EQ(read(query), expected) << round;
    ASSERT_EQ(read_all(query, [&](const AsRunQuery& page) { return read_page(model, page); }), expected);
  }
  const ShowTime until = kMidnight + 30h + 10min;
  HourSummaries expected;
  for (const auto& [place, entry] : model) {
    if (entry.time >= day_of(until) && entry.time < until)
      expected[{hour_of(entry.time), entry.production.name}].count(entry);
  }
  EXPECT_EQ(folder->summarize(until), expected);
  for (int hour = 0; hour < 5 * 24; ++hour) folder->scrub();
}

TEST_F(AsRunFolderTest, ACutIsFoundByTheFrameThatItHadAtItsOwnRate) {
  std::vector<AsRun> cuts{cut_at(kMidnight), cut_at(kMidnight + 1s)};
  cuts[1].production.rate = {25, 1};
  folder->add(cuts);
  for (const AsRun& cut : cuts)
    EXPECT_THAT(read({{.first_frame = cut.frame(), .last_frame = cut.frame()}}), ElementsAre(cut));
}

TEST_F(AsRunFolderTest, TheSurerOfTwoRestartNoticesIsKept) {
  AsRun notice = cut_at(kMidnight + 1ns);
  notice.cause = AsRun::Cause::kRestart;
  for (const std::uint64_t unsure_from : {5, 9, 7}) {
    notice.id.sequence = unsure_from;
    folder->add({notice});
  }
  EXPECT_EQ(read().at(0).unsure_from(), 9);
  for (int hour = 0; hour < 24; ++hour) folder->scrub();
}

TEST(ParkedRows, FiftyThousandWithManySoundLevelsFitTheirRoomAndAreReadBack) {
  std::vector<AsRun> rows;
  schedule::Stored parked;
  RowPacker packer;
  std::size_t bytes = 0;
  for (int cut = 0; cut < 50'000; ++cut) {
    AsRun row = cut_at(kMidnight + cut * 20ms, "home/out" + std::to_string(cut % 30));
    for (; row.sound_levels < 16; ++row.sound_levels)
      row.sources.push_back(
          name_of_the_day("wembley/commentary-language-" + std::to_string(row.sound_levels)));
    row.id.sequence = 1'800'000'000'000'000 + cut;
    row.is_rebuilt = cut % 7 == 0;
    bytes += parked.ticks.emplace_back(packer.pack(std::array{&std::as_const(row)})).size();
    rows.push_back(std::move(row));
  }
  EXPECT_LT(bytes / rows.size(), 50);
  EXPECT_TRUE(unpack_rows(parked) == rows);
}

TEST_F(AsRunFolderTest, ASearchThatFindsLittleStopsEarlyAndCanGoOn) {
  const AsRun wanted = cut_at(kMidnight - 1s, "home/out2", "v1/cam2");
  std::vector<AsRun> entries{wanted, cut_at(kMidnight + 1s, "home/out2"),
                             cut_at(kMidnight + 2s, "home/out1", "v1/cam2")};
  folder->add(entries);
  entries.clear();
  for (int count = 0; count < 300'000; ++count) entries.push_back(cut_at(kMidnight + 1h + count * 20ms));
  folder->add(std::move(entries));
  const AsRunQuery query{{.outputs = {wanted.output}, .sources = wanted.sources}};
  EXPECT_THAT(folder->read(query).entries, IsEmpty());
  EXPECT_THAT(read(query), ElementsAre(wanted));
  reopen();
  EXPECT_LT(fs::file_size(scratch.path() / "2030-03-27.db") / 300'000, 50) << "bytes a cut";
}

TEST_F(AsRunFolderTest, KeepsEveryCutOfALongBusyMatch) {
  std::vector<AsRun> match;
  match.reserve(40'000);
  for (int cut = 0; cut < 40'000; ++cut) match.push_back(cut_at(kMidnight + cut * 160ms));
  folder->add(match);
  reopen();
  EXPECT_TRUE(read() == match);
}

TEST_F(AsRunFolderTest, OnlyAWholeDayExpiresAndItsSpaceIsGivenBack) {
  folder->add({cut_at(kMidnight - 1s), cut_at(kMidnight), cut_at(kMidnight + 24h)});
  for (int times = 0; times < 3; ++times) folder->expire_a_day(kMidnight + 23h, Inherited::kStays);
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight), cut_at(kMidnight + 24h)));
  EXPECT_FALSE(fs::exists(scratch.path() / "2030-03-26.db"));
}

TEST_F(AsRunFolderTest, ScrubbingFindsCutsThatAreWrongOrMissingAndThatCostsOneDay) {
  for (const char* damage : {"UPDATE cuts SET at = at + 1", "DELETE FROM cuts",
                             "UPDATE names SET id = id + 1", "DROP TABLE hours"}) {
    folder->add({cut_at(kMidnight + 23h), cut_at(kMidnight - 1h)});
    reopen();
    Database(scratch.path() / "2030-03-27.db").execute(damage);
    EXPECT_THROW(folder->scrub(), std::runtime_error) << damage;
    EXPECT_TRUE(fs::remove(scratch.path() / "2030-03-27.db.corrupt"));
    EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight - 1h)));
  }
}

TEST_F(AsRunFolderTest, ASearchMayMatchAnyNumberOfNames) {
  std::vector<AsRun> cuts;
  for (int cut = 0; cut < 2500; ++cut) {
    cuts.push_back(cut_at(kMidnight + cut * 1s, "home/out1", "v1/cam1", "op" + std::to_string(cut)));
    cuts.back().sources = {{id_of("v1/cam1"), "v1/name" + std::to_string(cut)}, {Id{}, "silence"}};
  }
  folder->add(cuts);
  EXPECT_THAT(read({{.sources = std::vector(kMaxSearchedNames, NameOfTheDay{Id{}, "nobody"})}}), IsEmpty());
  EXPECT_TRUE(read({{.sources = {name_of_the_day("v1/cam1")}}, false}) == cuts);
}

int statements_to_refuse = 0;

/// Every file that is opened meanwhile refuses so many statements that read its cuts, as SQLite refuses one
/// that is beyond its limits.
int refuse_statements(sqlite3* database, char** /*error*/, const sqlite3_api_routines* /*routines*/) {
  const auto judge = [](void*, int action, const char* table, const char*, const char*, const char*) {
    return action == SQLITE_READ && table == std::string_view("cuts") && statements_to_refuse-- > 0
               ? -1
               : SQLITE_OK;
  };
  return sqlite3_set_authorizer(database, judge, nullptr);
}

TEST_F(AsRunFolderTest, ASearchThatFailsSetsADayAsideOnlyIfItIsDamaged) {
  const fs::path day = scratch.path() / "2030-03-27.db";
  folder->add({cut_at(kMidnight)});
  reopen();
  statements_to_refuse = 1;
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(refuse_statements));
  EXPECT_THROW(read(), std::runtime_error);
  sqlite3_reset_auto_extension();
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight)));
  reopen();
  Database(day).execute("UPDATE cuts SET sequence = 7");
  EXPECT_THROW(read(), std::runtime_error);
  EXPECT_FALSE(fs::exists(day));
}

std::vector<Alarm> await_alarms(const AsRunStore& store) {
  for (;; std::this_thread::sleep_for(1ms)) {
    Status status;
    store.add_status(status);
    if (!status.alarms.empty()) return status.alarms;
  }
}

std::vector<AsRun> newest(AsRunStore& store) {
  std::promise<AsRunPage> page;
  store.read({}, [&](AsRunPage found) { page.set_value(std::move(found)); });
  return page.get_future().get().entries;
}

TEST_F(AsRunFolderTest, TheLogLeavesTheLastOfTheDiskToTheSchedulesAndIsStillRead) {
  folder->add({cut_at(kMidnight)});
  folder.reset();
  AsRunStore store(scratch.path(), real_platform(), 2 * fs::space(scratch.path()).available);
  store.add({cut_at(kMidnight + 1s)}, [] { ADD_FAILURE(); });
  EXPECT_THAT(await_alarms(store), ElementsAre(Field(&Alarm::kind, "as_run_failing")));
  EXPECT_THAT(newest(store), ElementsAre(cut_at(kMidnight)));
}

TEST_F(AsRunFolderTest, ACorruptDayRaisesAnAlarmAndIsWrittenAfresh) {
  std::ofstream(scratch.path() / "2030-03-27.db") << std::string(5000, 'x');
  std::promise<void> added;
  AsRunStore store(scratch.path(), real_platform());
  store.add({cut_at(kMidnight)}, [&] { added.set_value(); });
  added.get_future().get();
  EXPECT_THAT(newest(store), ElementsAre(cut_at(kMidnight)));
  EXPECT_THAT(await_alarms(store), ElementsAre(Field(&Alarm::kind, "store_corrupt")));
  EXPECT_EQ(store.days_lost(), 1);
}

}  // namespace
}  // namespace framelock
