// The as-run log of store formats 1 to 4, whose rows had no numbers.
#pragma once

#include "as_run/row.h"
#include "wire/bytes.h"

namespace framelock::migration {

/// The production in a day's file of formats 2 to 4.
std::optional<ProductionOfTheDay> read_old_production(Bytes record);
/// What such a file stored beside the row.
std::int32_t old_checksum(const AsRun& row);

/// Stood where a production's key would, for the rows that waited in the file of the schedules.
Id parked_rows_key();
/// The records of that key, in order.
std::vector<AsRun> read_parked_rows(std::span<const Buffer> records);
/// Its snapshot begins with a byte other than zero if the log was held back, as another show's.
Id held_back_key();
/// Those two, and the keys of all else that the log kept there.
std::vector<Id> old_log_keys();

/// Makes a volume of each production's rows of each day, and names it by a hash of them. So routers that
/// stored the same rows make the same volume, and have nothing to copy. Where they differ, each copies the
/// others', and a search gives every row once.
class OldRowNumbers {
 public:
  /// Give it every row in the order of their places, and then give each to `number` in that order.
  void count(const AsRun& row);
  void number(AsRun& row);

 private:
  struct Tally {
    std::uint64_t hash = 0;
    RowNumber numbered = 0;
  };

  std::map<std::pair<ShowTime, std::string>, Tally> volumes_;
};

/// The same for rows in any order. Of several for one place it keeps the best.
std::vector<AsRun> number_old_rows(std::vector<AsRun> rows);

}  // namespace framelock::migration
