#include <gtest/gtest.h>

#include "setup/home.h"
#include "store/volatile_disk.h"

namespace framelock {
namespace {

TEST(OrderlyStop, IsNotTurnedIntoACrashByAPowerCutNorTheReverse) {
  VolatileDisk disk;
  const std::filesystem::path file = disk.path() / "show.toml";
  const Home home(file, ShowId{7}, Id{8});
  for (const bool is_stopped : {true, false, true}) {
    home.set_stopped(is_stopped);
    disk.confirm();
  }

  const auto cuts = disk.power_cuts();
  const auto is_marked = [](const auto& each) { return each.first.filename() == "stopped"; };
  for (int confirmed = 1; confirmed <= 3; ++confirmed) {
    // The first cut after a confirmation drops all that was not synced.
    const auto cut = std::ranges::find(cuts, confirmed, &VolatileDisk::Remains::confirmed);
    EXPECT_EQ(std::ranges::any_of(cut->files, is_marked), confirmed != 2);
  }
}

}  // namespace
}  // namespace framelock
