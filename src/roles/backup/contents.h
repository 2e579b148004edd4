#pragma once

#include "backup/messages.h"
#include "show/changes/version.h"

namespace framelock::backup {

/// All of a backup but the rows of its as-run log, which may not fit in memory.
struct Contents {
  ShowTime taken_at;
  Version version;
  std::map<Id, schedule::Stored> schedules;  ///< By production, the most advanced that any router had.
  Volumes volumes;
  std::uint64_t rows = 0;
  std::map<std::string, PageBook> pages;
  TokenTable tokens;
  std::vector<std::string>
      lacks;  ///< A sentence for each thing that the show may have had, and this has not.
};

/// Is given some rows of one volume at each call.
using TakeRows = std::function<void(const std::vector<AsRun>&)>;

}  // namespace framelock::backup
