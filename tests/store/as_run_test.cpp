#include "support/as_run.h"

#include <gmock/gmock.h>
#include <sqlite3.h>

#include <fstream>
#include <future>
#include <random>

#include "as_run/waiting_rows.h"
#include "io/as_run_store.h"
#include "io/record_folder.h"
#include "support/command.h"
#include "support/leap_seconds_zone.h"
#include "support/lost_files.h"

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
    return without_numbers(read_numbered(query));
  }
  std::vector<AsRun> read_numbered(const AsRunQuery& query = {.newest_first = false}) {
    return read_all(query, [&](const AsRunQuery& page) { return folder->read(page); });
  }
  /// Numbers those that have no number.
  void add(std::vector<AsRun> rows) {
    for (AsRun& row : rows) {
      if (row.number != 0) continue;
      row.volume = VolumeId{1};
      row.number = ++last_number;
    }
    folder->add(std::move(rows));
  }
  void reopen() { folder.emplace(scratch.path()); }

  RowNumber last_number = 0;
  Scratch scratch;
  std::optional<AsRunFolder> folder{scratch.path()};
};

TEST_F(AsRunFolderTest, EverySearchGivesWhatAPlainFilterGives) {
  std::minstd_rand dice(1);
  const auto pick = [&](const std::string& stem) { return stem + std::to_string(dice() % 12); };
  const auto some_time = [&] { return kMidnight + dice() % 200 * 30min; };
  MemoryLog in_memory;
  for (int batch = 0; batch < 10; ++batch) {
    std::vector<AsRun> entries;
    for (int count = 0; count < 100; ++count) {
      AsRun entry =
          cut_at(some_time(), pick(dice() % 2 == 0 ? "home/out" : "away/out"), pick("v1/cam"), pick("op"));
      if (dice() % 3 == 0) entry.sources.push_back(name_of_the_day(pick("v1/cam")));
      if (dice() % 5 == 0) entry.sources.front().name = dice() % 2 == 0 ? "" : "v1/it's renamed";
      entry.is_guess = dice() % 10 == 0;
      entry.is_off_air = dice() % 10 == 0;
      if (entry.production.name == "away") entry.production.rate = {30'000, 1001};
      entry.id.sequence = ~std::uint64_t{dice()};
      if (std::ranges::count(entries, entry.place(), &AsRun::place) == 0) entries.push_back(entry);
    }
    std::ranges::sort(entries, std::less(), &AsRun::place);
    entries = numbered(entries, batch + 1);
    for (const AsRun& entry : entries) in_memory.add(entry);
    add(entries);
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
    std::map<AsRunPlace, AsRun> best;
    for (const auto& [key, entry] : in_memory.rows()) {
      if (query.search.matches(entry)) add_entry(best, entry);
    }
    std::vector<AsRun> expected;
    expected.reserve(best.size());
    for (const auto& [place, entry] : best) expected.push_back(entry);
    if (query.newest_first) std::ranges::reverse(expected);
    ASSERT_EQ(read_numbered(query), expected) << round;
    ASSERT_EQ(read_all(query, [&](const AsRunQuery& page) { return in_memory.read(page); }), expected);
  }
  for (int round = 0; round < 50; ++round) {
    const RowRange range{VolumeId{1 + dice() % 10}, 1 + dice() % 50, 50 + dice() % 60};
    ASSERT_THAT(folder->read_range(range), testing::SizeIs(testing::Gt(0)));
    ASSERT_EQ(folder->read_range(range), in_memory.read_range(range));
  }
  EXPECT_TRUE(folder->holdings().holdings.has_the_rows_of(in_memory.holdings()));
  EXPECT_TRUE(in_memory.holdings().has_the_rows_of(folder->holdings().holdings));
  for (int hour = 0; hour < 5 * 24; ++hour) folder->scrub();
}

TEST_F(AsRunFolderTest, ACutIsFoundByTheFrameThatItHadAtItsOwnRate) {
  std::vector<AsRun> cuts{cut_at(kMidnight), cut_at(kMidnight + 1s)};
  cuts[1].production.rate = {25, 1};
  add(cuts);
  for (const AsRun& cut : cuts)
    EXPECT_THAT(read({{.first_frame = cut.frame(), .last_frame = cut.frame()}}), ElementsAre(cut));
}

TEST_F(AsRunFolderTest, TheSurerOfTwoRestartNoticesIsKept) {
  AsRun notice = cut_at(kMidnight + 1ns);
  notice.cause = AsRun::Cause::kRestart;
  for (const std::uint64_t unsure_from : {5, 9, 7}) {
    notice.id.sequence = unsure_from;
    add(numbered({notice}, 100 - unsure_from));
  }
  EXPECT_EQ(read().at(0).unsure_from(), 9);
  for (int hour = 0; hour < 24; ++hour) folder->scrub();
}

TEST(WaitingRows, FiftyThousandWithManySoundLevelsFitTheirRoomAndAreReadBack) {
  std::vector<AsRun> rows;
  for (int cut = 0; cut < 50'000; ++cut) {
    AsRun row = cut_at(kMidnight + cut * 20ms, "home/out" + std::to_string(cut % 30));
    for (; row.sound_levels < 16; ++row.sound_levels)
      row.sources.push_back(
          name_of_the_day("wembley/commentary-language-" + std::to_string(row.sound_levels)));
    row.id.sequence = 1'800'000'000'000'000 + cut;
    row.is_guess = cut % 7 == 0;
    rows.push_back(std::move(row));
  }
  rows = numbered(rows, ~std::uint64_t{0});
  const Scratch scratch;
  RecordFolder records(scratch.path());
  std::size_t bytes = 0;
  for (const auto& [name, record] : waiting_records(rows)) {
    bytes += record.size();
    records.put(name, record, {});
  }
  EXPECT_LT(bytes / rows.size(), 50);
  EXPECT_TRUE(waiting_rows(records) == rows);
}

TEST_F(AsRunFolderTest, AGuessGivesWayToTheRowAsItAiredAndNeverTheOtherWay) {
  const AsRun aired = numbered({cut_at(kMidnight)}).front();
  AsRun guess = aired;
  guess.sources = {name_of_the_day("v1/cam2")};
  guess.is_guess = true;
  add({guess});
  EXPECT_FALSE(folder->holdings().holdings.has(aired));
  add({aired});
  add({guess});
  EXPECT_THAT(read_numbered(), ElementsAre(aired));
  EXPECT_TRUE(folder->holdings().holdings.has(aired));
}

TEST_F(AsRunFolderTest, RowsThatAreDatedAheadAreFiledBeforeTheWindBackInTheirOrder) {
  const WindBack wind_back{kMidnight + 10min, kMidnight + 10min - 1ms};
  std::vector<AsRun> rows{cut_at(kMidnight), cut_at(kMidnight + 20min)};
  for (int cut = 0; cut < 2500; ++cut) rows.push_back(cut_at(kMidnight + 47h + cut * 2s));
  add(rows);
  add(numbered({cut_at(kMidnight + 15min)}, 2));
  folder->refile(VolumeId{1}, wind_back);
  EXPECT_GT(folder->holdings().losses, 0);
  reopen();
  const std::vector<AsRun> filed = read();
  ASSERT_EQ(filed.size(), rows.size() + 1);
  for (std::size_t at = 0; at < rows.size(); ++at) ASSERT_EQ(filed[at].frame(), rows[at].frame()) << at;
  EXPECT_EQ(filed.back(), cut_at(kMidnight + 15min));
  const RowRun whole{1, rows.size(), kMidnight, wind_back.filed_at + Duration(rows.size())};
  EXPECT_THAT(folder->holdings().holdings.of(VolumeId{1}).rows, ElementsAre(whole));
  for (int hour = 0; hour < 3 * 24; ++hour) folder->scrub();
}

TEST_F(AsRunFolderTest, ACutThatTwoVolumesNumberedIsListedOnceWhicheverIsRefiledFirst) {
  const WindBack second{kMidnight, kMidnight - 1ms};
  const WindBack first{kMidnight, kMidnight - 2ms};
  std::vector<AsRun> rows;
  rows.reserve(2500);
  for (int cut = 0; cut < 2500; ++cut) rows.push_back(cut_at(kMidnight + 2h + cut * 1s));
  add(numbered({rows.begin(), rows.end() - 100}, 1));
  add(numbered({rows.begin() + 100, rows.end() - 50}, 2));
  add(numbered({rows.end() - 120, rows.end()}, 3));
  folder->refile(VolumeId{2}, second, VolumeId{1});
  folder->refile(VolumeId{1}, first);
  folder->refile(VolumeId{3}, {kMidnight, kMidnight - 500us}, VolumeId{2});
  const std::vector<AsRun> filed = read();
  ASSERT_EQ(filed.size(), rows.size());
  for (std::size_t at = 0; at < rows.size(); ++at) ASSERT_EQ(filed[at].frame(), rows[at].frame()) << at;
}

TEST_F(AsRunFolderTest, ASalvoThatIsDatedAheadIsFiledWholeThoughAPageEndsWithinIt) {
  std::vector<AsRun> rows;
  for (int salvo = 0; salvo < 700; ++salvo) {
    for (const char* output : {"home/out1", "home/out2", "home/out3"})
      rows.push_back(cut_at(kMidnight + 2h + salvo * 1s, output));
  }
  add(rows);
  folder->refile(VolumeId{1}, {kMidnight + 10min, kMidnight + 10min - 1ms});
  EXPECT_EQ(read().size(), rows.size());
}

TEST_F(AsRunFolderTest, ADayThatIsDeletedWhileTheRouterRunsCountsAsLost) {
  add({cut_at(kMidnight - 24h), cut_at(kMidnight - 1s), cut_at(kMidnight)});
  reopen();
  folder->survey();
  ASSERT_TRUE(fs::remove(scratch.path() / "2030-03-26.db"));
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight)));
  EXPECT_EQ(folder->holdings().losses, 1);
  EXPECT_THAT(folder->holdings().holdings.of(VolumeId{1}).rows,
              ElementsAre(RowRun{3, 3, kMidnight, kMidnight}));
}

