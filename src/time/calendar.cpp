#include "time/calendar.h"

#include <fmt/core.h>

#include <regex>

namespace framelock {

using std::chrono::days;
using std::chrono::floor;

std::string date_text(std::chrono::sys_seconds time) {
  const std::chrono::year_month_day date(floor<days>(time));
  return fmt::format("{}-{:02}-{:02}", static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                     static_cast<unsigned>(date.day()));
}

std::string time_of_day_text(std::chrono::sys_seconds time) {
  const std::chrono::hh_mm_ss parts(time - floor<days>(time));
  return fmt::format("{:02}:{:02}:{:02}", parts.hours().count(), parts.minutes().count(),
                     parts.seconds().count());
}

std::string date_and_time_text(std::chrono::sys_seconds time) {
  return date_text(time) + ' ' + time_of_day_text(time);
}

std::optional<std::chrono::sys_days> read_date(std::string_view text) {
  using std::chrono::year;
  static const std::regex kGrammar(R"((\d{4})-(\d\d)-(\d\d))");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, kGrammar)) return std::nullopt;
  const auto date = year(std::stoi(parts[1])) / std::stoi(parts[2]) / std::stoi(parts[3]);
  if (!date.ok() || date.year() < year(1970) || date.year() > year(2220)) return std::nullopt;
  return date;
}

}  // namespace framelock
