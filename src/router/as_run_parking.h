#pragma once

#include "schedule/store.h"

namespace framelock {

/// The form in which rows wait in the file of the schedules: a list of records, which spell each name out
/// only once between them. So a row with many sound levels takes little more room than one with none.
class RowPacker {
 public:
  /// The next record. It can be read only after all those that this packer has made.
  Buffer pack(std::span<const AsRun* const> rows);

 private:
  std::map<std::pair<Id, std::string>, std::uint32_t> names_;
  std::map<std::string, std::uint32_t> productions_;  ///< By their encoding.
};

/// The snapshot is the first record, and the ticks are the rest. It also reads the plain lists of rows that
/// store formats 2 and 3 had.
std::vector<AsRun> unpack_rows(const schedule::Stored& parked);

}  // namespace framelock
