// A machine's own `listen` or `metrics` may be a host name, which it must follow. So beside each such
// address, its settings have the name, under the same key with " name" added.
#pragma once

#include "show/version.h"

namespace framelock {

/// Those names, as that copy of the show file has them. The copy must have the node.
LocalValues names_of_listeners(const ShowFile& copy, const std::filesystem::path& origin, Id node);

/// Where the names in `settings` were when those were read.
HostTable hosts_of_listeners(const LocalValues& settings);

/// Moves each listener in `values` to the address that `hosts` has for its name in `settings`, if any.
LocalValues with_names_at(LocalValues values, const LocalValues& settings, const HostTable& hosts);

}  // namespace framelock
