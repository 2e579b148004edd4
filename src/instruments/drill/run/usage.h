#pragma once

#include <sys/types.h>

#include "time/time.h"

namespace framelock::drill {

/// What a process has used, as the kernel tells it.
struct Usage {
  Duration cpu{};
  double rss_mb = 0;
  double peak_rss_mb = 0;

  /// Zero for what cannot be read any more.
  static Usage of(pid_t process);
};

}  // namespace framelock::drill
