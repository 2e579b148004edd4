#include "io/core_anchor.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/cores.h"

namespace framelock {
namespace {

std::vector<int> own_cores() {
  std::vector<cpu_set_t> set(64);
  const std::size_t bytes = set.size() * sizeof(cpu_set_t);
  EXPECT_EQ(sched_getaffinity(0, bytes, set.data()), 0);
  std::vector<int> cores;
  for (std::size_t core = 0; core < 8 * bytes; ++core) {
    if (CPU_ISSET_S(core, bytes, set.data())) cores.push_back(static_cast<int>(core));
  }
  return cores;
}

TEST(CoreAnchor, KeepsAThreadToItsCoreUntilItIsReleased) {
  std::jthread([] {
    const std::vector<int> before = own_cores();
    CoreAnchor anchor;
    anchor.hold();
    anchor.hold();
    EXPECT_EQ(own_cores(), std::vector{sched_getcpu()});
    anchor.release();
    EXPECT_EQ(own_cores(), before);
  }).join();
}

TEST(CoreAnchor, LeavesTheCoresThatSomebodyHasGivenMeanwhile) {
  std::jthread([] {
    std::vector<int> others = own_cores();
    CoreAnchor anchor;
    anchor.hold();
    if (others.size() > 1) std::erase(others, sched_getcpu());
    keep_to_cores(others, pthread_self());
    anchor.release();
    EXPECT_EQ(own_cores(), others);
    anchor.hold();
    anchor.release();
    EXPECT_EQ(own_cores(), others);
  }).join();
}

}  // namespace
}  // namespace framelock
