#include "io/store.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <sstream>

#include "drill/faults/fault_layer.h"
#include "support/command.h"
#include "support/lost_files.h"

namespace framelock {
namespace {

using schedule::Save;
using schedule::Stored;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr Id kWorld{0xfffffff0};
constexpr Id kOther{7};

Save save_of(std::uint8_t mark, bool snapshot) {
  Save save{.papers = {.number = mark}, .ticks = {Buffer(100, mark), Buffer{mark}}};
  if (snapshot) save.snapshot = Buffer(20'000, mark);
  return save;
}

/// While it exists, the kernel refuses every write past this place in a file.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) {
    EXPECT_EQ(getrlimit(RLIMIT_FSIZE, &usual_), 0);
    const rlimit tight{bytes, usual_.rlim_max};
    EXPECT_EQ(setrlimit(RLIMIT_FSIZE, &tight), 0);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &usual_);
    std::signal(SIGXFSZ, handler_);
  }

 private:
  rlimit usual_{};
  sighandler_t handler_ = std::signal(SIGXFSZ, SIG_IGN);
};

class StoreTest : public testing::Test {
 protected:
  void reopen() {
    store.reset();
    store.emplace(directory, faults, Show());
  }

  std::future<void> begin_save(Id production, const Save& save) {
    const auto done = std::make_shared<std::promise<void>>();
    store->save(production, save, [done] { done->set_value(); });
    expected[production].add(save);
    return done->get_future();
  }
  void save(Id production, const Save& save) { begin_save(production, save).get(); }

  std::uintmax_t bytes_on_disk() const {
    std::uintmax_t bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) bytes += entry.file_size();
    return bytes;
  }

  std::vector<std::string> alarms() const {
    Status status;
    store->add_status(status);
    std::vector<std::string> kinds;
    for (const Alarm& alarm : status.alarms) kinds.push_back(alarm.kind);
    return kinds;
  }

  void await_alarm() const {
    while (alarms().empty()) std::this_thread::sleep_for(1ms);
  }

  void edit(const char* sql) {
    store.reset();
    sqlite3* database = nullptr;
    ASSERT_EQ(sqlite3_open(file.c_str(), &database), SQLITE_OK);
    EXPECT_EQ(sqlite3_exec(database, sql, nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(database);
  }

  Scratch scratch;
  std::filesystem::path directory = scratch.path() / "london" / "r1";
  std::filesystem::path file = directory / "schedule.db";
  FaultLayer faults;
  std::optional<SqliteStore> store{std::in_place, directory, faults, Show()};
  std::map<Id, Stored> expected;
};

TEST_F(StoreTest, KeepsEachProductionsSavesOverARestart) {
  EXPECT_EQ(store->load(kWorld), Stored{});
  save(kWorld, {.papers = {.number = 1}});
  save(kOther, save_of(1, true));
  for (std::uint8_t mark = 2; mark < 9; ++mark) save(kWorld, save_of(mark, mark % 4 == 2));
  EXPECT_EQ(store->load(kWorld), expected[kWorld]);
  reopen();
  EXPECT_EQ(store->load(kWorld), expected[kWorld]);
  EXPECT_EQ(store->load(kOther), expected[kOther]);
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(StoreTest, ConfirmsNoSaveToAFileThatIsLost) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint8_t mark = 0; const auto& [name, lose] : ways_to_lose_files()) {
    SCOPED_TRACE(name);
    save(kWorld, save_of(++mark, true));
    const Backup backup(directory);
    save(kOther, save_of(++mark, true));
    store->put("page", Buffer{mark}, {});
    save(kWorld, save_of(++mark, false));
    lose(backup);
    save(kWorld, save_of(++mark, false));
    EXPECT_THAT([&] { SqliteStore second(directory, faults, Show()); },
                ThrowsMessage<std::runtime_error>(HasSubstr("another router is using this store")));
    const Backup after_power_cut(directory);
    StoreFile found(after_power_cut.copy() / "schedule.db");
    EXPECT_TRUE(found.read() == expected);
    EXPECT_TRUE(found.read_named().get("page"));
  }
}

