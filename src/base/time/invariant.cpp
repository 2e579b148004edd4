#include "time/invariant.h"

#include <fmt/core.h>

#include <cstdlib>

namespace framelock {

void abort_for_invariant(const char* statement, const char* file, int line) {
  // Straight to the log's stream, since nothing that is queued would be written.
  fmt::print(stderr, "[critical] A bug has broken an invariant: {} ({}:{})\n", statement, file, line);
  std::abort();
}

}  // namespace framelock
