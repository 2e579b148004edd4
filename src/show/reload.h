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
std::optional<std::string> restart_cause(const Show& running, const NodeConfig& node, const Show& next);

/// The cameras, sounds and stills that could be cut to, and cannot in the next show. They are by production,
/// or by output where its format or its fallbacks are the cause.
using DroppedSources = std::map<Id, std::set<Id>>;
DroppedSources sources_dropped(const Show& running, const Show& next);
/// The productions that lose any.
std::set<Id> productions_losing(const Show& running, const DroppedSources& dropped);
/// Says why `source` must stay as it is, if that output would lose it. `how` is such as "on air".
std::optional<std::string> removal_refusal(const Show& running, const DroppedSources& dropped, Id production,
                                           Id output, Id source, std::string_view how);

/// What the routers say of a new show file. If they are silent, both flags are false.
struct RoutersWord {
  std::string refusal;    ///< Why the sources that it drops must stay for now. Empty if they may go.
  bool is_taken = false;  ///< They run it, so any node may.
  bool is_old_on_air =
      false;  ///< They are on air on the asker's file, or on a source that the new one drops.
};

enum class Patience : std::uint8_t {
  kBrief,       ///< Two seconds at most.
  kUntilTaken,  ///< Until the routers run the file, which may be never.
};

}  // namespace framelock
