#pragma once

#include <set>

#include "show/show.h"

namespace framelock {

/// Throws an InputError with the cause, unless `next` may replace `running` on air.
/// `self` is the node that would reload, or null to ask for the show as a whole. `now` is empty for
/// a node that has not locked: it is not on air, so its delays may jump.
void check_reload(const Show& running, const Show& next, const NodeConfig* self, std::optional<ShowTime> now);

/// Throws an InputError if `next` would give a camera or output another number at this node's panels and
/// tally, unless it says that they may move.
void check_numbering(const Show& next, const NodeConfig& was, const NodeConfig& node);

/// Why this node must stop, and perhaps start again, to take up `next`. Empty if a reload will do.
std::optional<std::string> restart_cause(const Show& running, const NodeConfig& node, const Show& next);

/// By production: the cameras and sounds that it could use, and cannot in `next`.
using DroppedSources = std::map<Id, std::set<Id>>;
/// Those that `self` has a part in showing. All of them if it is null.
DroppedSources sources_dropped(const Show& running, const Show& next, const NodeConfig* self);
/// Says why a camera or sound cannot be dropped. `how` is such as "on air".
std::string removal_refusal(const Show& running, Id source, std::string_view how, std::string_view output);

}  // namespace framelock