TEST_F(AsRunFolderTest, ClaimsNoRowsThatItsFilesHaveLost) {
  const fs::path days = scratch / "days";
  for (const bool adds_first : {false, true}) {
    for (const auto& [name, lose] : ways_to_lose_files()) {
      SCOPED_TRACE(name);
      folder.reset();
      fs::remove_all(days);
      folder.emplace(days);
      const auto add_to_each_day = [&](Duration into) {
        add({cut_at(kMidnight - 48h + into), cut_at(kMidnight - 24h + into), cut_at(kMidnight + into)});
      };
      add_to_each_day(1s);
      const Backup backup(days);
      add_to_each_day(2s);
      lose(backup);
      // A day that is found damaged fails one try.
      const auto until_done = [](const auto& work) {
        EXPECT_TRUE(eventually([&] {
          try {
            work();
            return true;
          } catch (const std::runtime_error&) {
            return false;
          }
        }));
      };
      if (adds_first) until_done([&] { add({cut_at(kMidnight + 3s)}); });
      until_done([&] { folder->look_for_losses(); });
      const Backup after_power_cut(days);
      AsRunFolder found(after_power_cut.copy());
      found.survey();
      EXPECT_TRUE(found.holdings().holdings == folder->holdings().holdings);
      EXPECT_EQ(has_row(found.holdings().holdings.of(VolumeId{1}).rows, last_number) || !adds_first, true);
    }
  }
}

