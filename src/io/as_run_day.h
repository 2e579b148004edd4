#pragma once

#include <span>

#include "io/sqlite.h"
#include "schedule/as_run.h"

namespace framelock {

/// The SQLite file of one day of a router's as-run log. After an exception it must be opened again.
class AsRunDay {
 public:
  /// Makes the file if need be.
  AsRunDay(const std::filesystem::path& path, ShowTime start);

  ShowTime start() const { return start_; }
  /// All of them reach the disk, or none.
  void add(std::span<const AsRun> entries);
  /// Adds what matches to `entries`, until they are as many as the query asks for. Returns how many cuts it
  /// may have had to look at.
  std::int64_t read(AsRunQuery query, std::vector<AsRun>& entries);
  HourSummaries summarize(ShowTime until);
  /// Reads an hour's cuts, and throws CorruptStore unless they are those that were added.
  void verify(ShowTime hour);
  /// The same for every hour, and for the file's own structure.
  void verify_whole();

 private:
  void for_each(const AsRunQuery& query, const std::string& conditions,
                const std::function<bool(AsRun)>& take);
  /// SQL that narrows the cuts to those with the names that are searched for. Empty if the day has none.
  std::optional<std::string> conditions_of(const AsRunSearch& search);
  /// Turns the frames that are searched for into times, at each production's rate. False if the day has none.
  bool narrow_to_frames(AsRunSearch& search, std::string& conditions);

  Database database_;
  ShowTime start_;
};

}  // namespace framelock
