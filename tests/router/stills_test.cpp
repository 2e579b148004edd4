#include "router/stills.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

TEST(StillsOfSeveralFiles, AreKeptUntilNoFrameCanNeedThem) {
  Stills stills{.file = 1};
  const auto take = [&](std::uint64_t file, Duration at) {
    Stills next{.file = file};
    next.follow(stills, MonoTime(at));
    stills = next;
  };
  take(2, 1h);
  take(3, 1h + 1s);
  take(3, 1h + 1s);
  take(4, 1h + kMaxDelay);
  for (const std::uint64_t file : {1, 2, 3, 4}) EXPECT_EQ(stills.of(file).file, file);
  take(5, 2h);
  EXPECT_EQ(stills.of(4).file, 4);
  EXPECT_EQ(stills.earlier.size(), 1);
}

}  // namespace
}  // namespace framelock
