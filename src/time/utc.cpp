#include "time/utc.h"

#include <sys/timex.h>

#include <mutex>

#include "time/rate.h"

namespace framelock {
namespace {

struct InUse {
  std::mutex mutex;
  Leaps leaps;
};

InUse& in_use() {
  static InUse& the_one = *new InUse;  // Threads may outlive the statics.
  return the_one;
}

}  // namespace

Duration figure_at(const Leaps& leaps, ShowTime time) {
  const auto later = leaps.upper_bound(time);
  return (later == leaps.begin() ? later : std::prev(later))->second;
}

HostUtc read_host_utc() {
  const auto today = std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now());
  HostUtc host{tai_ahead_of_utc()};
  timex state{};
  const int leap = ::adjtimex(&state);
  if (leap != TIME_INS && leap != TIME_DEL) return host;
  const Duration next = host.figure + (leap == TIME_INS ? 1s : -1s);
  host.announced = Leap{ShowTime(today.time_since_epoch() + 24h + std::min(host.figure, next)), next};
  return host;
}

void use_leaps(Leaps leaps) {
  const std::scoped_lock lock(in_use().mutex);
  in_use().leaps.swap(leaps);
}

UtcTime utc_of(ShowTime time) {
  const std::scoped_lock lock(in_use().mutex);
  const Leaps& leaps = in_use().leaps;
  return UtcTime(time.time_since_epoch() - (leaps.empty() ? tai_ahead_of_utc() : figure_at(leaps, time)));
}

ShowTime show_time_of(UtcTime time) {
  const std::scoped_lock lock(in_use().mutex);
  const Leaps& leaps = in_use().leaps;
  const ShowTime plain(time.time_since_epoch());
  Duration figure = leaps.empty() ? tai_ahead_of_utc() : leaps.begin()->second;
  for (const auto& [at, next] : leaps) {
    if (plain + figure >= at) figure = next;
  }
  return plain + figure;
}

}  // namespace framelock
