// A backup that lies beside a router's new store.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "io/store.h"
#include "io/store_moves.h"
#include "support/scratch.h"

namespace framelock::schedule {
namespace {

TEST(Backup, KnownBugOfAnEarlierReleaseIsTakenForAStoreThatWasLeft) {
  const Scratch scratch;
  std::filesystem::create_directories(scratch / "stores/h");
  std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-d6471da", scratch / "stores/h/r1.bak");
  Show show;
  show.productions[id_of("p")].routers = {id_of("h/r1")};
  NodeConfig& router = show.nodes[id_of("h/r1")];
  router.role = Role::kRouter;
  router.store = scratch / "stores/h/r1";
  SqliteStore store(router.store, real_platform(), show);
  note_store_moves(scratch / "show.toml", show, router, store);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(store.load(id_of("p")).custody, Custody::kKept), "custody");
}

}  // namespace
}  // namespace framelock::schedule
