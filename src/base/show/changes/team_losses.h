// What a file of the plant's takes from teams, whose productions are not in its text.
#pragma once

#include "show/changes/version.h"

namespace framelock {

/// Those that had not ended, and that leave the show with their team.
ListedProductions ended_with_their_teams(const ShowFile& from, const ShowFile& to);

/// A sentence for each booked production that could have run, and no longer could.
std::vector<std::string> broken_bookings(const ShowFile& from, const ShowFile& to);

}  // namespace framelock
