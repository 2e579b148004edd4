// What desks and a production's routers say to each other.
#pragma once

#include "schedule/machine.h"
#include "schedule/papers.h"

namespace framelock {

/// Topic::kCommand.
struct Submission {
  Id production{};
  std::vector<Command> commands;  ///< About a packet's worth, by their turns.
  Duration spread{};              ///< How much later than this router the last replica may get it.
  bool is_in_burst = false;       ///< The desk, which sees all productions, has just had many takes.
};

/// Topic::kAnswer.
struct Replies {
  std::vector<Answer> answers;
  std::vector<std::uint64_t> decided;  ///< Turns whose answers are still waiting for disks.
  Id production{};
  schedule::Milestone answered;   ///< It is on two disks, and covers these answers.
  bool is_on_every_disk = false;  ///< So is `answered`.
  std::vector<Answer> withheld;   ///< What the desk is to say, if no other router gives an answer.
};

struct OutputView {
  /// The last few seconds' cuts, then those still to come. Some of the latter are bookings.
  Cuts cuts;
  Sources preview;  ///< Empty if no level has one.
  std::string locked_by;
  std::set<std::string> preview_senders;  ///< Those that put the levels of `preview` there.
  std::set<Id> side_previews;             ///< Pictures that other senders have lined up beside it.

  /// The cut that is in force at a recent or future frame. There must be one.
  const std::pair<const FrameNumber, Switch>& cut_at(FrameNumber frame) const;
};

/// A production's committed schedule, as operators see it.
struct View {
  FrameNumber changed = 0;  ///< A view with a higher value is newer.
  Duration lead{};
  std::map<Id, OutputView> outputs;
};

/// With the cuts that are in force from `first` to `last`.
View view_between(const ScheduleState& state, FrameNumber first, FrameNumber last);
/// With the whole history.
View view_of(const ScheduleState& state, FrameNumber committed);

/// Cuts in a row that have changed only by following on from the one before them.
struct CarriedCuts {
  FrameNumber first = 0;
  FrameNumber last = 0;
  Level layers = 0;  ///< Of their output.
};

/// What turns one view into another.
struct ViewChange {
  View put;  ///< Only the outputs that differ, each with only the cuts that do.
  std::map<Id, std::vector<FrameNumber>> dropped_cuts;
  std::vector<Id> dropped_outputs;
  std::map<Id, std::vector<CarriedCuts>> carried;  ///< Only on the way to a desk. See KeptView::shortened.
};

/// A view that is kept up by changes, with a digest that follows them. A router whose state has gone wrong
/// has another view under the same number, so only digests tell that two are the same.
class KeptView {
 public:
  const View& view() const { return view_; }
  std::uint64_t digest() const { return digest_; }

  /// It gives the same view at every router that has that state. Unless it `is_thorough`, it takes the cuts
  /// that had ended by the last change to be as they were.
  ViewChange change_to(const ScheduleState& state, bool is_thorough = false) const;
  std::uint64_t digest_after(const ViewChange& change) const;
  void apply(const ViewChange& change);

  /// A take of one level changes every booking that keeps that level. This leaves those out of a change to
  /// `state`, so that a long rundown makes no take slow to tell.
  ViewChange shortened(ViewChange change, const ScheduleState& state) const;
  /// Puts them back, as far as this view has them.
  ViewChange restored(ViewChange change) const;

 private:
  View view_;
  std::uint64_t digest_ = 0;  ///< The sum of its parts' hashes.
};

/// Asks for a Heartbeat now, and for each change during the next kWatchLife.
struct Watch {
  /// The digest of what the desk holds, if changes alone will not bring that up to date.
  std::optional<std::uint64_t> stuck_at;
  MonoTime sent;  ///< By the desk's clock.
};
inline constexpr Duration kWatchLife = 1s;

/// Sent only by a router whose ticks are being committed on time.
struct Heartbeat {
  FrameNumber changed = 0;
  MonoTime
      watch_sent;  ///< Echoed, so that a heartbeat that was held up on the way does not pass for a fresh one.
  std::uint64_t digest = 0;
  std::optional<ViewChange> change;  ///< Since this router's last.
  bool is_whole = false;             ///< The change is from an empty view.
};

/// An engineer's order to start from the one disk that holds a schedule, though the other two are empty.
struct StartOrder {
  Id survivor{};  ///< A seat's router that the engineer counts on, if any. No era begins without it.
};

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
