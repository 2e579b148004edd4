// A store on a small disk of its own. It is skipped where it may not mount one.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include "io/store_file.h"
#include "show/keys/private_file.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

class LowDisk : public testing::Test {
 protected:
  void SetUp() override {
    // Only this thread sees the mount.
    if (unshare(CLONE_NEWNS) != 0 || mount("none", "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        !resize(0, kStoreStepBytes + (5 << 20)))
      GTEST_SKIP() << "this needs a mount namespace";
  }
  void TearDown() override { umount2(scratch.path().c_str(), MNT_DETACH); }

  bool resize(int flags, int bytes) {
    const std::string size = "size=" + std::to_string(bytes);
    return mount("none", scratch.path().c_str(), "tmpfs", flags, size.c_str()) == 0;
  }

  static void save(StoreFile& file) {
    file.begin();
    file.add(id_of("world"), {.snapshot = Buffer(100, 1)});
    file.commit();
  }

  std::uintmax_t log_bytes() const { return fs::file_size(scratch.path() / "schedule.db-wal"); }

  Scratch scratch;
};

TEST_F(LowDisk, TheLogsReserveLeavesRoomForTokensAndGrowsOnceThereIsMore) {
  {
    StoreFile before_a_stop(scratch.path() / "schedule.db");
    save(before_a_stop);
  }
  StoreFile file(scratch.path() / "schedule.db");
  for (int saves = 0; saves < 3; ++saves) save(file);
  EXPECT_NO_THROW(write_private_file(scratch.path() / "tokens", std::string(100'000, 't')));
  EXPECT_GE(log_bytes(), kStoreLogBytes);
  EXPECT_GT(fs::space(scratch.path()).available, 3 * kStoreLogBytes) << "for two more routers' stores";

  ASSERT_TRUE(resize(MS_REMOUNT, 3 * kStoreStepBytes));
  save(file);
  EXPECT_GT(log_bytes(), kStoreStepBytes);
}

}  // namespace
}  // namespace framelock
