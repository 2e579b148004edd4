#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <vector>

namespace framelock {

/// How much of some mapped memory the kernel has really given. `start` is that of a page.
inline std::size_t resident_bytes(std::uint8_t* start, std::size_t bytes) {
  const auto page_bytes = static_cast<std::size_t>(getpagesize());
  std::vector<unsigned char> pages(bytes / page_bytes);
  EXPECT_EQ(mincore(start, bytes, pages.data()), 0);
  return page_bytes *
         static_cast<std::size_t>(std::ranges::count_if(pages, [](auto page) { return page & 1; }));
}

}  // namespace framelock
