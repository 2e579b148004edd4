// A disk that refuses a read has said nothing of what is on it.
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <future>

#include "io/store.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr Id kWorld{7};

/// While it exists, `count` of this thread's reads in SQLite fail, after `first` that do not. With
/// `sector`, only reads of that byte count.
class FailingReads {
 public:
  FailingReads(int first, int count, off64_t sector = -1) {
    bad_byte = sector;
    reads_to_pass = first;
    reads_to_fail = count;
    replace(reinterpret_cast<sqlite3_syscall_ptr>(&read));
  }
  FailingReads(const FailingReads&) = delete;
  FailingReads& operator=(const FailingReads&) = delete;
  ~FailingReads() { replace(nullptr); }

  static bool have_all_come() { return reads_to_fail <= 0; }

 private:
  static void replace(sqlite3_syscall_ptr call) {
    sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
    EXPECT_EQ(system->xSetSystemCall(system, "pread64", call), SQLITE_OK);
  }
  static ssize_t read(int file, void* bytes, std::size_t count, off64_t offset) {
    const bool is_elsewhere =
        bad_byte >= 0 && (offset > bad_byte || std::cmp_less_equal(count, bad_byte - offset));
    if (is_elsewhere || reads_to_pass-- > 0 || reads_to_fail-- <= 0)
      return pread64(file, bytes, count, offset);
    errno = EIO;
    return -1;
  }

  static inline thread_local int reads_to_pass = 0;
  static inline thread_local int reads_to_fail = 0;
  static inline thread_local off64_t bad_byte = -1;
};

/// `left` is a store as a power cut leaves it, with some saves in the file and some in its log.
class ReadErrors : public testing::Test {
 protected:
  ReadErrors() {
    for (const schedule::Save& save : {schedule::Save{{.number = 1}, Buffer(10'000, 1)},
                                       schedule::Save{.papers = {.number = 2}, .ticks = {Buffer(100, 2)}}}) {
      std::promise<void> done;
      SqliteStore store(scratch / "running", real_platform(), Show());
      store.save(kWorld, save, [&] { done.set_value(); });
      done.get_future().wait();
      saved.add(save);
      fs::remove_all(left);
      fs::copy(scratch / "running", left);
    }
  }

  void expect_whole(SqliteStore store) const {
    const schedule::Stored stored = store.load(kWorld);
    EXPECT_TRUE(stored.snapshot == saved.snapshot && stored.ticks == saved.ticks);
  }

  Scratch scratch;
  fs::path left = scratch / "left";
  schedule::Stored saved;
};

TEST_F(ReadErrors, AStoreOpensWholeWhicheverReadFails) {
  int read = 0;
  for (bool has_failed = true; has_failed && !HasFailure(); ++read) {
    SCOPED_TRACE(read);
    const Scratch copy;
    fs::copy(left, copy.path());
    const FailingReads failing(read, 1);
    expect_whole(SqliteStore(copy.path(), real_platform(), Show()));
    has_failed = FailingReads::have_all_come();
  }
  EXPECT_GT(read, 10);
}

TEST_F(ReadErrors, AStoreThatStaysUnreadableIsLeftAsItIs) {
  {
    const FailingReads failing(12, INT_MAX);
    EXPECT_THAT([&] { SqliteStore(left, real_platform(), Show()); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("Input/output error")));
  }
  expect_whole(SqliteStore(left, real_platform(), Show()));
}

TEST_F(ReadErrors, ADayOfTheLogIsKeptWhicheverReadFails) {
  int read = 0;
  for (bool has_failed = true; has_failed; ++read) {
    const Scratch copy;
    fs::copy(SOURCE_DIR "/tests/store/fixtures/version-5/as-run", copy.path());
    AsRunFolder folder(copy.path());
    try {
      const FailingReads failing(read, 1);
      ASSERT_EQ(folder.read({}).entries.size(), 2) << read;
    } catch (const std::runtime_error&) {
      ASSERT_EQ(folder.read({}).entries.size(), 2) << read;
    }
    has_failed = FailingReads::have_all_come();
  }
  EXPECT_GT(read, 5);
}

TEST_F(ReadErrors, AStoreWithABadSectorIsSetAsideSoThatItsRouterRejoins) {
  const FailingReads failing(0, INT_MAX, 9000);
  EXPECT_TRUE(SqliteStore(left, real_platform(), Show()).load(kWorld).snapshot.empty());
  EXPECT_TRUE(exists(left / "schedule.db.corrupt"));
}

TEST_F(ReadErrors, ADayWithABadSectorIsSetAsideSoThatItIsCopiedAgain) {
  fs::copy(SOURCE_DIR "/tests/store/fixtures/version-5/as-run", scratch / "as-run");
  const FailingReads failing(0, INT_MAX, 0);
  AsRunFolder folder(scratch / "as-run");
  EXPECT_THROW(folder.survey(), std::runtime_error);
  EXPECT_NO_THROW(folder.survey());
}

}  // namespace
}  // namespace framelock
