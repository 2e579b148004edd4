#include "io/cores.h"

#include <gtest/gtest.h>

#include <numeric>
#include <sstream>

namespace framelock {
namespace {

std::optional<int> chosen(int first, int count, const std::string& softirqs) {
  std::vector<int> cores(count);
  std::iota(cores.begin(), cores.end(), first);
  std::istringstream text(softirqs);
  return choose_disk_core(cores, text);
}

constexpr const char* kSoftirqs = R"(        CPU0 CPU1 CPU2 CPU3
  NET_RX: 900 9000 900 900
   BLOCK: 700 0 5 40
IRQ_POLL: 0 0 8000 0)";

TEST(DiskCore, IsTheUsableOneThatFinishesTheDisksRequests) {
  EXPECT_EQ(chosen(0, 16, kSoftirqs), 0);
  EXPECT_EQ(chosen(1, 16, kSoftirqs), 3);
}

TEST(DiskCore, IsTheLastIfNothingTellsThemApart) {
  EXPECT_EQ(chosen(4, 16, kSoftirqs), 19);
  EXPECT_EQ(chosen(0, 32, ""), 31);
}

TEST(DiskCore, IsNotTakenFromASmallMachine) { EXPECT_EQ(chosen(0, 15, kSoftirqs), std::nullopt); }

}  // namespace
}  // namespace framelock
