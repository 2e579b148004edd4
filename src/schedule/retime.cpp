#include "schedule/retime.h"

#include <utility>

namespace framelock::schedule {

std::map<Id, Cuts> retime(Ledger& ledger, Rate rate, FrameNumber past) {
  ScheduleState& state = ledger.state;
  const Rate was = std::exchange(state.rate, rate);
  const auto renumber = [&](auto&... frames) {
    const FrameNumber end = was.frame_at(kEndOfTime);
    ((frames = frames > 0 && frames < end ? rate.frame_from(was.capture(frames)) : frames), ...);
  };
  std::map<Id, Cuts> past_cuts;
  std::map<std::pair<FrameNumber, CommandId>, std::map<Id, Switch>> takes;
  for (auto& [id, output] : state.outputs) {
    for (const auto& [old_frame, cut] : std::exchange(output.cuts, {})) {
      if (old_frame <= past) {
        if (old_frame > 0) past_cuts[id][old_frame] = cut;
        output.cuts[0] = cut;
        continue;
      }
      Switch& moved = takes[{old_frame, cut.id}][id] = cut;
      if (moved.meant_for == ShowTime() && old_frame < was.frame_at(kEndOfTime))
        moved.meant_for = was.capture(old_frame);
    }
    for (Previewed& preview : output.previews) renumber(preview.warm_from, preview.until);
    renumber(output.warm_from, output.first_frame);
  }
  for (const auto& [take, cuts] : takes) {
    // Rounding at each change would add up.
    const ShowTime meant_for = cuts.begin()->second.meant_for;
    FrameNumber frame = take.first;
    renumber(frame);
    if (meant_for > was.capture(past)) frame = rate.frame_from(meant_for);
    // Two may meet at a slower rate. A salvo then moves as a whole.
    for (const auto& [id, cut] : cuts) {
      const Cuts& earlier = state.outputs.at(id).cuts;
      if (!earlier.empty()) frame = std::max(frame, earlier.rbegin()->first + 1);
    }
    for (const auto& [id, cut] : cuts) state.outputs.at(id).cuts[frame] = cut;
  }
  for (auto& [key, answer] : state.answers) renumber(answer.pressed, answer.tick, answer.frame);
  for (auto& [origin, records] : state.last_commands.by_origin) {
    for (LastCommands::Shared& record : records) renumber(record.last.frame, record.last.tick);
  }
  for (auto& [turn, pressed] : state.turns) renumber(pressed);
  if (state.leases.unlisted_at) renumber(*state.leases.unlisted_at);
  renumber(ledger.first, ledger.next, state.changed, state.remembers);
  return past_cuts;
}

}  // namespace framelock::schedule
