#include <gtest/gtest.h>

#include "media/worker.h"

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

}  // namespace
}  // namespace framelock
