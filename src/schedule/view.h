// What desks and a production's routers say to each other.
#pragma once

#include "schedule/machine.h"

namespace framelock {

/// Topic::kCommand. Topic::kAnswer carries a list of Answers back.
struct Submission {
  Id production{};
  std::vector<Command> commands;  ///< One, after any of its sender's unanswered takes that it could overtake.
  Duration spread{};              ///< How much later than this router the last replica may get it.
  bool is_in_burst = false;       ///< The desk, which sees all productions, has just had many takes.
};

struct OutputView {
  /// The last few seconds' cuts, then those still to come. Some of the latter are bookings.
  Cuts cuts;
  Sources preview;  ///< Empty if no level has one.
  std::string locked_by;
  std::string previewed_by;  ///< The operator who last changed `preview`.

  /// The cut that is in force at a recent or future frame. There must be one.
  const std::pair<const FrameNumber, Switch>& cut_at(FrameNumber frame) const;
};

/// A production's committed schedule, as operators see it.
struct View {
  FrameNumber changed = 0;  ///< A view with a higher value is newer.
  Duration lead{};
  std::map<Id, OutputView> outputs;
};

View view_of(const ScheduleState& state, FrameNumber committed);

/// Asks for a Heartbeat now, and for each change during the next kWatchLife.
struct Watch {
  FrameNumber has = 0;  ///< View::changed of the view that the desk holds.
  MonoTime sent;        ///< By the desk's clock.
};
inline constexpr Duration kWatchLife = 1s;

/// Sent only by a router whose ticks are being committed on time.
struct Heartbeat {
  FrameNumber changed = 0;
  MonoTime
      watch_sent;  ///< Echoed, so that a heartbeat that was held up on the way does not pass for a fresh one.
  std::optional<View> view;  ///< Unless the desk has it.
};

/// An engineer's order to start from the one disk that holds a schedule, though the other two are empty.
struct StartOrder {};

/// Topic::kWatch.
struct ViewRequest {
  Id production{};
  std::variant<Watch, StartOrder> what;
};

/// Topic::kView.
struct ViewMessage {
  Id production{};
  Heartbeat heartbeat;
};

}  // namespace framelock
