#include "media/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>

namespace framelock {

void touch_expected(MutableBytes mapping, std::size_t expected_bytes) {
  const std::size_t pages = (expected_bytes + kHugePageBytes - 1) / kHugePageBytes;
  const std::size_t touched_bytes = std::min(pages * kHugePageBytes, mapping.size());
  madvise(mapping.data(), mapping.size(), MADV_NOHUGEPAGE);
  madvise(mapping.data(), touched_bytes, MADV_HUGEPAGE);
  madvise(mapping.data(), touched_bytes, MADV_POPULATE_WRITE);
}

}  // namespace framelock
