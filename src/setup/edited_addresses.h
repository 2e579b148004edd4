// Addresses that have been edited in a machine's copy of the show file, so that nodes can meet where no
// version says that they are.
#pragma once

#include "setup/own_note.h"

namespace framelock {

/// A node's home has this if `framelock join` reached a router at the address that the version gave it.
inline constexpr std::string_view kJoinedInPlaceRecord = "show/joined-in-place";

/// Drops each that the version has since changed.
void drop_outdated(EditedAddresses& addresses, const Show& version);

/// Notes each address in which `copy` differs from `before`.
void note_edits(EditedAddresses& addresses, const Show& before, const Show& copy, const Show& version);

/// Whether this machine has every address that the node binds.
bool can_bind(const NodeConfig& node);

/// Whether the copy has most of that show's catalogue at other IP addresses.
bool has_catalogue_moved(const Show& copy, const Show& show);

/// For a copy that the node has never read before: whether the show has moved to its addresses, as when a
/// backup is restored elsewhere. Otherwise the copy is just old. `is_up_to_date` says that no version has
/// been applied since it was made.
bool has_show_moved(const Show& copy, const Show& version, Id self, bool is_up_to_date);

}  // namespace framelock