TEST_F(AsRunFolderTest, IsTheSameUnderATimeZoneThatCountsLeapSeconds) {
  const LeapSecondsZone zone(scratch);
  add({cut_at(kMidnight - 1s), cut_at(kMidnight)});
  reopen();
  folder->survey();
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight - 1s), cut_at(kMidnight)));
  EXPECT_TRUE(fs::exists(scratch / "2030-03-27.db"));
}

TEST_F(AsRunFolderTest, FilesThatSuchAZoneNamedADayEarlyAreOpenedWhole) {
  add({cut_at(kMidnight - 1s), cut_at(kMidnight), cut_at(kMidnight + 24h)});
  folder.reset();
  fs::rename(scratch / "2030-03-26.db", scratch / "2030-03-25.db");
  fs::rename(scratch / "2030-03-27.db", scratch / "2030-03-26.db");
  fs::rename(scratch / "2030-03-28.db", scratch / "2030-03-27.db");
  // The zone was then changed.
  const Scratch later;
  AsRunFolder(later.path()).add(numbered({cut_at(kMidnight + 25h)}, 2));
  fs::copy(later.path(), scratch.path());
  reopen();
  folder->survey();
  folder->scrub();
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight - 1s), cut_at(kMidnight), cut_at(kMidnight + 24h),
                                  cut_at(kMidnight + 25h)));
}

