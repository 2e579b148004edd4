// Which sources and outputs have come, and which names have changed hands. It travels in each version, so a
// node can judge what was done under a file that it never had.
#pragma once

#include <map>
#include <set>

#include "wire/id.h"

namespace framelock {

struct Show;

struct Turnover {
  /// How many files have added a source or an output, or given the name of one to another.
  std::uint64_t count = 0;
  std::map<Id, std::uint64_t> added;  ///< The count of the file that added each, unless that was the first.
  std::map<Id, std::uint64_t> displaced;  ///< And of the last that gave another a name which it had had.
  /// The hash of each name that has been given up and is still free, with the thing that had it.
  std::set<std::pair<Id, Id>> former_names;

  /// Whether it has come since the file with that count, even if that file had one with its id.
  bool is_new_since(Id thing, std::uint64_t earlier) const;
  /// Whether a name that meant it in the file with that count may have meant something else since.
  bool may_mistake(Id thing, std::uint64_t earlier) const;

  bool operator==(const Turnover&) const = default;
};

/// The turnover of `after`, which follows `before`. It lists only what is in `after`.
Turnover turnover_after(const Turnover& so_far, const Show& before, const Show& after);

}  // namespace framelock
