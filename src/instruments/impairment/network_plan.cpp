#include "impairment/network_plan.h"

#include <algorithm>

namespace framelock {
namespace {

bool includes(const std::vector<Path>& paths, Path path) {
  return paths.empty() || std::ranges::count(paths, path) > 0;
}

}  // namespace

bool NetworkEvent::touches(const LinkName& link) const {
  if (!nodes.empty() || !includes(paths, link.path)) return false;
  const auto covers = [this](Id first, Id second) {
    const Id far_end = other.value_or(kAnySite);
    return (site == kAnySite || site == first) && (far_end == kAnySite || far_end == second);
  };
  const bool outward_only = one_way || (kind == Kind::kLimit && !other);
  return covers(link.from, link.to) || (!outward_only && covers(link.to, link.from));
}

bool NetworkEvent::touches(Path path, Direction direction) const {
  if (!includes(paths, path)) return false;
  if (one_way) return direction == Direction::kOut;
  return direction == Direction::kIn || !(inbound || kind == Kind::kLimit);
}

}  // namespace framelock
