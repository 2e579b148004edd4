#include "sim/schedule/rollbacks.h"

#include "schedule/vouching.h"

namespace framelock::schedule::sim {

bool is_unseen_rollback(int member, const Knowledge& disk, const Knowledge& furthest,
                        const Knowledge& partner) {
  const bool had_dropped_out = std::max(disk.saved, partner.saved) < furthest.saved ||
                               std::max(disk.promised, partner.promised) < furthest.promised;
  const Point heard = std::max(disk.heard, partner.heard);
  const Point* seen = lookup(partner.peers_saved, member);
  const bool has_heard_since =
      (seen != nullptr && *seen > disk.saved) || heard.generation > std::max(disk.promised, partner.promised);
  const auto is_near = [&](const Knowledge& each) {
    return std::chrono::abs(heard.age - each.saved.age) <= kVouchingAllowance;
  };
  return disk.is_put_back && had_dropped_out && !has_heard_since && is_near(disk) && is_near(partner);
}

}  // namespace framelock::schedule::sim
