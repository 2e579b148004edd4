// The real files, on a disk that drops or tears whatever was not synced.
#include <gmock/gmock.h>

#include <future>

#include "access/page_sync.h"
#include "io/store.h"
#include "show/input_error.h"
#include "show/keys/private_file.h"
#include "show/setting.h"
#include "store/volatile_disk.h"
#include "support/as_run.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

const fs::path kStore = "stores/london/r1";

/// `history` has what was there before the first save, and after each. Whatever a power cut leaves must be
/// the last that was confirmed, or the one that was under way.
template <class Contents, class Read>
void expect_no_cut_loses_a_save(VolatileDisk& disk, const std::vector<Contents>& history, Read read) {
  const auto cuts = disk.power_cuts();
  ASSERT_EQ(cuts.back().confirmed + 1, std::ssize(history));
  for (const VolatileDisk::Remains& remains : cuts) {
    const Scratch after;
    remains.copy_to(after.path());
    const Contents found = read(after / kStore);
    const auto last = history.begin() + remains.confirmed;
    ASSERT_TRUE(found == *last || (last + 1 != history.end() && found == last[1]))
        << "cut " << &remains - cuts.data() << ", after " << remains.confirmed << " saves";
  }
}

TEST(PowerCut, LeavesAWholeScheduleNoOlderThanTheLastConfirmed) {
  constexpr Id kWorld{7};
  VolatileDisk disk;
  std::vector<schedule::Stored> history(1);
  std::optional<SqliteStore> store;
  for (std::uint8_t mark = 1; mark <= 14; ++mark) {
    // The log starts again within the first ten, and closing the store empties it.
    if (mark == 1 || mark == 11) store.emplace(disk.path() / kStore, real_platform(), Show());
    schedule::Save save{.papers = {.number = mark}, .ticks = {Buffer(3000, mark), Buffer{mark}}};
    if (mark % 2 == 1) save.snapshot = Buffer(300'000, mark);
    history.push_back(history.back());
    history.back().add(save);
    const auto confirmed = std::make_shared<std::promise<void>>();
    auto done = confirmed->get_future();
    store->save(kWorld, save, [&disk, confirmed] {
      disk.confirm();
      confirmed->set_value();
    });
    done.get();
  }
  store.reset();
  expect_no_cut_loses_a_save(disk, history, [&](const fs::path& folder) {
    schedule::Stored found = SqliteStore(folder, real_platform(), Show()).load(kWorld);
    EXPECT_FALSE(fs::exists(folder / "schedule.db.corrupt"));
    found.is_copy = false;  // What is left has been copied out to be read.
    return found;
  });
}

TEST(PowerCut, LeavesEveryConfirmedRowOfTheAsRunLog) {
  constexpr ShowTime kNoon = ShowTime(std::chrono::days(22'000)) + 12h;
  VolatileDisk disk;
  std::vector<std::vector<AsRun>> history(1);
  {
    AsRunFolder log(disk.path() / kStore / "as-run");
    for (int batch = 0; batch < 6; ++batch) {
      const auto rows = numbered({cut_at(kNoon + batch * 8h), cut_at(kNoon + batch * 8h + 1s)}, batch + 1);
      history.push_back(history.back());
      std::ranges::copy(rows, std::back_inserter(history.back()));
      log.add(rows);
      disk.confirm();
    }
  }
  expect_no_cut_loses_a_save(disk, history, [](const fs::path& folder) {
    return AsRunFolder(folder / "as-run").read({.newest_first = false}).entries;
  });
}

/// Tokens, bundles, pages and connections are saved so.
TEST(PowerCut, LeavesAPrivateFileWhole) {
  VolatileDisk disk;
  std::vector<std::string> history{"no file"};
  for (const char letter : {'a', 'b', 'c'}) {
    write_private_file(disk.path() / kStore / "file", history.emplace_back(5000 + letter, letter));
    disk.confirm();
  }
  expect_no_cut_loses_a_save(disk, history, [&](const fs::path& folder) {
    return fs::exists(folder / "file") ? read_text_file(folder / "file") : history.front();
  });
}

TEST(PowerCut, ASaveWhoseFolderCannotBeSyncedFailsAndIsNotFoundLater) {
  VolatileDisk disk;
  write_private_file(disk.path() / "old", "before");
  disk.error_of_folders = EIO;
  for (const char* name : {"old", "new"})
    EXPECT_THROW(write_private_file(disk.path() / name, "after"), InputError);
  EXPECT_EQ(read_text_file(disk.path() / "old"), "before");
  EXPECT_FALSE(fs::exists(disk.path() / "new"));
  disk.error_of_folders = EINVAL;  // The file system has no such sync.
  write_private_file(disk.path() / "new", "after");
  EXPECT_EQ(read_text_file(disk.path() / "new"), "after");
}

TEST(PowerCut, APageWhoseSaveAndUndoBothFailedIsOnTheDiskOnceARetryIsConfirmed) {
  for (const bool restarts : {false, true}) {
    VolatileDisk disk;
    PageSync router(PageFolder(disk.path() / "pages"), 1);
    PageBook book;
    const auto offer = [&] {
      router.poll({}, 0);
      return router.on_message(Id{}, PageExchange{1, "anna", book}).has_value();
    };
    book.edit({{"Goals", {Id{1}}}}, 0, 1);
    ASSERT_TRUE(offer());
    book.edit({{"Goals", {Id{2}}}}, 0, 1);
    disk.syncs_left = 1;
    EXPECT_THROW(offer(), InputError);
    disk.syncs_left = -1;
    if (restarts) router = PageSync(PageFolder(disk.path() / "pages"), 2);
    ASSERT_TRUE(offer());
    disk.confirm();
    for (const VolatileDisk::Remains& remains : disk.power_cuts()) {
      if (remains.confirmed == 0) continue;
      const Scratch after;
      remains.copy_to(after.path());
      EXPECT_EQ(PageFolder(after.path() / "pages").read(PageFolder::file_of("anna")), book) << restarts;
    }
  }
}

}  // namespace
}  // namespace framelock
