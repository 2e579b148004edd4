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
  /// Returns the rows that it has removed.
  template <class Test>
  std::vector<AsRun> erase_if(const Test& is_to_go) {
    std::vector<AsRun> gone;
    for (const auto& [key, row] : rows_) {
      if (is_to_go(row)) gone.push_back(row);
    }
    for (const AsRun& row : gone) erase(row);
    return gone;
  }

  const std::map<Key, AsRun>& rows() const { return rows_; }
  const Holdings& holdings() const;
  AsRunPage read(const AsRunQuery& query) const;
  std::vector<AsRun> read(const RowRange& range) const;

 private:
  std::map<Key, AsRun> rows_;
  mutable std::optional<Holdings> holdings_;  ///< Worked out again after an erasure.
};

/// One page from two parts of a log, which may overlap.
AsRunPage join_pages(AsRunPage one, AsRunPage other, const AsRunQuery& query);

}  // namespace framelock
