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
    cache.keep_only(first, first + 50, first < 100 ? 1 : 0);
    EXPECT_EQ(grain.use_count() - 1, std::max<FrameNumber>(51 - std::abs(first - 100), 0)) << first;
    for (FrameNumber frame = 100; frame <= 150; ++frame)
      EXPECT_EQ(cache.get(kFlow, frame) != nullptr, frame >= first && frame <= first + 50) << first;
  }
}

TEST(FrameCache, AWorkerThatWasHeldUpErasesNothingOfTheOthers) {
  FrameCache cache;
  cache.keep_only(100, 150);
  cache.put(kFlow, 145, std::make_shared<const Grain>());
  cache.keep_only(80, 130);
  cache.keep_only(81, 131);
  EXPECT_NE(cache.get(kFlow, 145), nullptr);
}

TEST(FrameCache, ALongerDelayTakesEarlierFramesAgain) {
  FrameCache cache;
  cache.keep_only(100, 150);
  cache.keep_only(80, 150);
  cache.put(kFlow, 90, std::make_shared<const Grain>());
  EXPECT_NE(cache.get(kFlow, 90), nullptr);
}

}  // namespace
}  // namespace framelock
