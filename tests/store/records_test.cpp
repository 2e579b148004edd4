// Named records, and how a store tells that it is a copy.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <future>

#include "drill/faults/fault_layer.h"
#include "io/record_folder.h"
#include "io/store.h"
#include "sim/show/disk.h"
#include "store/volatile_disk.h"
#include "support/command.h"
#include "support/lost_files.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Id kWorld{7};
constexpr Id kOther{8};

/// Gives `ask` a callback, and waits for it.
void await(const std::function<void(std::function<void()>)>& ask) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> saved = done->get_future();
  ask([done] { done->set_value(); });
  saved.get();
}

class Stores : public testing::Test {
 protected:
  void open(const fs::path& folder) {
    store.reset();
    store.emplace(folder, faults, Show());
  }
  void put(const std::string& name, const std::optional<Buffer>& value) {
    await([&](auto done) { store->put(name, value, done); });
  }
  void save(Id production) {
    await([&](auto done) { store->save(production, {.snapshot = Buffer{1}}, done); });
  }

  Scratch scratch;
  FaultLayer faults;
  std::optional<SqliteStore> store{std::in_place, scratch / "r1", faults, Show()};
};

TEST_F(Stores, KeepRecordsOverARestart) {
  put("log/b", Buffer{1});
  put("log/a", Buffer{});
  put("log/c", Buffer{2});
  put("logo", Buffer{3});
  put("log/b", Buffer(100'000, 4));
  put("log/c", std::nullopt);
  open(scratch / "r1");
  EXPECT_THAT(store->names("log/"), ElementsAre("log/a", "log/b"));
  EXPECT_EQ(store->get("log/a"), Buffer{});
  EXPECT_EQ(store->get("log/b"), Buffer(100'000, 4));
  EXPECT_EQ(store->get("log/c"), std::nullopt);
}

TEST_F(Stores, GiveRecordsThatStillWaitForTheDisk) {
  put("a/gone", Buffer{1});
  faults.faults().disk_full = true;
  store->put("a/gone", std::nullopt, {});
  store->put("a/new", Buffer{2}, {});
  EXPECT_THAT(store->names("a/"), ElementsAre("a/new"));
  EXPECT_EQ(store->get("a/new"), Buffer{2});
  EXPECT_EQ(store->load(Id{}), schedule::Stored{});

  faults.faults().disk_full = false;
  save(kWorld);
  open(scratch / "r1");
  EXPECT_THAT(store->names("a/"), ElementsAre("a/new"));
}

TEST_F(Stores, NeverGiveADamagedRecord) {
  const Buffer value(1000, 'v');
  put("show/version", value);
  store.reset();
  std::fstream file(scratch / "r1/schedule.db", std::ios::in | std::ios::out | std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  file.seekp(static_cast<std::streamoff>(bytes.find("vvvv"))).put('w').flush();
  open(scratch / "r1");
  EXPECT_EQ(store->get("show/version"), std::nullopt);
  EXPECT_TRUE(fs::exists(scratch / "r1/schedule.db.corrupt"));
}

TEST_F(Stores, AreNoCopiesAfterARestartOrARename) {
  for (const char* name : {"a", "b", "c"}) {
    save(kWorld);
    store.reset();
    fs::rename(fs::directory_iterator(scratch.path())->path(), scratch / name);
    open(scratch / name);
    EXPECT_FALSE(store->load(kWorld).is_copy);
  }
  const auto is_marker = [](const fs::path& file) { return file.filename().string().starts_with("marker"); };
  EXPECT_EQ(std::ranges::count_if(fs::directory_iterator(scratch / "c"), is_marker), 1);
}

TEST_F(Stores, CountEachCopiedScheduleAsACopyUntilItIsSavedAgain) {
  save(kWorld);
  save(kOther);
  store.reset();
  fs::copy(scratch / "r1", scratch / "copy");
  for (int start = 0; start < 3; ++start) {
    open(scratch / "copy");
    EXPECT_TRUE(store->load(kWorld).is_copy);
    if (start == 1) put("a/b", Buffer{1});
  }
  save(kWorld);
  open(scratch / "copy");
  EXPECT_FALSE(store->load(kWorld).is_copy);
  EXPECT_TRUE(store->load(kOther).is_copy);
  EXPECT_EQ(store->load(kOther).snapshot, Buffer{1});
}

TEST_F(Stores, ThatAreCopiesDropWhatIsTrueOnlyOfTheOriginal) {
  put("original/a", Buffer{1});
  open(scratch / "r1");
  EXPECT_TRUE(store->get("original/a"));
  store.reset();
  fs::copy(scratch / "r1", scratch / "copy");
  for (int start = 0; start < 2; ++start) {
    open(scratch / "copy");
    EXPECT_FALSE(store->get("original/a"));
    save(kWorld);
  }
}

TEST_F(Stores, CountAnOlderFileThatIsPutBackInPlaceAsACopy) {
  save(kWorld);
  store.reset();
  fs::copy(scratch / "r1/schedule.db", scratch / "backup");
  open(scratch / "r1");
  save(kWorld);
  store.reset();
  fs::copy(scratch / "backup", scratch / "r1/schedule.db", fs::copy_options::overwrite_existing);
  open(scratch / "r1");
  EXPECT_TRUE(store->load(kWorld).is_copy);
}

TEST(PowerCut, KeepsRecordsAndSchedulesInTheOrderAskedAndTheMarkerThatIsRecorded) {
  VolatileDisk disk;
  for (std::uint8_t mark = 1; mark <= 4; ++mark) {
    SqliteStore store(disk.path() / "r1", real_platform(), Show());
    store.put("show/version", Buffer{mark}, {});
    await([&](auto done) { store.save(kWorld, {.snapshot = Buffer{mark}}, done); });
    disk.confirm();
  }
  spdlog::set_level(spdlog::level::off);
  for (const VolatileDisk::Remains& remains : disk.power_cuts()) {
    const Scratch after;
    remains.copy_to(after.path());
    SqliteStore store(after / "r1", real_platform(), Show());
    const Buffer version = store.get("show/version").value_or(Buffer{0});
    const Buffer snapshot = store.load(kWorld).snapshot;
    ASSERT_GE(version, snapshot);
    ASSERT_GE(version.at(0), remains.confirmed);

    const Buffer marker = store.get("store/marker").value_or(Buffer());
    const auto is_recorded = [&](const auto& file) {
      const std::string name = file.first.filename();
      return name.starts_with("marker") &&
             std::string(marker.begin(), marker.end()).find(name) != std::string::npos;
    };
    ASSERT_TRUE(marker.empty() || std::ranges::any_of(remains.files, is_recorded));
  }
}

TEST(RecordFolder, KeepsRecordsInOrderOnceTheDiskLetsItAndNeverGivesADamagedOne) {
  const Scratch scratch;
  scratch.write("records", "A file is in the folder's way.");
  std::optional<RecordFolder> folder(scratch / "records");
  folder->put("a/gone", Buffer{1}, {});
  folder->put("a/kept", Buffer{2}, {});
  folder->put("a/gone", std::nullopt, {});
  folder->put("b", Buffer(100, 'v'), {});
  EXPECT_TRUE(folder->wait(1min));
  EXPECT_NE(folder->trouble(), "");
  EXPECT_THAT(folder->names("a/"), ElementsAre("a/kept"));

  fs::remove(scratch / "records");
  await([&](auto done) { folder->put("c", Buffer{}, done); });
  folder.reset();
  std::fstream(scratch / "records/b.saved").seekp(50).put('w');
  folder.emplace(scratch / "records");
  EXPECT_THAT(folder->names(""), ElementsAre("a/kept", "c"));
  EXPECT_EQ(RecordFolder::read(scratch / "records", "a/kept"), Buffer{2});
}

TEST(RecordFolder, WritesAgainWhatIsLost) {
  const Scratch scratch;
  const fs::path path = scratch / "records";
  RecordFolder(path).put("read", Buffer{1}, {});
  RecordFolder folder(path);
  folder.keep_files();
  ASSERT_TRUE(folder.wait(1min));
  await([&](auto done) { folder.put("written", Buffer{1}, done); });
  const Backup backup(path);
  await([&](auto done) { folder.put("written", Buffer{2}, done); });
  const auto is_whole = [&] {
    return RecordFolder::read(path, "read") == Buffer{1} && RecordFolder::read(path, "written") == Buffer{2};
  };
  ways_to_lose_files().at("an older copy is written over its files")(backup);
  EXPECT_TRUE(eventually(is_whole));
  ASSERT_TRUE(folder.wait(1min));
  fs::rename(path, scratch / "moved");
  EXPECT_TRUE(eventually(is_whole));
}

TEST(SimulatedDisk, LosesOnlyTheRecordsThatWereNotConfirmed) {
  sim::World world({});
  sim::Disk disk(world, 1);
  bool is_saved = false;
  disk.put("a/kept", Buffer{1}, [&] { is_saved = true; });
  world.run_for(1s);
  EXPECT_TRUE(is_saved);
  disk.full = 1;
  disk.put("a/kept", std::nullopt, {});
  EXPECT_THAT(disk.names("a/"), IsEmpty());
  disk.crash();
  EXPECT_EQ(disk.get("a/kept"), Buffer{1});
}

}  // namespace
}  // namespace framelock
