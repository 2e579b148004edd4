#include "io/boot_note.h"

#include <gtest/gtest.h>

#include <future>

#include "io/store.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr Id kWorld{1};
constexpr Id kOther{2};

class BootNotes : public testing::Test {
 protected:
  void SetUp() override {
    std::error_code failure;
    if (!fs::create_directory(notes, failure)) GTEST_SKIP() << kBootNotesFolder << " cannot be written";
    reopen();
  }
  ~BootNotes() override {
    std::error_code ignored;
    fs::remove_all(notes, ignored);
  }

  void reopen() { note.emplace(notes, store.path(), serial); }
  void commit(const std::set<Id>& running) {
    serial = note->next_serial();
    note->count_commit(running);
  }

  Scratch store;
  fs::path notes = kBootNotesFolder / store.path().filename();
  std::optional<Buffer> serial;
  std::optional<BootNote> note;
};

TEST_F(BootNotes, VouchForWhatRanThroughAnyNumberOfRestarts) {
  commit({kWorld});
  for (int restarts = 0; restarts < 3; ++restarts) {
    reopen();
    EXPECT_TRUE(note->vouches_for(kWorld));
    EXPECT_FALSE(note->vouches_for(kOther));
    serial = note->next_serial();  // It dies between a commit and its note.
  }
}

TEST_F(BootNotes, DoNotVouchForAStoreThatIsOneCommitBehindUntilItHasRunAgain) {
  commit({kWorld});
  const std::optional<Buffer> snapshot = serial;
  commit({});
  serial = snapshot;
  for (int restarts = 0; restarts < 3; ++restarts) {
    reopen();
    EXPECT_FALSE(note->vouches_for(kWorld));
    commit({});
  }
  commit({kWorld});
  reopen();
  EXPECT_TRUE(note->vouches_for(kWorld));
}

TEST_F(BootNotes, DoNotVouchAfterARebootOrForAnEmptyStore) {
  commit({kWorld});
  fs::remove(fs::directory_iterator(notes)->path());
  reopen();
  EXPECT_FALSE(note->vouches_for(kWorld));
  commit({kWorld});
  serial.reset();
  reopen();
  EXPECT_FALSE(note->vouches_for(kWorld));
}

TEST_F(BootNotes, OfStoresThatHaveGoneAreRemoved) {
  const BootNote gone(notes, store / "gone", std::nullopt);
  ASSERT_EQ(std::distance(fs::directory_iterator(notes), {}), 2);
  reopen();
  EXPECT_EQ(std::distance(fs::directory_iterator(notes), {}), 1);
}

TEST_F(BootNotes, TellARealStoreFromItsSnapshot) {
  const fs::path folder = store / "r1";
  const auto was_as_left = [&](const schedule::Save& save) {
    std::promise<void> saved;
    SqliteStore opened(folder, real_platform(), Show(), notes);
    const bool is_as_left = opened.is_as_left(kWorld);
    opened.save(kWorld, save, [&] { saved.set_value(); });
    saved.get_future().get();
    return is_as_left;
  };
  EXPECT_FALSE(was_as_left({}));
  EXPECT_FALSE(was_as_left({.snapshot = Buffer{1}})) << "it had yet to join";
  fs::copy(folder, store / "snapshot", fs::copy_options::recursive);
  EXPECT_TRUE(was_as_left({.ticks = {Buffer{2}}}));
  fs::remove_all(folder);
  fs::rename(store / "snapshot", folder);
  EXPECT_FALSE(was_as_left({}));
}

}  // namespace
}  // namespace framelock
