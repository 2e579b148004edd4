#include <fmt/core.h>

#include "node/own_status.h"

namespace framelock {
namespace {

constexpr Duration kCoastingAlarmAfter = 5s;

std::string ahead_or_behind(Duration offset) {
  const Duration size = std::chrono::abs(offset);
  const auto amount =
      size < 1s ? fmt::format("{:.1f} ms", to_ms(size)) : fmt::format("{:.3f} s", to_seconds(size));
  return fmt::format("{} {}", amount, offset > 0s ? "ahead of" : "behind");
}

/// The mistakes that have a size of their own.
std::string_view likely_cause(Duration offset) {
  const auto about = [&](Duration size) { return std::chrono::abs(std::chrono::abs(offset) - size) < 100ms; };
  if (about(tai_ahead_of_utc())) return " UTC may have been taken for TAI.";
  return about(1s) ? " A leap second may have been stepped." : "";
}

}  // namespace

void add_clock_status(MonoTime now, const Show& show, const NodeConfig& self, const Clock& clock,
                      Status& status) {
  const Timebase& timebase = clock.timebase();
  const ClockState& state = clock.state();
  status.add("clock_locked", {}, timebase.locked ? 1 : 0);
  status.add("clock_locks_total", {}, timebase.lock);
  status.add("clock_sources", {}, static_cast<double>(state.sources));
  const std::string_view slow_paths =
      state.slow_paths ? " Round trips are longer than the show file says." : "";
  if (!timebase.locked) {
    status.alarm("clock_unlocked", self.name,
                 fmt::format("It has no show time yet, so it is off the air.{}", slow_paths));
    return;
  }
  const Duration error = timebase.error + state.doubt;
  status.add("clock_error_seconds", {}, to_seconds(error));
  status.add("clock_bound_seconds", {}, to_seconds(std::max(state.bound, error)));
  status.add("clock_host_offset_seconds", {}, to_seconds(state.host_offset));
  status.add("clock_skew_ratio", {}, timebase.skew);

  const Duration tolerance = show.rate.period() / 2;
  if (now - state.followed_at > kCoastingAlarmAfter) {
    status.alarm("clock_coasting", self.name,
                 fmt::format("No timekeeper has given the time for {} s. Show time may be {:.1f} ms out.{}",
                             (now - state.followed_at) / 1s, to_ms(error), slow_paths),
                 "", now - state.followed_at);
  } else if (std::chrono::abs(state.correction) > tolerance) {
    status.alarm(
        "clock_slewing", self.name,
        fmt::format("Show time is {} {}, and is being steered there.", ahead_or_behind(-state.correction),
                    state.reference == Reference::kHosts ? "the timekeepers' host clocks" : "its reference"));
  }
  if (state.doubt > tolerance) {
    status.alarm("clock_in_doubt", self.name,
                 fmt::format("Show time may be {:.1f} ms out. It locked while every path was slower than the "
                             "show file says, and the probes do not bear out its host clock.",
                             to_ms(error)));
  }
  // Other nodes do not rest on their host clocks, so only a gross error is worth an engineer's time.
  const bool host_matters = self.timekeeper || self.clock == ClockSource::kHost;
  const bool followed = state.reference == Reference::kOwnHost;
  const Duration host_error = followed ? state.host_error.value_or(0s) : state.host_offset;
  if (std::chrono::abs(host_error) > (host_matters ? tolerance : 500ms)) {
    status.alarm(
        "host_clock", self.name,
        fmt::format("The host clock is {} the timekeepers' time, and is {}.{}", ahead_or_behind(host_error),
                    followed ? "still followed" : "not followed", likely_cause(host_error)));
  }
}

}  // namespace framelock
