// What other commands need of `framelock apply`.
#pragma once

#include "cli/desk_client.h"
#include "show/changes/version.h"
#include "show/keys/show_key.h"

namespace framelock {

/// The desk's, and whether a router that votes in the catalogue runs the same.
std::pair<Version, bool> version_at(const DeskClient& desk);
/// The key in the secrets folder of the desk's show file. Throws if there is none.
ShowKey key_beside(const DeskClient& desk);
/// Signs the file to follow that version, puts it in force, and prints the outcome. Throws if it fails.
void amend(const DeskClient& desk, const Version& in_force, ShowFile file, Approval approval = {});

}  // namespace framelock
