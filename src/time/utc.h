// Between show time and UTC, which is behind it by the leap seconds so far. A moment keeps the figure that it
// had, so a later leap second changes no timecode.
#pragma once

#include <map>
#include <optional>

#include "time/time.h"

namespace framelock {

using UtcTime = std::chrono::sys_time<Duration>;

/// From that moment on, TAI is so far ahead of UTC.
struct Leap {
  ShowTime at;
  Duration figure{};

  bool operator==(const Leap&) const = default;
};

/// Each figure, by the moment from which it holds. The first also holds before its moment.
using Leaps = std::map<ShowTime, Duration>;

/// `leaps` must not be empty.
Duration figure_at(const Leaps& leaps, ShowTime time);

/// What this machine's kernel says.
struct HostUtc {
  Duration figure{};
  std::optional<Leap> announced;
};
HostUtc read_host_utc();

/// Gives the show's figures to the whole process. While it has none, it goes by the kernel's present one.
void use_leaps(Leaps leaps);
/// An inserted second repeats the last of its day, as on Linux.
UtcTime utc_of(ShowTime time);
/// Of a second that was repeated, the first time.
ShowTime show_time_of(UtcTime time);

}  // namespace framelock
