// Dates and times of UTC, as text. The C library's calendar is of no use for that: under a time zone that
// counts leap seconds, even `gmtime` and `timegm` apply them.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

namespace framelock {

/// "2030-06-13".
std::string date_text(std::chrono::sys_seconds time);
/// "19:30:00".
std::string time_of_day_text(std::chrono::sys_seconds time);
/// "2030-06-13 19:30:00".
std::string date_and_time_text(std::chrono::sys_seconds time);
/// Reads what `date_text` gives. Empty for a day that there is not, or that is not from 1970 to 2220.
std::optional<std::chrono::sys_days> read_date(std::string_view text);

}  // namespace framelock
