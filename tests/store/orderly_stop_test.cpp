#include <gtest/gtest.h>

#include "setup/home.h"
#include "store/volatile_disk.h"

namespace framelock {
namespace {

TEST(OrderlyStop, IsNotTurnedIntoACrashByAPowerCutNorTheReverse) {
  for (int changes = 1; changes <= 3; ++changes) {
    VolatileDisk disk;
    const Home home(disk.path() / "show.toml", ShowId{7}, Id{8});
    for (int change = 1; change <= changes; ++change) {
      home.set_stopped(change != 2);
      disk.confirm();
    }

    std::set<bool> marks;
    for (const VolatileDisk::Remains& remains : disk.power_cuts()) {
      const auto is_mark = [](const auto& each) { return each.first.filename() == "stopped"; };
      if (remains.confirmed == changes) marks.insert(std::ranges::any_of(remains.files, is_mark));
    }
    EXPECT_EQ(marks, std::set{changes != 2}) << changes;
  }
}

}  // namespace
}  // namespace framelock
