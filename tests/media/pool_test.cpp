#include <gtest/gtest.h>

#include <thread>

#include "media/worker.h"
#include "support/resident.h"

namespace framelock {
namespace {

TEST(Pool, IsSizedByWholePagesForEachFlowWhateverTheOtherFlowsAre) {
  Show show;
  show.mtu = 9000;
  show.cameras[Id{1}].mbps = 0.1;
  const auto pages_a_frame = [&](double mbps) {
    return bytes_in(pooled_mbps(show, mbps), show.rate.period()) /
           static_cast<double>(SymbolPool::kPageSymbols * symbol_bytes(show));
  };
  EXPECT_NEAR(pages_a_frame(0.1), 1, 1e-9);
  EXPECT_NEAR(pages_a_frame(2.3), 1, 1e-9) << "a stereo sound";
  EXPECT_NEAR(pages_a_frame(300), 6, 1e-9);
}

TEST(Pool, TouchesWhatIsExpectedAndThenGrowsOnlyAsItIsUsed) {
  constexpr std::size_t kMiB = 1 << 20;
  constexpr std::size_t kSymbolBytes = 1024;
  Symbols symbols(std::make_shared<SymbolPool>(kSymbolBytes, 4 * kMiB, 16 * kMiB));
  std::uint8_t* first = symbols.add();
  EXPECT_EQ(resident_bytes(first, 16 * kMiB), 4 * kMiB);
  for (std::size_t used = kSymbolBytes; used < 7 * kMiB; used += kSymbolBytes) *symbols.add() = 1;
  EXPECT_EQ(resident_bytes(first, 16 * kMiB), 7 * kMiB);
}

TEST(Pool, TakesRoomAtOnceForAllThatIsComingAndFillsItBeforeItTakesMore) {
  constexpr std::size_t kPageBytes = SymbolPool::kPageSymbols * 64;
  const auto pool = std::make_shared<SymbolPool>(64, 0, 100 * kPageBytes);
  for (int frame = 0; frame < 2; ++frame) {
    Symbols symbols(pool);
    std::set<std::uint8_t*> places;
    for (std::size_t coming = 3 * SymbolPool::kPageSymbols; coming > 0; --coming) {
      places.insert(symbols.add(coming));
      ASSERT_EQ(pool->used_bytes(), 3 * kPageBytes);
    }
    EXPECT_EQ(places.size(), 3 * SymbolPool::kPageSymbols);
  }
  EXPECT_EQ(pool->used_bytes(), 0);
}

TEST(Pool, GivesAnAccountTheSameRoomHoweverMuchItAsksForAtOnce) {
  for (const std::size_t coming : {1, 40, 100'000}) {
    Symbols symbols(std::make_shared<SymbolPool>(64, 0, 100 * SymbolPool::kPageSymbols * 64), Id{1});
    std::size_t count = 0;
    while (symbols.add(coming) != nullptr) ++count;
    EXPECT_EQ(count, 50 * SymbolPool::kPageSymbols) << coming;
  }
}

TEST(Pool, GivesNoPageToTwoThreadsAndLosesNone) {
  constexpr std::size_t kPages = 16;
  const auto pool = std::make_shared<SymbolPool>(64, 0, kPages * SymbolPool::kPageSymbols * 64);
  std::atomic<int> overwritten = 0;
  const auto use_pool = [&](std::uint8_t mark) {
    for (int turn = 0; turn < 100'000; ++turn) {
      // The first goes back first, so the top of the stack returns with another page below it.
      Symbols second(pool);
      Symbols first(pool, Id{mark % 3U});
      const std::array pages{first.add_whole_page(), second.add_whole_page(turn % 3000 + 1),
                             second.add_whole_page()};
      for (const MutableBytes page : pages) std::ranges::fill(page, mark);
      for (const MutableBytes page : pages) {
        if (!page.empty() && page.front() != mark) ++overwritten;
      }
    }
  };
  std::vector<std::jthread> threads;
  for (std::uint8_t mark = 1; mark <= 8; ++mark) threads.emplace_back(use_pool, mark);
  threads.clear();
  EXPECT_EQ(overwritten, 0);
  EXPECT_EQ(pool->used_bytes(), 0);
  Symbols all(pool);
  std::set<std::uint8_t*> symbols;
  while (std::uint8_t* symbol = all.add()) symbols.insert(symbol);
  EXPECT_EQ(symbols.size(), kPages * SymbolPool::kPageSymbols);
}

}  // namespace
}  // namespace framelock
