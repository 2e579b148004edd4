// How memory for packets is made ready, so that no first use of it holds up a frame.
#pragma once

#include "wire/bytes.h"

namespace framelock {

inline constexpr std::size_t kHugePageBytes = 2 << 20;

/// Touches the first `expected_bytes` of a new mapping now, in huge pages. The rest comes in small pages, as
/// it is used, since a virtual machine can wait for longer than a frame's period to be given one huge page.
void touch_expected(MutableBytes mapping, std::size_t expected_bytes);

}  // namespace framelock
