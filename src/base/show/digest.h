#pragma once

#include "show/show.h"

namespace framelock {

/// A hash of all that nodes must agree on. It leaves out what concerns one machine alone, such as its files,
/// interfaces and listeners, how the file is written, what is in its stills, and which version it is.
std::uint64_t digest_of(const Show& show);

}  // namespace framelock