TEST_F(AsRunFolderTest, RoutersThatStoredTheSameDayInAnOlderFormatNumberItAlike) {
  const fs::path old = SOURCE_DIR "/tests/store/fixtures/rich-show-d0140889/as-run/2027-01-08.db";
  const auto migrated = [&](const std::string& router, const char* change) {
    fs::create_directory(scratch.path() / router);
    fs::copy(old, scratch.path() / router);
    Database(scratch.path() / router / old.filename()).execute(change);
    AsRunFolder(scratch.path() / router).survey();
    return AsRunFolder(scratch.path() / router).read({.newest_first = false}).entries;
  };
  const std::vector<AsRun> rows = migrated("r1", "");
  ASSERT_GT(rows.size(), 5);
  EXPECT_EQ(migrated("r2", ""), rows);
  const std::vector<AsRun> fewer = migrated("r3", "DELETE FROM cuts WHERE at = (SELECT min(at) FROM cuts)");
  EXPECT_NE(fewer.back().volume, rows.back().volume);

  // Once that router has copied the others' volume, it gives each row once.
  AsRunFolder third(scratch.path() / "r3");
  third.add(rows);
  EXPECT_EQ(without_numbers(third.read({.newest_first = false}).entries), without_numbers(rows));
  EXPECT_THROW(migrated("r4", "UPDATE cuts SET sequence = 7"), std::runtime_error);
  EXPECT_TRUE(fs::exists(scratch.path() / "r4/2027-01-08.db.corrupt"));
}

TEST_F(AsRunFolderTest, ASearchThatFindsLittleStopsEarlyAndCanGoOn) {
  const AsRun wanted = cut_at(kMidnight - 1s, "home/out2", "v1/cam2");
  std::vector<AsRun> entries{wanted, cut_at(kMidnight + 1s, "home/out2"),
                             cut_at(kMidnight + 2s, "home/out1", "v1/cam2")};
  add(entries);
  entries.clear();
  for (int count = 0; count < 300'000; ++count) entries.push_back(cut_at(kMidnight + 1h + count * 20ms));
  add(std::move(entries));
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
  add(match);
  reopen();
  EXPECT_TRUE(read() == match);
}

TEST_F(AsRunFolderTest, ASoundIsFoundWhereAShufflePicksFromIt) {
  AsRun cut = cut_at(kMidnight);
  cut.sources.push_back({id_of("v1/mix"), "v1/mix [v1/crowd:1-2; v1/anna:1]"});
  cut.sound_levels = 1;
  add({cut});
  for (const std::string sound : {"v1/mix", "v1/crowd", "v1/anna", "v1/ann"}) {
    const AsRunSearch search{.sources = {name_of_the_day(sound)}};
    EXPECT_EQ(read({search}).empty(), sound == "v1/ann") << sound;
    EXPECT_EQ(search.matches(cut), sound != "v1/ann") << sound;
  }
}

TEST_F(AsRunFolderTest, ADayThatCannotBeReadIsPutAsideUntilItCan) {
  add({cut_at(kMidnight)});
  reopen();
  const fs::path day = scratch.path() / "2030-03-27.db";
  fs::rename(day, scratch.path() / "sound");
  fs::create_directory(day);  // Every read of it fails.
  EXPECT_THROW(folder->survey(), std::runtime_error);
  EXPECT_TRUE(fs::exists(day));
  std::this_thread::sleep_for(10s);
  EXPECT_THROW(folder->survey(), std::runtime_error);
  ASSERT_NO_THROW(add({cut_at(kMidnight + 1s)}));

  const fs::path aside = day.string() + ".unreadable";
  ASSERT_TRUE(fs::remove(aside));
  fs::rename(scratch.path() / "sound", aside);
  folder->scrub();
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight), cut_at(kMidnight + 1s)));
  EXPECT_FALSE(fs::exists(aside));
}

