#include "io/allocator.h"

#include <mimalloc.h>

// A build with a sanitizer has that one's allocator instead.
#pragma weak mi_option_set

namespace framelock {

void keep_freed_memory() {
  constexpr long kMilliseconds = 1000;
  if (&mi_option_set == nullptr) return;
  mi_option_set(mi_option_decommit_delay, kMilliseconds);
  mi_option_set(mi_option_segment_decommit_delay, kMilliseconds);
}

}  // namespace framelock
