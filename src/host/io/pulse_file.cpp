#include "io/pulse_file.h"

#include <fcntl.h>

#include <array>

#include "io/descriptor.h"

namespace framelock {
namespace {

/// The time, and its complement as a check.
using Pulse = std::array<std::int64_t, 2>;

}  // namespace

std::optional<ShowTime> PulseFile::read() const {
  const Descriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  Pulse pulse{};
  if (!file || pread(file.get(), &pulse, sizeof pulse, 0) != sizeof pulse || pulse[0] != ~pulse[1])
    return std::nullopt;
  return ShowTime(Duration(pulse[0]));
}

void PulseFile::write(ShowTime now) const {
  const Descriptor file(checked(open(path_.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0600), path_));
  const Pulse pulse{now.time_since_epoch().count(), ~now.time_since_epoch().count()};
  checked(pwrite(file.get(), &pulse, sizeof pulse, 0), path_);
}

void PulseFile::remove() const {
  std::error_code ignored;  // The store raises the alarm for a disk that fails.
  std::filesystem::remove(path_, ignored);
}

}  // namespace framelock
