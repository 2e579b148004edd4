// The two kinds of time. They are distinct types, so that one cannot be taken for the other.
#pragma once

#include <chrono>
#include <cstdint>

namespace framelock {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

struct MonoEpoch {};
struct ShowEpoch {};

/// One node's monotonic clock. It means nothing to any other node.
using MonoTime = std::chrono::time_point<MonoEpoch, Duration>;

/// Time since the SMPTE epoch (1970, TAI), on which all nodes agree.
using ShowTime = std::chrono::time_point<ShowEpoch, Duration>;

/// The wake-up time of something that has nothing to do.
inline constexpr MonoTime kNever = MonoTime::max();

constexpr double to_ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }
constexpr double to_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
constexpr Duration from_ms(double ms) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(ms));
}
constexpr Duration from_seconds(double seconds) { return from_ms(seconds * 1e3); }
/// Rounded toward zero.
constexpr Duration scaled(Duration span, double factor) {
  return Duration(static_cast<Duration::rep>(static_cast<double>(span.count()) * factor));
}

}  // namespace framelock
