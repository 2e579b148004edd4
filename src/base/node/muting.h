#pragma once

#include "node/status.h"
#include "show/show.h"

namespace framelock {

/// Turns each alarm that concerns only a rigging production, or a venue that no live one uses, into the
/// metric `muted_alarm`. So it pages nobody and makes no incident, and the crew can still see it.
void mute_what_is_not_live(const Show& show, const NodeConfig& self, Status& status);

}  // namespace framelock
