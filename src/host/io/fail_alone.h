#pragma once

#include <functional>

namespace framelock {

/// For work on what comes from outside: a request, an answer or a file. Whatever it throws is logged, and
/// ends only that work, since the node may be on air. Returns whether it ran to its end.
bool run_or_fail_alone(const std::function<void()>& work);

}  // namespace framelock
