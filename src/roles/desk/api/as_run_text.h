// The as-run log as JSON and as CSV.
#pragma once

#include "desk/desk.h"

namespace framelock {

/// `next` is what to give as `before` for the older cuts, or empty if there are none.
std::string as_run_json(const std::vector<AsRun>& cuts, const std::string& next,
                        std::span<const std::string> missing = {});

/// Without the byte order mark, a spreadsheet reads UTF-8 as the local code page.
inline constexpr std::string_view kAsRunCsvHeader =
    "\xEF\xBB\xBF"
    "frame,date,timecode,output,cameras,operator,sender,sequence,exact,production,sound\r\n";
std::string as_run_csv_rows(const std::vector<AsRun>& cuts);

/// Quoted as RFC 4180 says. A spreadsheet would run a cell that begins like a formula, and turn "007" or
/// "1/2" into a number or a date, so those get an apostrophe first.
std::string csv_cell(std::string_view text);

}  // namespace framelock
