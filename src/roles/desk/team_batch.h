// Makes one signed file of all the requests that teams have waiting at a desk.
#pragma once

#include "desk/team_request.h"
#include "show/changes/version.h"

namespace framelock {

struct TeamBatch {
  /// For each request. One that is `kDone` is in the file, and so only once that is in force.
  std::vector<TeamAnswer> answers;
  std::optional<ShowFile> file;
};

/// No two of the requests are about one production. It reads the show several times, so it is slow.
TeamBatch make_team_batch(const Version& in_force, const std::vector<TeamRequest>& requests, ShowTime now);

}  // namespace framelock
