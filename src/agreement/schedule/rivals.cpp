#include "schedule/rivals.h"

#include <tuple>

namespace framelock::schedule {
namespace {

/// Its lineage from the last generation that the other has too.
std::span<const Milestone> branch_of(const Rival& rival, const Rival& other) {
  std::size_t shared = 0;
  for (std::size_t at = 0; at < rival.lineage.size(); ++at) {
    if (std::ranges::count(other.lineage, rival.lineage[at].generation, &Milestone::generation) > 0)
      shared = at;
  }
  return rival.lineage.subspan(shared);
}

/// In the order of their weight.
auto merits(const Rival& rival, const Rival& other) {
  const std::span<const Milestone> own = branch_of(rival, other);
  const std::span<const Milestone> theirs = branch_of(other, rival);
  const std::uint64_t commands_before_parting = own.front().commands;  // An old disk has fewer.
  const bool has_commands_to_lose = own.back().commands > commands_before_parting;
  const bool never_stopped = own.size() == 1;
  // Of two starts from one state, it is the later that should not have been made.
  const Generation their_start = theirs[std::min<std::size_t>(1, theirs.size() - 1)].generation;
  return std::tuple(commands_before_parting, has_commands_to_lose, never_stopped,
                    rival.has_known_seats && !has_commands_to_lose, their_start);
}

}  // namespace

bool prevails(const Rival& one, const Rival& other) { return merits(one, other) > merits(other, one); }

}  // namespace framelock::schedule
