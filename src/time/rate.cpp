#include "time/rate.h"

#include <fmt/core.h>

#include <charconv>
#include <numeric>

namespace framelock {
namespace {

constexpr std::int64_t kNsPerSecond = 1'000'000'000;

std::int64_t floor_divide(__int128_t dividend, __int128_t divisor) {
  return static_cast<std::int64_t>(dividend / divisor - (dividend % divisor < 0 ? 1 : 0));
}

std::optional<std::int64_t> parse_term(std::string_view text) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value < 1 || value > 1'000'000) return std::nullopt;
  return value;
}

}  // namespace

std::optional<Rate> Rate::parse(std::string_view text) {
  const auto slash = text.find('/');
  const auto frames = parse_term(text.substr(0, slash));
  const auto seconds = parse_term(slash == std::string_view::npos ? "1" : text.substr(slash + 1));
  if (!frames || !seconds || *frames < *seconds || *frames > 240 * *seconds) return std::nullopt;
  const auto common = std::gcd(*frames, *seconds);
  return Rate{*frames / common, *seconds / common};
}

std::string Rate::to_string() const {
  return seconds == 1 ? std::to_string(frames) : fmt::format("{}/{}", frames, seconds);
}

ShowTime Rate::capture(FrameNumber frame) const {
  return ShowTime(Duration(-floor_divide(-__int128_t{frame} * seconds * kNsPerSecond, frames)));
}

FrameNumber Rate::frame_at(ShowTime time) const {
  return floor_divide(__int128_t{time.time_since_epoch().count()} * frames,
                      __int128_t{seconds} * kNsPerSecond);
}

std::string Rate::timecode(FrameNumber frame) const {
  const auto second = std::chrono::floor<std::chrono::seconds>(capture(frame));
  const auto utc = second.time_since_epoch() - kTaiAheadOfUtc;
  const std::chrono::hh_mm_ss day(utc - std::chrono::floor<std::chrono::days>(utc));
  return fmt::format("{:02}:{:02}:{:02}:{:02}", day.hours().count(), day.minutes().count(),
                     day.seconds().count(), frame - frame_from(second));
}

}  // namespace framelock