TEST_F(AsRunFolderTest, OnlyAWholeDayExpiresAndItsSpaceIsGivenBack) {
  add({cut_at(kMidnight - 1s), cut_at(kMidnight), cut_at(kMidnight + 24h)});
  for (int times = 0; times < 3; ++times) folder->expire_a_day(kMidnight + 23h, Inherited::kStays);
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight), cut_at(kMidnight + 24h)));
  EXPECT_FALSE(fs::exists(scratch.path() / "2030-03-26.db"));
}

TEST_F(AsRunFolderTest, ScrubbingFindsCutsThatAreWrongOrMissingAndThatCostsOneDay) {
  for (const char* damage : {"UPDATE rows SET at = at + 1", "DELETE FROM rows",
                             "UPDATE names SET id = id + 1", "DROP TABLE held"}) {
    add(numbered({cut_at(kMidnight - 1h), cut_at(kMidnight + 23h)}));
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
  add(cuts);
  EXPECT_THAT(read({{.sources = std::vector(kMaxSearchedNames, NameOfTheDay{Id{}, "nobody"})}}), IsEmpty());
  EXPECT_TRUE(read({{.sources = {name_of_the_day("v1/cam1")}}, false}) == cuts);
}

int statements_to_refuse = 0;

/// Every file that is opened meanwhile refuses so many statements that read its cuts, as SQLite refuses one
/// that is beyond its limits.
int refuse_statements(sqlite3* database, char** /*error*/, const sqlite3_api_routines* /*routines*/) {
  const auto judge = [](void*, int action, const char* table, const char*, const char*, const char*) {
    return action == SQLITE_READ && table == std::string_view("rows") && statements_to_refuse-- > 0
               ? -1
               : SQLITE_OK;
  };
  return sqlite3_set_authorizer(database, judge, nullptr);
}

TEST_F(AsRunFolderTest, ASearchThatFailsSetsADayAsideOnlyIfItIsDamaged) {
  const fs::path day = scratch.path() / "2030-03-27.db";
  add({cut_at(kMidnight)});
  reopen();
  statements_to_refuse = 1;
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(refuse_statements));
  EXPECT_THROW(read(), std::runtime_error);
  sqlite3_reset_auto_extension();
  EXPECT_THAT(read(), ElementsAre(cut_at(kMidnight)));
  reopen();
  Database(day).execute("UPDATE rows SET sequence = 7");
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
  store.read(AsRunQuery(), [&](AsRunPage found) { page.set_value(std::move(found)); });
  return without_numbers(page.get_future().get().entries);
}

TEST_F(AsRunFolderTest, TheLogLeavesTheLastOfTheDiskToTheSchedulesAndIsStillRead) {
  add({cut_at(kMidnight)});
  folder.reset();
  AsRunStore store(scratch.path(), real_platform(), 2 * fs::space(scratch.path()).available);
  store.add(numbered({cut_at(kMidnight + 1s)}, 2), [] { ADD_FAILURE(); });
  EXPECT_THAT(await_alarms(store), ElementsAre(Field(&Alarm::kind, "as_run_failing")));
  EXPECT_THAT(newest(store), ElementsAre(cut_at(kMidnight)));
}

TEST_F(AsRunFolderTest, ACorruptDayRaisesAnAlarmAndIsWrittenAfresh) {
  std::ofstream(scratch.path() / "2030-03-27.db") << std::string(5000, 'x');
  std::promise<void> added;
  AsRunStore store(scratch.path(), real_platform());
  store.add(numbered({cut_at(kMidnight)}), [&] { added.set_value(); });
  added.get_future().get();
  EXPECT_THAT(newest(store), ElementsAre(cut_at(kMidnight)));
  EXPECT_THAT(await_alarms(store), ElementsAre(Field(&Alarm::kind, "store_corrupt")));
  EXPECT_EQ(store.holdings()->losses, 1);
}

}  // namespace
}  // namespace framelock
