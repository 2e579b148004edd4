// What a node remembers of being removed from the show. Its copy of the file, and a router's store, may still
// have it, and would bring it back at the next boot.
#pragma once

#include "setup/node_show.h"
#include "show/changes/dismissal.h"

namespace framelock {

/// Empty if the node has never been removed, or has had a version since.
std::optional<Dismissal> saved_removal(const Records& records);
/// With what the node's copy of the file says now.
void save_removal(Records& records, const Dismissal& dismissal, const OwnFile& copy, Id node);
void forget_removal(Records& records);

/// Whether the node's copy is a new file that adds it again, and not one from before its removal.
bool is_about_to_return(NodeShow& show, const Dismissal& dismissal);

}  // namespace framelock
