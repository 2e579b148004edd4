// A state machine with three outputs, fed one command at a time.
#pragma once

#include "schedule/machine.h"
#include "support/adopt.h"

namespace framelock {

inline constexpr FrameNumber kStart = 90'000'000'000;
/// A camera that is asked for at a tick arrives from this many frames later.
inline constexpr FrameNumber kColdFrames = 13;

inline const FrameNumber kAnswerLifeFrames = Rate{}.frames_in(kAnswerLife);
inline const FrameNumber kMaxPressAheadFrames = Rate{}.frames_in(kMaxPressAhead);
inline const FrameNumber kMaxAheadFrames = Rate{}.frames_in(kMaxAhead);
inline const FrameNumber kDisplacedPreviewFrames = Rate{}.frames_in(kDisplacedPreviewLife);

inline constexpr Id kOut1{101};
inline constexpr Id kOut2{102};
inline constexpr Id kOut3{103};

constexpr Id camera(int number) { return Id{static_cast<std::uint32_t>(number)}; }
inline Take take(Id output, int number) { return {{{output, {camera(number)}}}}; }
inline Take exact(Id output, int number, FrameNumber frame) {
  return {take(output, number).changes, frame, frame, true};
}
inline Preview preview(Id output, int number) { return {take(output, number).changes}; }

inline int count_last_commands(const ScheduleState& state, Id output) {
  int count = 0;
  for (const auto& [origin, records] : state.last_commands.by_origin)
    count += state.last_commands.find(origin, output) != nullptr ? 1 : 0;
  return count;
}

struct Machine {
  ScheduleState state;
  FrameNumber tick = kStart;
  std::uint64_t sequence = 0;

  /// Output n starts on camera n, which has long been warm.
  Machine() {
    apply_cold_start(state, kStart - 100);
    adopt({{kOut1, {camera(1)}}, {kOut2, {camera(2)}}, {kOut3, {camera(3)}}}, kStart - 100);
  }

  void adopt(const Changes& outputs, FrameNumber cold) {
    const std::uint64_t version = state.adoption.files.empty() ? 0 : state.adoption.version + 1;
    apply_slot(state, tick, 0, {.adopt = adopt_of(outputs, cold, version)});
  }
  JudgedCommand judged(const std::string& sender, Action action) {
    return {{{sender, ++sequence}, sender, tick - 2, std::move(action)}, tick + kColdFrames};
  }
  Answer apply(const JudgedCommand& command) {
    return apply_slot(state, tick, 0, {.commands = {command}, .version = state.adoption.version}).at(0);
  }
  Answer press(const std::string& sender, Action action) { return apply(judged(sender, std::move(action))); }
  Id on_air(Id output, FrameNumber frame) const {
    return cut_in_force(state.outputs.at(output).cuts, frame)->second.cameras.at(0);
  }
};

}  // namespace framelock
