#pragma once

#include <functional>
#include <span>

#include "as_run/holdings.h"
#include "io/sqlite.h"

namespace framelock {

/// The SQLite file of one day of a router's as-run log. After an exception it must be opened again.
class AsRunDay {
 public:
  /// Makes the file if need be. One of an older format is brought up to date, whole or not at all.
  AsRunDay(const std::filesystem::path& path, ShowTime start);

  Holdings holdings() const;
  bool is_lost() { return database_.is_lost(); }
  /// All of them reach the disk, or none.
  void add(std::span<const AsRun> rows);
  /// Adds what matches to the page, until that is full. Returns how many rows it may have had to look at.
  std::uint64_t read(AsRunQuery query, AsRunPage& page);
  /// Adds to `rows`, until they are kMaxAsRunPage.
  void read_range(const RowRange& range, std::vector<AsRun>& rows);
  /// Removes the volume's rows from the first place to the last, both included.
  void remove(VolumeId volume, AsRunPlace first, AsRunPlace last);
  /// Reads an hour's rows, and throws CorruptStore unless they are those that were added.
  void verify(ShowTime hour);
  /// The same for every hour, and for the file's own structure.
  void verify_whole();

 private:
  void migrate(const std::filesystem::path& path);
  void put(std::span<const AsRun> rows);
  void save_holdings(ShowTime hour);
  Holdings count(ShowTime hour);
  void for_each(const AsRunQuery& query, const std::string& conditions,
                const std::function<bool(AsRun)>& take);
  /// SQL that narrows the rows to those with the names that are searched for. Empty if the day has none.
  std::optional<std::string> conditions_of(const AsRunSearch& search);
  /// Turns the frames that are searched for into times, at each production's rate. False if the day has none.
  bool narrow_to_frames(AsRunSearch& search, std::string& conditions);

  Database database_;
  ShowTime start_;
  std::map<ShowTime, Holdings> hours_;
};

}  // namespace framelock
