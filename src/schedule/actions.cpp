#include "schedule/actions.h"

#include <algorithm>

#include "schedule/warmth.h"
#include "show/show.h"

namespace framelock {
namespace {

/// Each action gives the reason to refuse it, or kNone once it is done.
struct Step {
  ScheduleState& state;
  FrameNumber tick;
  const Judged& judged;
  const Command& command = judged.command;
  FrameNumber frame = tick;

  Reason operator()(const Take& take) {
    FrameNumber warm = 0;
    for (const auto& [id, cameras] : take.changes) {
      if (const Reason reason = check(id, cameras); reason != Reason::kNone) return reason;
      const LastTake* last = lookup(state.outputs.at(id).last_takes, command.id.sender);
      if (!take.exact && last != nullptr && last->sequence > command.id.sequence) return Reason::kOvertaken;
      warm = std::max(warm, first_warm_frame(state, judged, cameras));
    }
    // Never before the press, so that any take that has aired was pressed before the next cold start.
    const FrameNumber soonest = std::max({tick, take.not_before, command.pressed});
    if (soonest > take.not_after) return Reason::kTooLate;
    if (soonest > tick + kMaxAheadFrames) return Reason::kTooFarAhead;
    if (warm > take.not_after) return Reason::kCameraCold;
    if (const Reason reason = check_room(take); reason != Reason::kNone) return reason;
    const FrameNumber landing = first_free_frame(state, command.id, take, std::max(soonest, warm));
    if (landing > take.not_after) return Reason::kFrameTaken;

    frame = landing;
    for (const auto& [id, cameras] : take.changes) {
      OutputState& output = state.outputs.at(id);
      output.cuts[frame] = {cameras, command.id, command.operator_name, take.exact};
      if (!take.exact) output.last_takes[command.id.sender] = {command.id.sequence, frame};
    }
    return Reason::kNone;
  }

  Reason operator()(const Preview& preview) {
    std::map<Id, Previewed> fresh;
    for (const auto& [id, cameras] : preview.changes) {
      if (const Reason reason = cameras.empty() ? check(id) : check(id, cameras); reason != Reason::kNone) {
        return reason;
      }
      for (const Previewed& old : state.outputs.at(id).previews) {
        if (is_own(old) && old.id.sequence > command.id.sequence) return Reason::kOvertaken;
      }
      // Worked out before any preview goes, so that a camera that moves between outputs stays warm.
      fresh[id] = {cameras, command.id, std::max(tick, first_warm_frame(state, judged, cameras))};
    }
    for (auto& [id, previewed] : fresh) put_on_preview(state.outputs.at(id).previews, std::move(previewed));
    return Reason::kNone;
  }

  Reason operator()(const Cancel& cancel) {
    std::map<Id, FrameNumber> booked;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end(); ++cut) {
        if (!cut->second.exact || cut->second.id != cancel.booking) continue;
        if (const Reason reason = check(id); reason != Reason::kNone) return reason;
        // The cameras before it would stay on, but nobody has asked for their frames from the booking on.
        if (cut->first < tick ||
            cut->first < first_warm_frame(state, judged, std::prev(cut)->second.cameras)) {
          return Reason::kTooLate;
        }
        booked[id] = cut->first;
      }
    }
    for (const auto& [id, at] : booked) state.outputs.at(id).cuts.erase(at);
    return booked.empty() ? Reason::kNoSuchBooking : Reason::kNone;
  }

  Reason operator()(const Lock& lock) {
    const Reason reason = check(lock.output);
    if (reason != Reason::kNone && !(reason == Reason::kLocked && lock.force)) return reason;
    state.outputs.at(lock.output).locked_by = lock.locked ? command.operator_name : "";
    return Reason::kNone;
  }

  Reason check(Id id) const {
    const OutputState* output = lookup(state.outputs, id);
    if (output == nullptr) return Reason::kUnknownOutput;
    const bool open = output->locked_by.empty() || output->locked_by == command.operator_name;
    return open ? Reason::kNone : Reason::kLocked;
  }

  Reason check(Id id, const std::vector<Id>& cameras) const {
    if (const Reason reason = check(id); reason != Reason::kNone) return reason;
    if (cameras.size() != state.outputs.at(id).layers()) return Reason::kWrongLayers;
    return judged.unknown_camera ? Reason::kUnknownCamera : Reason::kNone;
  }

  Reason check_room(const Take& take) const {
    std::size_t cuts = take.changes.size();
    std::size_t bookings = take.changes.size();
    for (const auto& [id, output] : state.outputs) {
      cuts += output.cuts.size();
      if (!take.exact) continue;
      bookings += std::count_if(output.cuts.lower_bound(tick), output.cuts.end(),
                                [](const auto& cut) { return cut.second.exact; });
    }
    if (bookings > kMaxBookings) return Reason::kTooManyBookings;
    return cuts > kMaxCuts ? Reason::kTooManyCuts : Reason::kNone;
  }

  bool is_own(const Previewed& preview) const { return preview.id.sender == command.id.sender; }

  void put_on_preview(std::vector<Previewed>& previews, Previewed fresh) const {
    const bool had_own = std::erase_if(previews, [&](const Previewed& old) { return is_own(old); }) > 0;
    if (fresh.cameras.empty() && had_own) return;  // Clearing one's own preview leaves another sender's.
    for (Previewed& old : previews) old.until = std::min(old.until, tick + kDisplacedPreviewFrames);
    if (fresh.cameras.empty()) return;
    if (previews.size() == kMaxPreviewsPerOutput) previews.erase(previews.begin());
    previews.push_back(std::move(fresh));
  }
};

}  // namespace

FrameNumber first_free_frame(const ScheduleState& state, const CommandId& id, const Take& take,
                             FrameNumber from) {
  std::vector<const OutputState*> outputs;
  for (const auto& change : take.changes) {
    const OutputState* output = lookup(state.outputs, change.first);
    if (output == nullptr) continue;
    outputs.push_back(output);
    const LastTake* last = lookup(output->last_takes, id.sender);
    if (last != nullptr && !take.exact) from = std::max(from, last->frame + 1);
  }
  while (
      std::ranges::any_of(outputs, [&](const OutputState* output) { return output->cuts.contains(from); })) {
    ++from;
  }
  return from;
}

Remembered carry_out(ScheduleState& state, FrameNumber tick, const Judged& judged) {
  Step step{state, tick, judged};
  const Reason reason = std::visit(step, judged.command.action);
  const bool done = reason == Reason::kNone;
  return {.pressed = judged.command.pressed,
          .tick = tick,
          .result = done ? Result::kAck : Result::kRefused,
          .reason = reason,
          .frame = step.frame,
          .no_signal = done && judged.no_signal};
}

}  // namespace framelock
