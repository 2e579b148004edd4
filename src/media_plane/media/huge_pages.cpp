#include "media/huge_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace framelock {

void touch_expected(MutableBytes mapping, std::size_t expected_bytes) {
  const std::size_t pages = (expected_bytes + kHugePageBytes - 1) / kHugePageBytes;
  const std::size_t touched_bytes = std::min(pages * kHugePageBytes, mapping.size());
  madvise(mapping.data(), mapping.size(), MADV_NOHUGEPAGE);
  madvise(mapping.data(), touched_bytes, MADV_HUGEPAGE);
  if (madvise(mapping.data(), touched_bytes, MADV_POPULATE_WRITE) == 0 || errno != EINVAL) return;
  // Linux has had that only since 5.14.
  const auto page_bytes = static_cast<std::size_t>(getpagesize());
  for (std::size_t at = 0; at < touched_bytes; at += page_bytes)
    *static_cast<volatile std::uint8_t*>(&mapping[at]) = 0;
}

}  // namespace framelock
