#include "time/timecode.h"

#include <fmt/core.h>

#include <regex>
#include <stdexcept>

#include "time/calendar.h"
#include "time/utc.h"

namespace framelock {
namespace {

using std::chrono::days;
using std::chrono::floor;
using std::chrono::seconds;
using std::chrono::sys_days;
using Parts = std::match_results<std::string_view::const_iterator>;

constexpr seconds kJustPassed = 1h;

/// SMPTE ST 12-1 counts thirty to the second, and leaves out the first two counts of each minute but every
/// tenth. At 59.94 a count is a pair of frames, each of which gets a label of its own here.
class DropFrame {
 public:
  static bool is_for(Rate rate) {
    return rate.seconds == 1001 && (rate.frames == 30'000 || rate.frames == 60'000 || rate.frames == 120'000);
  }
  explicit DropFrame(Rate rate) : rate_(rate) {}

  /// ST 2059-1's daily jam: the count starts afresh with the first that begins at or after midnight.
  FrameNumber jam(sys_days day) const {
    return (rate_.frame_from(show_time_of(day)) + per_count_ - 1) / per_count_ * per_count_;
  }

  /// A day has two or three counts more than labels, so these run on into the next day's.
  Timecode label(sys_days day, FrameNumber since_jam) const {
    const FrameNumber short_minute = 60 * per_second_ - dropped_;
    const FrameNumber ten_minutes = 10 * short_minute + dropped_;
    const FrameNumber short_minutes =
        since_jam / ten_minutes * 9 +
        std::max<FrameNumber>(0, since_jam % ten_minutes - dropped_) / short_minute;
    const FrameNumber place = since_jam + short_minutes * dropped_;
    const seconds second(place / per_second_);
    return {day + floor<days>(second), second % days(1), place % per_second_, true};
  }

  FrameNumber since_jam(const Timecode& time) const {
    const std::int64_t minutes = time.second / 1min;
    return time.second.count() * per_second_ + time.frame - (minutes - minutes / 10) * dropped_;
  }

 private:
  Rate rate_;
  FrameNumber per_count_ = rate_.frames / 30'000;
  FrameNumber per_second_ = 30 * per_count_;
  FrameNumber dropped_ = 2 * per_count_;
};

/// It has no day yet.
Timecode parse_label(Rate rate, std::string_view text) {
  static const std::regex kGrammar(R"(([01]?\d|2[0-3]):([0-5]\d):([0-5]\d)([:;])(\d{2,3}))");
  const bool drops = DropFrame::is_for(rate);
  Parts parts;
  if (!std::regex_match(text.begin(), text.end(), parts, kGrammar)) {
    throw std::invalid_argument(fmt::format("a time of day in UTC is needed, with its frame, such as {}",
                                            Timecode{{}, 19h + 30min, 12, drops}.label()));
  }
  if (parts[4] == ";" && !drops)
    throw std::invalid_argument(fmt::format("a ; means drop frame, and {} fps has none", rate.to_string()));
  return {.second = std::stoi(parts[1]) * 1h + std::stoi(parts[2]) * 1min + std::stoi(parts[3]) * 1s,
          .frame = std::stoi(parts[5]),
          .drops = drops};
}

FrameNumber frame_of(Rate rate, const Timecode& time) {
  const DropFrame count(rate);
  const FrameNumber frame = time.drops ? count.jam(time.day) + count.since_jam(time)
                                       : rate.frame_from(show_time_of(time.day + time.second)) + time.frame;
  const Timecode found = timecode_of(rate, frame);
  if (found.second == time.second && found.frame == time.frame) return frame;
  throw std::invalid_argument(
      fmt::format("there is no {} at {} fps{}", time.label(), rate.to_string(),
                  found.second < time.second && time.frame < rate.frames_in(1s) && time.drops
                      ? ": drop frame leaves out the first labels of each minute but every tenth"
                      : ": that second does not have so many frames"));
}

}  // namespace

std::string Timecode::label() const {
  return fmt::format("{}{}{:02}", time_of_day_text(day + second), drops ? ';' : ':', frame);
}

std::string Timecode::date() const { return date_text(day); }

sys_days day_of_count(Rate rate, FrameNumber frame) {
  const sys_days day = floor<days>(utc_of(rate.capture(frame)));
  return DropFrame::is_for(rate) && frame < DropFrame(rate).jam(day) ? day - days(1) : day;
}

Timecode timecode_of(Rate rate, FrameNumber frame) {
  if (DropFrame::is_for(rate)) {
    const DropFrame count(rate);
    const sys_days day = day_of_count(rate, frame);
    return count.label(day, frame - count.jam(day));
  }
  const auto second = floor<seconds>(rate.capture(frame));
  const auto utc = floor<seconds>(utc_of(second));
  return {floor<days>(utc), utc - floor<days>(utc), frame - rate.frame_from(second)};
}

sys_days parse_date(std::string_view text) {
  // From the year 2200 on, times in nanoseconds would soon overflow.
  if (const auto day = read_date(text); day && (text.starts_with("20") || text.starts_with("21")))
    return *day;
  throw std::invalid_argument("a date is needed, such as 2030-06-13");
}

FrameNumber frame_labelled(Rate rate, std::string_view label, sys_days day) {
  Timecode time = parse_label(rate, label);
  time.day = day;
  return frame_of(rate, time);
}

FrameNumber frame_labelled_next(Rate rate, std::string_view label, FrameNumber now) {
  Timecode time = parse_label(rate, label);
  const Timecode present = timecode_of(rate, now);
  time.day = std::chrono::ceil<days>(present.day + present.second - kJustPassed - time.second);
  return frame_of(rate, time);
}

}  // namespace framelock
