#pragma once

#include <string>
#include <vector>

#include "show/changes/version.h"

namespace framelock {

/// What `to` changes, a line for each: what comes, goes, is renamed or moves, and then each setting that
/// differs, by its key. Empty if they differ only in comments and layout. Each show is read from its file.
std::vector<std::string> describe_difference(const ShowFile& from_file, const Show& from,
                                             const ShowFile& to_file, const Show& to);

}  // namespace framelock
