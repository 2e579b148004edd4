#include "time/rate.h"

#include <fmt/core.h>

#include <charconv>
#include <cmath>
#include <ctime>
#include <numeric>

namespace framelock {
namespace {

constexpr std::int64_t kNsPerSecond = 1'000'000'000;
constexpr int kMaxPerSecond = 240;

struct Division {
  std::int64_t whole = 0;
  std::int64_t rest = 0;  ///< Never negative.
};

Division floor_divide(std::int64_t dividend, std::int64_t divisor) {
  const Division toward_zero{dividend / divisor, dividend % divisor};
  return toward_zero.rest < 0 ? Division{toward_zero.whole - 1, toward_zero.rest + divisor} : toward_zero;
}

/// It wraps round, since a frame's number may come from a packet that has yet to be checked.
std::int64_t multiply_add(std::uint64_t one, std::uint64_t other, std::uint64_t more = 0) {
  return static_cast<std::int64_t>(one * other + more);
}

std::optional<std::int64_t> parse_term(std::string_view text) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value < 1 || value > 1'000'000) return std::nullopt;
  return value;
}

/// The NTSC rate of which this is a rounding. The coarsest in use is 23.98.
std::optional<Rate> ntsc_rate_near(double per_second) {
  for (const std::int64_t nominal : {15, 24, 30, 48, 60, 120, 240}) {
    const Rate exact{nominal * 1000, 1001};
    if (std::abs(per_second - exact.per_second()) < 0.0051) return exact;
  }
  return std::nullopt;
}

std::optional<Rate> parse_decimal(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed);
  if (error != std::errc{} || end != text.end() || !(value >= 1 && value <= kMaxPerSecond))
    return std::nullopt;
  return value == std::floor(value) ? Rate{static_cast<std::int64_t>(value)} : ntsc_rate_near(value);
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

std::optional<Rate> Rate::parse(std::string_view text) {
  const auto slash = text.find('/');
  if (slash == std::string_view::npos) return parse_decimal(text);
  const auto frames = parse_term(text.substr(0, slash));
  const auto seconds = parse_term(text.substr(slash + 1));
  if (!frames || !seconds || *frames < *seconds || *frames > kMaxPerSecond * *seconds) return std::nullopt;
  const auto common = std::gcd(*frames, *seconds);
  const Rate typed{*frames / common, *seconds / common};
  return ntsc_rate_near(typed.per_second()).value_or(typed);
}

std::string Rate::to_string() const {
  return seconds == 1 ? std::to_string(frames) : fmt::format("{}/{}", frames, seconds);
}

ShowTime Rate::capture(FrameNumber frame) const {
  const auto [second, rest] = floor_divide(multiply_add(frame, seconds), frames);
  return ShowTime(Duration(multiply_add(second, kNsPerSecond, (rest * kNsPerSecond + frames - 1) / frames)));
}

FrameNumber Rate::frame_at(ShowTime time) const {
  const auto [second, rest] = floor_divide(time.time_since_epoch().count(), kNsPerSecond);
  return floor_divide(second * frames + rest * frames / kNsPerSecond, seconds).whole;
}

std::chrono::seconds tai_ahead_of_utc() {
  constexpr std::chrono::seconds kSince2017{37};
  Duration utc;
  Duration tai;
  do {  // A thread that is stopped between the readings would count the stop.
    utc = read_clock(CLOCK_REALTIME);
    tai = read_clock(CLOCK_TAI);
  } while (std::chrono::abs(read_clock(CLOCK_REALTIME) - utc) > 100ms);
  const auto kernel = std::chrono::round<std::chrono::seconds>(tai - utc);
  // A kernel that has not been told starts from 0, and counts only the leap seconds that it has seen.
  return kernel > kSince2017 / 2 ? kernel : kSince2017 + kernel;
}

}  // namespace framelock
