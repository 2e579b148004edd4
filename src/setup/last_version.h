// What a folder knows of the version in force, for commands that have no desk to ask.
#pragma once

#include "show/version.h"

namespace framelock {

/// Notes it beside the show's key. Does nothing where there is no key, no room, or a note of a later version.
void note_version(const std::filesystem::path& secrets, Version version);

/// The later of that note, and what nodes that were started on this file have saved. `show` is the file's.
std::optional<Version> last_known_version(const std::filesystem::path& file, const Show& show);

}  // namespace framelock
