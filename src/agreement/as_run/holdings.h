// Which rows of the log a router has, by their numbers.
#pragma once

#include "as_run/row.h"

namespace framelock {

/// Rows of one volume, with none missing between them. Both ends are included.
struct RowRun {
  RowNumber first = 0;
  RowNumber last = 0;
  ShowTime first_time;
  ShowTime last_time;

  bool operator==(const RowRun&) const = default;
};

/// In order. No two touch.
using RowRuns = std::vector<RowRun>;

void add_run(RowRuns& runs, RowRun run);
bool has_row(const RowRuns& runs, RowNumber number);
/// The parts of `whole` that `runs` lack. Each has the times of the rows on either side of it, or else those
/// of `whole`.
RowRuns gaps_in(RowRun whole, const RowRuns& runs);

struct HeldRows {
  ProductionOfTheDay production;
  RowRuns rows;
  RowRuns sure;               ///< Those that are no guess.
  bool is_inherited = false;  ///< They are in a day that release 1.0.0 stored.

  bool operator==(const HeldRows&) const = default;
};

struct Holdings {
  std::map<VolumeId, HeldRows> volumes;

  void add(const AsRun& row);
  void add(const Holdings& more);
  /// Empty if it has none.
  const HeldRows& of(VolumeId volume) const;
  /// Whether it has that row, or a better one of that number.
  bool has(const AsRun& row) const;
  bool has_the_rows_of(const Holdings& other) const;
  bool operator==(const Holdings&) const = default;
};

/// Asks for rows by their numbers, highest first. The answer has kMaxAsRunPage at most.
struct RowRange {
  VolumeId volume{};
  RowNumber first = 0;
  RowNumber last = 0;

  bool is_partly_in(const Holdings& holdings) const;
};

}  // namespace framelock
