#include "router/frame_cache.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

constexpr Id kFlow{7};

TEST(FrameCache, NamesEachWorkerThatWaitedOnce) {
  FrameCache cache;
  EXPECT_EQ(cache.get(kFlow, 3, 1), nullptr);
  EXPECT_EQ(cache.get(kFlow, 3, 4), nullptr);
  EXPECT_FALSE(cache.has_any_begun(kFlow, 0, 9));
  EXPECT_EQ(cache.put(kFlow, 3, std::make_shared<Grain>()), 5);
  EXPECT_NE(cache.get(kFlow, 3, 2), nullptr);
  EXPECT_EQ(cache.put(kFlow, 3, std::make_shared<Grain>()), 0);
}

TEST(FrameCache, KeepsJustItsRangeHoweverTimeMoves) {
  for (const FrameNumber first : {101, 105, 140, 500, 90, 0}) {
    FrameCache cache;
    cache.keep_only(100, 150);
    const auto grain = std::make_shared<const Grain>();
    for (FrameNumber frame = 95; frame <= 150; ++frame) cache.put(kFlow, frame, grain);
    cache.keep_only(first, first + 50);
    EXPECT_EQ(grain.use_count() - 1, std::max<FrameNumber>(51 - std::abs(first - 100), 0)) << first;
    for (FrameNumber frame = 100; frame <= 150; ++frame)
      EXPECT_EQ(cache.get(kFlow, frame) != nullptr, frame >= first && frame <= first + 50) << first;
  }
}

}  // namespace
}  // namespace framelock
