#include "schedule/report.h"

#include "catalogue/parts.h"

namespace framelock::schedule {

bool Report::is_valid() const {
  const auto in_range = [](FrameNumber tick) { return kNoTick <= tick && tick <= kLastTick; };
  const auto ticks = {standing.next, standing.first, standing.saved, standing.closing.value_or(0),
                      first_slot};
  const auto is_age = [](Duration age) { return age >= 0ns && age < Duration::max() / 2; };
  if (!std::ranges::all_of(ticks, in_range) || standing.place >= kMembers || standing.life.process == 0 ||
      !is_age(standing.note.age) || (standing.starting && !is_age(standing.starting->point.age)) ||
      (seats && !is_well_formed(*seats)) || (label && label->state.bytes > kMaxFileBytes))
    return false;
  for (const auto& log : logs) {
    FrameNumber end = first_slot;
    for (const StanceRun& run : log) {
      if (run.ticks < 1 || run.ticks > kLastTick - end || !run.stance.is_valid()) return false;
      if (!run.batch.empty() && run.ticks != 1) return false;
      end += run.ticks;
    }
  }
  return true;
}

}  // namespace framelock::schedule
