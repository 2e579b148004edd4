#include <gtest/gtest.h>

#include "desk/api/versions_api.h"

namespace framelock {
namespace {

TEST(VersionsApi, TakesAFileWithAllTheStillsThatItMayList) {
  constexpr std::uint64_t kLargest = 16 << 20;
  FileListing file{.rest = {.bytes = kLargest + (1 << 20)}};
  std::uint64_t bytes = file.rest.bytes;
  for (int number = 0; number < 16; ++number, bytes += kLargest)
    file.stills[std::to_string(number)].bytes = kLargest;
  EXPECT_TRUE(is_within_limits(file));
  EXPECT_GT(VersionsApi::kMaxBodyBytes, bytes);
}

}  // namespace
}  // namespace framelock
