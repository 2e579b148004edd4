// After an upgrade, only its last good show file tells a router where the sound levels were.
#include <gtest/gtest-spi.h>

#include "show/running_show.h"
#include "show/shows.h"
#include "support/scratch.h"

namespace framelock {
namespace {

TEST(LastShow, KnownBugIsFoundUnderAnotherFileName) {
  Scratch scratch;
  scratch.write("show.toml", small_show());
  RunningShow before(scratch / "show.toml", "london/r1", {}, {});
  before.note_started();
  before.note_stopped();
  ASSERT_NE(RunningShow(scratch / "show.toml", "london/r1", {}, {}).last_show(), nullptr);

  std::filesystem::rename(scratch / "show.toml", scratch / "final.toml");
  const RunningShow renamed(scratch / "final.toml", "london/r1", {}, {});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(renamed.last_show(), nullptr), "last_show");
}

}  // namespace
}  // namespace framelock
