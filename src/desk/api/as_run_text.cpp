#include "desk/api/as_run_text.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "desk/api/json_text.h"
#include "desk/api/reports.h"
#include "time/timecode.h"

namespace framelock {
namespace {

/// Room that is not written to costs nothing, and a text that outgrew its room would be held twice.
constexpr std::size_t kRoomForCutBytes = 400;
/// A spreadsheet keeps 15 digits of a number.
constexpr std::uint64_t kLeastRoundedNumber = 1'000'000'000'000'000;

bool is_exact(const AsRun& cut) { return cut.cause == AsRun::Cause::kExactTake; }
bool is_fallback(const AsRun& cut) { return cut.cause == AsRun::Cause::kFallback; }

std::string cause_of(const AsRun& notice) {
  return notice.cause == AsRun::Cause::kRestart ? "restart" : "show_file";
}

/// Who made a cut, or else what a notice is of.
std::string json_origin(const AsRun& row) {
  if (!row.is_notice()) {
    return fmt::format(R"("operator":{},"sender":{},"sequence":{})", json_string(row.operator_name),
                       json_string(row.id.sender), row.id.sequence);
  }
  return fmt::format(R"("operator":null,"sender":null,"sequence":0,"notice":"{}"{})", cause_of(row),
                     row.unsure_from() > 0 ? fmt::format(R"(,"unsure_from":{})", row.unsure_from()) : "");
}

/// A month, whole or cut short, or a half of the day.
bool is_word_of_a_date(std::string_view word) {
  constexpr std::array kMonths{"january", "february", "march",     "april",   "may",      "june",
                               "july",    "august",   "september", "october", "november", "december"};
  const auto begins_so = [&](std::string_view month) { return boost::istarts_with(month, word); };
  return (word.size() >= 3 && std::ranges::any_of(kMonths, begins_so)) || boost::iequals(word, "am") ||
         boost::iequals(word, "pm");
}

/// Such as "007", "1e5", "1/2", "7 Jan" or "9:30 pm".
bool is_number_or_date(std::string_view text) {
  constexpr std::string_view kFigures = "0123456789 .,:/+-%$()";
  if (text.find_first_of("0123456789") == std::string_view::npos) return false;
  for (std::size_t at = text.find_first_not_of(kFigures); at != std::string_view::npos;) {
    const std::size_t end = text.find_first_of(kFigures, at);
    const std::string_view word = text.substr(at, end - at);
    if (word.find_first_not_of("eE") != std::string_view::npos && !is_word_of_a_date(word)) return false;
    at = text.find_first_not_of(kFigures, end);
  }
  return true;
}

bool would_not_stay_text(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.find_first_of("=+-@\t\r") == 0 || is_number_or_date(text) || boost::iequals(text, "true") ||
         boost::iequals(text, "false");
}

std::string json_items(std::span<const NameOfTheDay> sources) {
  std::string items;
  for (const NameOfTheDay& source : sources)
    add_item(items, source.name == kSilenceName ? "null" : json_string(source.text()));
  return items;
}

std::string csv_list(std::span<const NameOfTheDay> sources) {
  std::string list;
  for (const NameOfTheDay& source : sources) list += (list.empty() ? "" : "+") + source.text();
  return csv_cell(list);
}

std::string csv_row(const AsRun& cut, std::string_view operator_name, std::string_view sender,
                    std::uint64_t sequence, bool exact) {
  const std::string number = std::to_string(sequence);
  const Timecode time = timecode_of(cut.production.rate, cut.frame());
  return fmt::format("{},{},{},{},{},{},{},{},{:d},{},{}\r\n", cut.frame(), time.date(), time.label(),
                     csv_cell(cut.output.text()), csv_list(cut.cameras()), csv_cell(operator_name),
                     csv_cell(sender), sequence < kLeastRoundedNumber ? number : csv_cell(number), exact,
                     csv_cell(cut.production.name), csv_list(cut.sounds()));
}

}  // namespace

std::string csv_cell(std::string_view text) {
  std::string cell = would_not_stay_text(text) ? "\"'" : "\"";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell + '"';
}

std::string as_run_json(const std::vector<AsRun>& cuts, const std::string& next,
                        std::span<const std::string> missing) {
  std::string text = R"({"cuts":[)";
  text.reserve(kRoomForCutBytes * cuts.size());
  for (const AsRun& cut : cuts) {
    const std::string sound =
        cut.sounds().empty() ? "" : fmt::format(R"(,"heard":[{}])", json_items(cut.sounds()));
    add_item(text,
             fmt::format(R"({{"output":{},"output_id":"{}","production":{},"frame":{},"time":"{}",)"
                         R"("timecode":"{}","cameras":[{}]{},{},"exact":{},"fallback":{}{}{}}})",
                         json_string(cut.output.text()), id_text(cut.output.id),
                         json_string(cut.production.name), cut.frame(), utc_text(cut.time + cut.dated_ahead),
                         timecode_of(cut.production.rate, cut.frame()).label(), json_items(cut.cameras()),
                         sound, json_origin(cut), is_exact(cut), is_fallback(cut),
                         cut.may_have_aired() ? R"(,"off_air":true,"unsure":true)"
                         : cut.is_off_air     ? R"(,"off_air":true)"
                                              : "",
                         cut.is_superseded       ? R"(,"superseded":true)"
                         : cut.dated_ahead > 0ns ? R"(,"dated_ahead":true)"
                                                 : ""));
  }
  text += R"(],"missing":[)";
  for (const std::string& production : missing) add_item(text, json_string(production));
  text += fmt::format(R"(],"more":{},"next":{}}})", !next.empty(), next.empty() ? "null" : json_string(next));
  return text;
}

std::string as_run_csv_rows(const std::vector<AsRun>& cuts) {
  std::string text;
  text.reserve(kRoomForCutBytes * cuts.size());
  for (const AsRun& cut : cuts) {
    text += cut.is_notice() ? csv_row(cut, "", cause_of(cut), cut.id.sequence, false)
                            : csv_row(cut, cut.operator_name, cut.id.sender, cut.id.sequence, is_exact(cut));
    // The columns are fixed, so a cut's mark is a notice after it.
    if (cut.is_off_air) text += csv_row(cut, "", "off_air", 0, false);
    if (cut.may_have_aired()) text += csv_row(cut, "", "unsure", 0, false);
    if (cut.is_superseded) text += csv_row(cut, "", "superseded", 0, false);
  }
  return text;
}

}  // namespace framelock
