#pragma once

#include "as_run/holdings.h"

namespace framelock {

/// Rows in memory, which are read as those on disk are.
class MemoryLog {
 public:
  using Key = std::pair<AsRunPlace, VolumeId>;

  /// It keeps a row that it has, unless that is a guess and this is none.
  void add(AsRun row);
  void erase(const AsRun& row);

  const std::map<Key, AsRun>& rows() const { return rows_; }
  const Holdings& holdings() const;
  AsRunPage read(const AsRunQuery& query) const;
  std::vector<AsRun> read_range(const RowRange& range) const;

 private:
  std::map<Key, AsRun> rows_;
  mutable std::optional<Holdings> holdings_;  ///< Worked out again after an erasure.
};

/// One page from two parts of a log, which may overlap.
AsRunPage join_pages(AsRunPage one, AsRunPage other, const AsRunQuery& query);

}  // namespace framelock