TEST_F(StoreTest, IsWrittenAgainThoughNothingIsSaved) {
  save(kWorld, save_of(1, true));
  std::filesystem::remove_all(directory);
  EXPECT_TRUE(eventually([&] { return exists(file); }));
  reopen();
  EXPECT_EQ(store->load(kWorld), expected[kWorld]);
}

TEST_F(StoreTest, ThatAnotherRouterHasTakenOverIsLeftAlone) {
  save(kWorld, save_of(1, true));
  const std::filesystem::path other = scratch / "other";
  std::optional<SqliteStore> second(std::in_place, other, faults, Show());
  faults.faults().disk_full = true;
  std::filesystem::rename(directory, scratch / "moved");
  std::filesystem::create_directory_symlink(other, directory);
  faults.faults().disk_full = false;
  auto saved = begin_save(kWorld, save_of(2, true));
  EXPECT_TRUE(eventually([&] { return !alarms().empty(); }));
  EXPECT_EQ(saved.wait_for(500ms), std::future_status::timeout);
  second.reset();
  saved.get();
}

TEST_F(StoreTest, RefusesASecondRouter) {
  EXPECT_THAT([&] { SqliteStore second(directory, faults, Show()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("another router is using this store")));
}

TEST_F(StoreTest, RefusesAnUnknownVersionAndLeavesItAlone) {
  save(kWorld, save_of(1, true));
  edit("PRAGMA user_version = 99");
  EXPECT_THAT([&] { reopen(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("schedule.db: it has format version 99")));
  edit(("PRAGMA user_version = " + std::to_string(kStoreVersion)).c_str());
  reopen();
  EXPECT_EQ(store->load(kWorld), expected[kWorld]);
}

TEST_F(StoreTest, AMissingRecordMakesItAnEmptyDiskWithAnAlarm) {
  save(kWorld, save_of(1, true));
  edit("DELETE FROM records WHERE position = 2");
  reopen();
  EXPECT_EQ(store->load(kWorld), Stored{});
  EXPECT_THAT(alarms(), ElementsAre("store_corrupt"));
  save(kWorld, save_of(2, true));
  std::filesystem::remove(directory / "schedule.db.corrupt");
  EXPECT_THAT(alarms(), IsEmpty());
  reopen();
  EXPECT_EQ(store->load(kWorld), expected[kWorld]);
}

TEST_F(StoreTest, ADamagedFileGivesNoTicketUntilTheScheduleIsSavedAgain) {
  save(kWorld, save_of(1, true));
  edit("DELETE FROM records WHERE position = 2");
  Show show;
  show.productions[kWorld];
  for (int restarts = 0; restarts < 3; ++restarts) {
    store.emplace(directory, faults, show);
    EXPECT_EQ(store->load(kWorld), schedule::Stored{});
    if (restarts == 1) save(kOther, {});
  }
  save(kWorld, save_of(2, true));
  store.emplace(directory, faults, show);
  EXPECT_EQ(store->load(kWorld), expected[kWorld]);
}

TEST_F(StoreTest, RecordsOfAnOlderFormatThatMakeNoSenseAreDamage) {
  save(kWorld, save_of(1, true));
  edit("PRAGMA user_version = 3");
  reopen();
  EXPECT_THAT(alarms(), ElementsAre("store_corrupt"));
}

TEST_F(StoreTest, DamageAnywhereNeverGivesWrongContents) {
  save(kWorld, save_of(1, true));
  store.reset();
  std::ifstream in(file, std::ios::binary);
  std::string whole(std::istreambuf_iterator<char>(in), {});
  constexpr std::size_t kPageBytes = 4096;
  whole.resize((whole.find_last_not_of('\0') / kPageBytes + 1) * kPageBytes);  // The rest is yet to be used.
  constexpr std::size_t kHeaderBytes = 100;
  constexpr std::size_t kVersionField = 60;
  const auto load_put_back = [&] {
    Stored stored = store->load(kWorld);
    stored.is_copy = false;  // The file is older than the last marker.
    return stored;
  };
  int set_aside = 0;
  spdlog::set_level(spdlog::level::off);
  for (std::size_t at = 0; at < whole.size(); at += at < kHeaderBytes ? 1 : at / 512 == 7 ? 7 : 149) {
    if (at / 4 == kVersionField / 4) continue;
    for (const bool truncated : {false, true}) {
      std::string damaged = whole.substr(0, truncated ? at : whole.size());
      if (!truncated) damaged[at] = static_cast<char>(~damaged[at]);
      store.reset();
      std::ofstream(file, std::ios::binary) << damaged;
      if (!truncated) std::filesystem::resize_file(file, kStoreStepBytes);
      reopen();
      const Stored loaded = load_put_back();
      ASSERT_TRUE(loaded == Stored{} || loaded == expected[kWorld]) << "at byte " << at;
      set_aside += alarms().empty() ? 0 : 1;
      if (at >= kHeaderBytes) continue;
      // Some damage shows only when it is written to.
      save(kOther, {});
      reopen();
      ASSERT_EQ(load_put_back(), loaded) << "at byte " << at;
    }
  }
  EXPECT_GT(set_aside, 400);
}

TEST_F(StoreTest, AFullDiskRaisesAnAlarmAndIsTriedAgain) {
  faults.faults().disk_full = true;
  auto saved = begin_save(kWorld, save_of(1, true));
  await_alarm();
  EXPECT_THAT(alarms(), ElementsAre("store_failing"));
  EXPECT_EQ(saved.wait_for(0s), std::future_status::timeout);
  faults.faults().disk_full = false;
  saved.get();
  EXPECT_THAT(alarms(), IsEmpty());
}

/// Its syncs last until the test ends them, and its clock moves only when the test says.
struct HungDisk final : Platform {
  MonoTime now() const override { return MonoTime(uptime.load()); }
  ShowTime wall() const override { return {}; }
  void before_sync() const override {
    is_syncing = true;
    is_syncing.notify_all();
    is_back.wait(false);
  }

  std::atomic<Duration> uptime{};
  mutable std::atomic<bool> is_syncing = false;
  std::atomic<bool> is_back = false;
};

TEST_F(StoreTest, ASaveThatDoesNotEndRaisesAnAlarmUntilItDoes) {
  HungDisk disk;
  store.emplace(directory, disk, Show());
  auto saved = begin_save(kWorld, save_of(1, true));
  disk.is_syncing.wait(false);
  disk.uptime = 1s;
  EXPECT_THAT(alarms(), IsEmpty());
  disk.uptime = 3s;
  EXPECT_THAT(alarms(), ElementsAre("store_failing"));
  disk.is_back = true;
  disk.is_back.notify_all();
  saved.get();
  disk.uptime = 1min;
  EXPECT_THAT(alarms(), IsEmpty());
  store.reset();
}

TEST_F(StoreTest, AWriteThatTheKernelCutsShortIsTriedAgainWhole) {
  save(kWorld, save_of(1, true));
  std::optional<FileSizeLimit> limit(100'000);
  auto saved = begin_save(kWorld, {.ticks = {Buffer(50'000, 1), Buffer(500'000, 2)}});
  await_alarm();
  limit.reset();
  saved.get();
  reopen();
  EXPECT_EQ(store->load(kWorld), expected[kWorld]);
}

TEST_F(StoreTest, AKillAtAnyMomentLeavesAWholeSaveNoOlderThanTheLastConfirmed) {
  store.reset();
  for (int round = 0; round < 10; ++round) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    const Descriptor confirmations(ends[0]);
    const pid_t child = fork();
    if (child == 0) {
      reopen();
      for (std::uint8_t mark = 1; mark < 255; ++mark) {
        save(kWorld, save_of(mark, mark % 3 == 1));
        if (write(ends[1], &mark, 1) != 1) break;
      }
      _exit(0);
    }
    close(ends[1]);
    std::uint8_t confirmed = 0;
    for (int count = 0; count <= round; ++count) ASSERT_EQ(read(confirmations.get(), &confirmed, 1), 1);
    std::this_thread::sleep_for(round * 100us);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);

    const Stored found = SqliteStore(directory, faults, Show()).load(kWorld);
    ASSERT_GE(found.papers.number, confirmed);
    Stored whole;
    for (std::uint8_t mark = 1; mark <= found.papers.number; ++mark) whole.add(save_of(mark, mark % 3 == 1));
    ASSERT_EQ(found, whole);
  }
}

TEST_F(StoreTest, NoSaveButTheFirstMakesTheLogLonger) {
  save(kWorld, save_of(1, true));
  const auto log_bytes = [&] { return std::filesystem::file_size(file.string() + "-wal"); };
  const std::uintmax_t first = log_bytes();
  for (int i = 0; i < 200; ++i) save(kWorld, save_of(2, i % 20 == 0));
  EXPECT_EQ(log_bytes(), first);
}

/// A limit on the size of files stands for the full disk.
class FullDisk : public testing::Test {
 protected:
  /// One leaves the log short of its checkpoint, and two do not fit.
  static Buffer big(std::uint8_t mark) { return Buffer(kStoreLogBytes * 5 / 8, mark); }

  bool commits(StoreFile& file, const Save& save) try {
    file.begin();
    file.add(kWorld, save);
    file.commit();
    expected[kWorld].add(save);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }

  Scratch scratch;
  StoreFile running{scratch.path() / "schedule.db"};
  std::map<Id, Stored> expected;
};

TEST_F(FullDisk, ASnapshotThatOutgrowsTheRestOfTheLogIsSaved) {
  ASSERT_TRUE(commits(running, {.snapshot = big(1)}));
  const Scratch after_power_cut;
  std::filesystem::copy(scratch.path(), after_power_cut.path());

  const FileSizeLimit limit(kStoreLogBytes);
  EXPECT_FALSE(commits(running, {.snapshot = big(2)}));
  EXPECT_TRUE(commits(running, {.snapshot = big(2)}));
  EXPECT_TRUE(running.read() == expected);

  StoreFile restarted(after_power_cut.path() / "schedule.db");
  EXPECT_TRUE(commits(restarted, {.snapshot = big(3)}));
  EXPECT_TRUE(restarted.read() == expected);
}

TEST_F(FullDisk, WhatASnapshotReplacesTakesNoRoomInTheLog) {
  ASSERT_TRUE(commits(running, {.snapshot = big(1), .ticks = {big(2)}}));
  const FileSizeLimit limit(kStoreLogBytes);
  EXPECT_TRUE(commits(running, {.snapshot = big(3)}));
  EXPECT_TRUE(running.read() == expected);
}

TEST_F(FullDisk, AnySnapshotThatFitsTheFileIsSaved) {
  const std::filesystem::path log = scratch.path() / "schedule.db-wal";
  for (const int steps : {1, 2}) {
    ASSERT_TRUE(commits(running, {.snapshot = Buffer((steps - 1) * kStoreStepBytes + 1, 1)}));
    struct stat taken {};
    ASSERT_EQ(stat(log.c_str(), &taken), 0);
    // The log may not grow, and a hole in it would be no room.
    const FileSizeLimit limit(std::min(taken.st_size, taken.st_blocks * 512));
    for (const int bytes : {kStoreLogBytes, steps * kStoreStepBytes * 15 / 16}) {
      for (const std::uint8_t mark : {2, 3}) {
        const Save larger{.snapshot = Buffer(bytes, mark)};
        ASSERT_TRUE(commits(running, larger) || commits(running, larger)) << bytes;
      }
    }
  }
  EXPECT_TRUE(running.read() == expected);
}

TEST_F(StoreTest, DoesNotGrow) {
  save(kWorld, {.snapshot = Buffer(300'000, 0)});
  const std::uintmax_t at_first = bytes_on_disk();
  for (int count = 1; count < 100; ++count) save(kWorld, {.snapshot = Buffer(300'000, count)});
  EXPECT_EQ(bytes_on_disk(), at_first);
  EXPECT_EQ(std::filesystem::file_size(file), kStoreStepBytes);
  EXPECT_LT(bytes_on_disk() - kStoreStepBytes, kStoreStepBytes * 101 / 100);
  // The log's reserve would hide its growth, so see how much of that has ever been written.
  std::ostringstream log;
  log << std::ifstream(file.string() + "-wal", std::ios::binary).rdbuf();
  EXPECT_LT(log.str().find_last_not_of('\0'), 2 * kStoreLogBytes);
}

}  // namespace
}  // namespace framelock
