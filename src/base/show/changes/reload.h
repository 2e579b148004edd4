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

/// Throws an InputError if `next` names another folder of secrets, in which that node of it has no bundle.
void check_secrets(const Show& running, const Show& next, const NodeConfig& node);

/// Why this node must stop, and perhaps start again, to take up `next`. Empty if a reload will do.
std::optional<std::string> restart_cause(const NodeConfig& node, const Show& next);

/// Whether it is a camera or sound of one of the production's venues.
bool may_use(const Show& show, const Production& production, Id source);
/// The output in `next` that keeps this one's cuts, bookings and lock. Null if there is none.
const Output* successor_of(const Output& output, const Show& next);
/// Those from which `next` takes something that they could be using.
std::set<Id> productions_to_ask(const Show& running, const Show& next);
/// Says why `source`, which `next` takes from the output, must stay as it is. `how` is such as "on air".
std::string removal_refusal(const Show& running, const Show& next, const Output& output, Id source,
                            std::string_view how);

}  // namespace framelock
