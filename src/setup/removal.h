// What a node remembers of being removed from the show. Its copy of the file, and a router's store, may still
// have it, and would bring it back at the next boot.
#pragma once

#include "setup/own_file.h"

namespace framelock {

struct Removal {
  std::uint64_t version = 0;  ///< One that lacks the node.
  bool copy_lacked_node = false;
};

/// Empty if the node has never been removed, or has had a version since.
std::optional<Removal> saved_removal(const Records& records);
void save_removal(Records& records, const Removal& removal);
void forget_removal(Records& records);

/// Whether the copy was edited from the version that lacks the node, and adds it again.
bool adds_again(const OwnFile& copy, const Records& records, ShowId show, Id node, std::uint64_t lacking);

}  // namespace framelock
