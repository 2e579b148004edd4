#include <gtest/gtest.h>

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

}  // namespace
}  // namespace framelock
