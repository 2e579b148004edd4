// A container's or a service's limit on processor time, in either version of cgroups.
#pragma once

#include <filesystem>
#include <optional>

#include "time/time.h"

namespace framelock {

struct CpuQuota {
  double cores = 0;      ///< The least of this process's group and those above it.
  Duration throttled{};  ///< For how long, in all, those have been stopped for having used it up.
};

/// Empty if there is no limit. `root` has proc/ and sys/.
std::optional<CpuQuota> read_cpu_quota(const std::filesystem::path& root = "/");

}  // namespace framelock
