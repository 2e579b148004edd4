// A change that keeps the file in force, and deals its work again: a drain, its end, or a rebalancing.
#pragma once

#include <set>

#include "show/changes/change.h"

namespace framelock {

struct RedealRequest {
  std::set<Id> drain;
  std::set<Id> undrain;
  Redeal redeal = Redeal::kNothing;
  std::string by;
};

/// `origin` is this machine's copy of the file. Throws an InputError if the show cannot do without a node.
Change prepare_redeal(const Version& in_force, const std::filesystem::path& origin, const ShowKey& key,
                      const RedealRequest& request);

/// Why the show needs the node, though it is drained. A later file can bring that about.
std::optional<std::string> why_indispensable(const Show& show, const NodeConfig& node);

/// The node that does a gateway's or a receiver's work when it stops. Null if it has no twin.
const NodeConfig* partner_of(const Show& show, const NodeConfig& node);

}  // namespace framelock
