#include "media/narrowing.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

/// Three paths of different lengths, which have been calm.
class NarrowingTest : public testing::Test {
 protected:
  NarrowingTest() { narrows(64, {}); }

  /// Whether it does after so many intervals, in which each path's slowest packet waits so long.
  bool narrows(int intervals, std::array<Duration, 3> waits) {
    std::vector<PathReport> paths;
    for (Path path = 1; path <= 3; ++path)
      paths.push_back({.path = path, .packets = 100, .longest_way = path * 20ms + waits.at(path - 1)});
    for (int interval = 0; interval < intervals; ++interval) narrowing_.add(paths);
    return narrowing_.has_narrowed();
  }

  Narrowing narrowing_;
};

TEST_F(NarrowingTest, ShowsAsAShortWaitThatLastsUntilItIsUsual) {
  EXPECT_FALSE(narrows(3, {5ms, 5ms, 0ms}));
  EXPECT_TRUE(narrows(1, {5ms, 0ms, 5ms}));
  EXPECT_TRUE(narrows(20, {5ms, 5ms, 5ms}));
  EXPECT_FALSE(narrows(20, {5ms, 5ms, 5ms}));
}

TEST_F(NarrowingTest, IsNotOnePathsTroubleNorALongerRoute) {
  EXPECT_FALSE(narrows(8, {5ms, 0ms, 0ms}));
  EXPECT_FALSE(narrows(8, {40ms, 40ms, 40ms}));
}

}  // namespace
}  // namespace framelock
