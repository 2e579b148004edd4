#pragma once

#include "node/node.h"

namespace framelock {

/// By production, the latest ordered era that this node has heard to be running. A gateway's or a receiver's
/// word counts, since it can only put an answer in doubt.
std::map<std::string, std::uint64_t> eras_heard_of(Node& node);

}  // namespace framelock
