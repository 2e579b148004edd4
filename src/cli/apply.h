#pragma once

#include <functional>

#include "cli/desk_client.h"
#include "show/changes/redeal.h"

namespace framelock {

/// Puts the request in force as a new version, and prints what that does. `check` may refuse it, by throwing
/// an InputError.
void apply_redeal(const DeskClient& desk, const std::function<RedealRequest(const Show&)>& request_for,
                  const std::function<void(const Change&)>& check, bool is_dry_run);

}  // namespace framelock
