#include <gtest/gtest.h>

#include "show/running_show.h"
#include "show/shows.h"
#include "store/volatile_disk.h"

namespace framelock {
namespace {

TEST(OrderlyStop, IsNotTurnedIntoACrashByAPowerCut) {
  VolatileDisk disk;
  const std::filesystem::path file = disk.path() / "show.toml";
  write_private_file(file, three_hub_show());
  RunningShow running(file, "v1", ShowTime(),
                      [](const ShowPtr&, Id, const ShowPtr&) { return RoutersWord{}; });
  running.note_started();
  disk.confirm();
  running.note_stopped();
  disk.confirm();

  std::map<int, std::set<bool>> is_marked_after;
  for (const VolatileDisk::Remains& remains : disk.power_cuts()) {
    is_marked_after[remains.confirmed].insert(std::ranges::any_of(
        remains.files, [](const auto& each) { return each.first.extension() == ".running"; }));
  }
  EXPECT_TRUE(is_marked_after[1].contains(true));
  EXPECT_EQ(is_marked_after[2], std::set{false});
}

}  // namespace
}  // namespace framelock
