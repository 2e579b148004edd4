// What a drill's operators do, drawn from its seed before it starts.
#pragma once

#include "drill/file/drill.h"
#include "drill/judge/record.h"

namespace framelock::drill {

struct Operator {
  std::string name;  ///< "op1" and up.
  Id desk{};
};

struct Cue {
  Duration at{};               ///< From the drill's start.
  std::size_t by = 0;          ///< In the script's operators.
  std::uint64_t sequence = 0;  ///< Counts that operator's cues, from 1.
  bool preview = false;        ///< Otherwise it is a take. A preview of no camera clears it.
  Id production{};
  Changes changes;
  std::optional<Duration> exact_ahead;
  bool warm = false;
};

struct Script {
  std::vector<Operator> operators;
  std::vector<Cue> cues;  ///< In order of `at`.

  /// The record's entry for a press made at `now`, as yet unanswered. It has the exact frame, if any.
  Switch entry(const Show& show, const Cue& cue, ShowTime now) const;
};

/// `show` has all that is ever in the show.
Script write_script(const Drill& drill, const Show& show);

/// The last frame that a switch which is not exact accepts.
FrameNumber last_acceptable(Rate rate, const Production& production, ShowTime pressed, Duration patience);

}  // namespace framelock::drill
