#include "impairment/network_plan.h"

#include <algorithm>

namespace framelock {

bool NetworkEvent::touches(const LinkName& link) const {
  if (kind == Kind::kIsolate) return false;
  if (!paths.empty() && std::find(paths.begin(), paths.end(), link.path) == paths.end()) return false;
  const auto covers = [this](Id first, Id second) {
    const Id far_end = other.value_or(kAnySite);
    return (site == kAnySite || site == first) && (far_end == kAnySite || far_end == second);
  };
  const bool outward_only = one_way || (kind == Kind::kLimit && !other);
  return covers(link.from, link.to) || (!outward_only && covers(link.to, link.from));
}

}  // namespace framelock
