#pragma once

#include "setup/home.h"

namespace framelock {

/// Which node of which show a process is, that has been started with that file and name. The file and the
/// node's bundle say, if they can. Otherwise it is the one that was last started so. The arguments are as
/// NodeShow's. It throws an InputError for a second show that has the first's secrets, which would be taken
/// for an edit of the first.
Home find_home(const std::filesystem::path& file, std::string_view name, Role role,
               const std::optional<Version>& offered, const NameService& names);

}  // namespace framelock
