#include "access/token_keeper.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "access/token_file.h"
#include "desk/desk.h"
#include "link/rig.h"
#include "show/private_file.h"
#include "show/secrets.h"
#include "support/scratch.h"

namespace framelock::sim {
namespace {

/// While it is set, no sync ends but those of the main thread.
std::atomic<bool> disk_hangs = false;
std::atomic<int> hung_syncs = 0;

bool comes_true(const std::function<bool()>& condition) {
  for (int looks = 0; looks < 12000 && !condition(); ++looks) std::this_thread::sleep_for(5ms);
  return condition();
}

TEST(TokenKeeper, AWithdrawalIsReadWhileTheStoreHangs) {
  spdlog::set_level(spdlog::level::off);
  const Scratch scratch;
  Rig rig("secrets = '" + (scratch / "secrets").string() + "'\nstores = '" + (scratch / "stores").string() +
          "'\n" + rig_show());
  const std::filesystem::path file = token_file(rig.show->secrets);
  write_missing_bundles(*rig.show);
  issue_tokens(*rig.show, {{"anna", {"world"}}});
  const std::string with_anna = read_private_file(file);
  withdraw_token(*rig.show, "anna");
  const std::string without_anna = read_private_file(file);
  write_private_file(file, with_anna);

  Machine& machine = rig.machine("london/desk");
  Desk& desk = machine.start<Desk>(rig.show);
  const auto finds_damage = [&] {
    return std::ranges::count(desk.status(machine.now()).alarms, "tokens_unreadable", &Alarm::kind) > 0;
  };
  disk_hangs = true;
  const TokenKeeper keeper(desk, desk.tokens());
  EXPECT_EQ(desk.tokens().admissions().get()->grants->size(), 1);
  EXPECT_TRUE(comes_true([] { return hung_syncs > 0; }));
  // The simulated world must not run while the keeper posts to it. Damage on both sides shows when it has.
  for (const std::string& text : {std::string("damage"), without_anna, std::string("damage")}) {
    write_private_file(file, text);
    EXPECT_TRUE(comes_true([&] { return finds_damage() == (text != without_anna); }));
  }
  rig.world.run_for(10ms);
  EXPECT_EQ(desk.tokens().admissions().get()->grants->size(), 0);
  const auto tells_of_it = [&] {
    return std::ranges::count(desk.status(machine.now()).alarms, "tokens_unsaved", &Alarm::kind) > 0;
  };
  EXPECT_TRUE(comes_true(tells_of_it));
  disk_hangs = false;
}

TEST(TokenKeeper, ACopyThatIsDeletedIsSavedAgain) {
  const Scratch scratch;
  Rig rig("secrets = '" + (scratch / "secrets").string() + "'\nstores = '" + (scratch / "stores").string() +
          "'\n" + rig_show());
  write_missing_bundles(*rig.show);
  issue_tokens(*rig.show, {{"anna", {"world"}}});
  withdraw_token(*rig.show, "anna");
  Desk& desk = rig.machine("london/desk").start<Desk>(rig.show);
  const auto is_saved = [&] { return !read_token_copy(*rig.show, desk.self()).withdrawn.empty(); };
  const TokenKeeper keeper(desk, desk.tokens());
  // The first save writes two files, and could pass for a second.
  for (const char* elsewhere : {"first", "second"}) {
    ASSERT_TRUE(comes_true(is_saved));
    std::filesystem::rename(desk.self().store, scratch / elsewhere);
  }
  EXPECT_TRUE(comes_true(is_saved));
}

}  // namespace
}  // namespace framelock::sim

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  using framelock::sim::disk_hangs;
  if (disk_hangs && gettid() != getpid()) {
    ++framelock::sim::hung_syncs;
    while (disk_hangs) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
