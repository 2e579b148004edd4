#include "as_run/refiling.h"

namespace framelock {
namespace {

ShowTime date_of(const AsRun& row) { return row.time + row.dated_ahead; }

/// The commands of a volume's last rows, as far back as that date, by their dates and outputs.
std::map<AsRunPlace, CommandId> commands_since(ShowTime date, VolumeId volume, const RangeReader& read) {
  std::map<AsRunPlace, CommandId> commands;
  for (RowRange range{volume, 1, kForever}; range.last > 0;) {
    const std::vector<AsRun> rows = read(range);
    for (const AsRun& row : rows) commands[{date_of(row), row.output.id}] = row.id;
    if (rows.empty() || date_of(rows.back()) < date) break;
    range.last = std::ranges::min(rows, {}, &AsRun::number).number - 1;
  }
  return commands;
}

}  // namespace

void refile_rows(std::span<AsRun> rows, const WindBack& wind_back, VolumeId previous,
                 const RangeReader& read) {
  if (rows.empty()) return;
  const auto logged = commands_since(date_of(std::ranges::min(rows, {}, date_of)), previous, read);
  for (AsRun& row : rows) {
    const auto earlier = logged.find({date_of(row), row.output.id});
    if (!row.is_notice() && earlier != logged.end() && earlier->second == row.id)
      row.cause = RowCause::kBlank;
    row.file_before(wind_back);
  }
}

}  // namespace framelock
