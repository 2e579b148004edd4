// Topic::kAsRun. Desks search the routers' logs, and routers copy from each other's.
#pragma once

#include "as_run/volume.h"

namespace framelock {

/// Its answer has only an index.
struct IndexQuery {};

struct AsRunQuestion {
  std::variant<IndexQuery, AsRunQuery, RowRange> what;
  bool wants_index = false;  ///< With the first page of a search.
};

struct AsRunAnswer {
  std::uint64_t edition = 0;     ///< It changes when the router starts, or rows leave their places.
  std::optional<ShowTime> time;  ///< If the router has show time.
  AsRunPage page;
  std::optional<LogIndex> index;  ///< Made before the page was read.
};

struct AsRunMessage {
  std::uint64_t number = 0;  ///< An answer has its question's.
  std::variant<AsRunQuestion, AsRunAnswer> what;
};

/// Whether its times, rates and lists are within their limits.
bool is_well_formed(const AsRunMessage& message);
bool is_well_formed(const AsRun& row);
bool is_well_formed(const Volumes& volumes);

}  // namespace framelock
