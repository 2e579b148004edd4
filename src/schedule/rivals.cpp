#include "schedule/rivals.h"

#include <tuple>

namespace framelock::schedule {
namespace {

/// First, how many commands it has from before their ways parted, since an old disk has fewer. Next, whether
/// it has any of its own to lose, and whether the other was started behind its back.
auto merits(const Rival& rival, const Rival& other) {
  const Milestone* shared = &rival.lineage.front();
  for (const Milestone& each : rival.lineage) {
    if (std::ranges::count(other.lineage, each.generation, &Milestone::generation) > 0) shared = &each;
  }
  const Milestone& own = rival.lineage.back();
  return std::tuple(shared->commands, own.commands > shared->commands, shared == &own, rival.has_known_seats);
}

}  // namespace

bool prevails(const Rival& one, const Rival& other) {
  // Of two starts from one state, it is the later that should not have been made.
  return std::pair(merits(one, other), other.lineage.back().generation) >
         std::pair(merits(other, one), one.lineage.back().generation);
}

}  // namespace framelock::schedule
