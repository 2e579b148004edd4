#include "desk/api/pictures/regrader.h"

#include <gtest/gtest.h>

#include "desk/api/pictures/line_pacer.h"
#include "proxy/test_card.h"

namespace framelock {
namespace {

TEST(Regrader, EachGradeIsSmallerAndABrokenTileIsMissing) {
  proxy::JpegEncoder encoder;
  const Bytes jpeg = encoder.encode(proxy::TestCard("v1/cam1", {}, "").draw(1000));
  std::size_t before = jpeg.size();
  for (int grade = 1; grade < kTileGrades; ++grade) {
    const Buffer smaller = regraded(jpeg, grade);
    EXPECT_LT(smaller.size(), std::exchange(before, smaller.size()));
    EXPECT_FALSE(regraded(smaller, 1).empty()) << "it decodes";
  }
  EXPECT_TRUE(regraded(jpeg.first(jpeg.size() / 2), 1).empty());
  EXPECT_TRUE(regraded(Buffer(100, 0xff), 1).empty());
}

}  // namespace
}  // namespace framelock
