// What desks and a production's routers say to each other.
#pragma once

#include "schedule/machine.h"

namespace framelock {

/// Topic::kCommand. Topic::kAnswer carries a list of Answers back.
struct Submission {
  Id production{};
  std::vector<Command> commands;  ///< One, with a few of the unanswered ones that it waits for.
  Duration spread{};              ///< How much later than this router the last replica may get it.
  bool is_in_burst = false;       ///< The desk, which sees all productions, has just had many takes.
};

struct OutputView {
  /// The last few seconds' cuts, then those still to come. Some of the latter are bookings.
  Cuts cuts;
  Sources preview;  ///< Empty if no level has one.
  std::string locked_by;
  std::set<std::string> preview_senders;  ///< Those that put the levels of `preview` there.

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

/// By output. A rundown is long and seldom changes, so it travels apart from the rest of a view.
using Rundown = std::map<Id, Cuts>;
/// Takes out the bookings that are well after the view's last change.
Rundown extract_rundown(View& view, Rate rate);
/// Puts them back. They may be from an older view.
void merge_rundown(View& view, const Rundown& rundown, Rate rate);

/// A router whose state has gone wrong has another view under the same number, so these tell views apart.
struct ViewDigests {
  std::uint64_t view = 0;
  std::uint64_t rundown = 0;  ///< Zero if it is empty.

  bool operator==(const ViewDigests&) const = default;
};

/// Asks for a Heartbeat now, and for each change during the next kWatchLife.
struct Watch {
  ViewDigests has;  ///< Of what the desk holds.
  MonoTime sent;    ///< By the desk's clock.
};
inline constexpr Duration kWatchLife = 1s;

/// Sent only by a router whose ticks are being committed on time.
struct Heartbeat {
  FrameNumber changed = 0;
  MonoTime
      watch_sent;  ///< Echoed, so that a heartbeat that was held up on the way does not pass for a fresh one.
  ViewDigests digests;
  std::optional<View> view;        ///< Without its rundown, and unless the desk has it.
  std::optional<Rundown> rundown;  ///< Only with a view, and unless the desk has it.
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
