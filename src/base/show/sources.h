// What may stand on an output's levels, whether a command or the show file puts it there.
#pragma once

#include "show/show.h"

namespace framelock {

/// The part that is for its picture layers.
std::span<const Id> cameras_in(const Output& output, const Sources& sources);
/// The entry for one of its sound levels, or `otherwise` if the list stops short of it.
Id sound_entry(const Output& output, const Sources& sources, std::size_t level, Id otherwise);

/// The camera or still with that name.
std::optional<Id> picture_named(const Show& show, std::string_view name);
/// The sound or shuffle with that name, or that camera's, or kFollow for "follow".
std::optional<Id> sound_named(const Show& show, std::string_view name);

/// Whether the show has that still, and it suits the output.
bool can_show_still(const Show& show, const Output& output, Id still);

/// Why the output cannot be cut to these, naming it and the cause.
std::optional<std::string> check_sources(const Show& show, const Production& production, const Output& output,
                                         const Sources& sources);

}  // namespace framelock
