#include "router/twin_witness.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

TEST(TwinWitness, ForgetsOnlyTheFramesThatHavePassed) {
  TwinWitness witness(0);
  for (std::uint32_t frame = 1; frame <= 6; ++frame) witness.on_picture(frame, 20 + frame, true);
  for (std::uint32_t frame = 3; frame <= 6; ++frame) {
    witness.on_withdrawn(frame);
    witness.on_picture(frame, frame, true);
  }
  for (std::uint32_t frame = 1; frame <= 6; ++frame) {
    witness.forget_before(frame);
    EXPECT_EQ(witness.word(frame, Id{}).value().content, frame < 3 ? 20 + frame : frame);
  }
}

}  // namespace
}  // namespace framelock
