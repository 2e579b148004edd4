#pragma once

#include "show/show.h"

namespace framelock {

/// A hash of all that nodes must agree on. It leaves out what concerns one machine alone, such as its files,
/// interfaces and listeners, and how the file is written.
std::uint64_t digest_of(const Show& show);

}  // namespace framelock
