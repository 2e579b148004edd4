// The commands that one router holds for one production, from their arrival until their answers are safe to
// give. It has no socket, clock or show file.
#pragma once

#include <functional>
#include <set>

#include "schedule/report.h"
#include "schedule/view.h"

namespace framelock {

/// Past this many that are undecided, a router takes no more. The desk tries again.
inline constexpr std::size_t kMaxPendingCommands = 8192;
/// The weight of the commands in play: about a hundred takes, or fourteen of the widest salvos.
inline constexpr std::size_t kMostInPlay = 1000;

struct PendingCommand {
  CommandKey key;
  Command command;
  std::set<Id> desks;  ///< None if it has only been seen in a peer's batch.
  MonoTime arrived;
  FrameNumber offered = schedule::kNoTick;  ///< The last tick in whose slot this router put it.
  std::optional<Remembered> outcome;        ///< Once it is decided.

  // The queue keeps these for its caller.
  Duration spread{};
  std::optional<MonoTime> taken_up;     ///< When it came into play.
  std::optional<MonoTime> considered;   ///< When it first could have had a backlog.
  FrameNumber soonest_cold = kForever;  ///< The frame from which its cameras are asked for.
  int ticks_waited = 0;                 ///< For holds, since it was last offered.
};

/// How far a router's schedule has come.
struct ScheduleProgress {
  const ScheduleState& state;
  FrameNumber committed = schedule::kNoTick;
  /// Changes when the state is replaced by another. Empty while nothing may be answered from the state.
  std::optional<std::uint64_t> edition;
};

/// Commands queue by their turns. Only the first few are in play, and those that are decided wait apart, so
/// neither a flood nor a hung disk adds to a tick's work.
class CommandQueue {
 public:
  /// Longer than a desk goes on trying.
  static constexpr Duration kHoldFor = 10s;
  static constexpr Duration kSlowDisks = 100ms;

  /// `on_leaving_play` is told of each command that has been decided, or dropped undecided.
  explicit CommandQueue(std::function<void(const PendingCommand&)> on_leaving_play)
      : on_leaving_play_(std::move(on_leaving_play)) {}

  /// Null if there is no room. It stays valid until the next `take_replies`.
  PendingCommand* find_or_add(MonoTime now, const ScheduleProgress& schedule, const Command& command);
  /// Ends the wait for each try that no router offers in a tick which leaves at `time`. If they waited for
  /// the desk's word, each would hold up the next until that had been given up too.
  void pass_over_given_up(ShowTime time);
  /// The head of the queue, but for those on offer. Each comes after all that it waits for.
  std::vector<PendingCommand*> line_up(const ScheduleProgress& schedule, ShowTime time);
  /// Removes the commands whose ticks are on two disks, and gives their answers, by desk. Once for each, it
  /// also names those that have waited kSlowDisks for that.
  std::map<Id, Replies> take_replies(MonoTime now, const ScheduleProgress& schedule, FrameNumber durable);

  /// The nearest few undecided commands that this one waits for, earliest first.
  std::vector<const PendingCommand*> waited_for_by(const Command& command, std::size_t most) const;
  template <class Visit>
  void for_each_undecided(Visit visit) const {
    for (const auto& [place, pending] : open_) {
      if (!pending.outcome) visit(pending);
    }
  }

  std::size_t size() const { return open_.size() + decided_.size(); }
  /// How many a line-up has to read.
  std::size_t open() const { return open_.size(); }
  std::uint64_t turned_away() const { return turned_away_; }

 private:
  using Place = std::pair<std::uint64_t, CommandKey>;  ///< A turn first.
  using Commands = std::map<Place, PendingCommand>;

  void follow(const ScheduleProgress& schedule);
  void look_up_outcome(const ScheduleProgress& schedule, PendingCommand& pending);
  bool is_passed(const ScheduleState& state, std::uint64_t turn) const;

  std::function<void(const PendingCommand&)> on_leaving_play_;
  /// Those that are undecided, and retries of decided ones that still link others to the turns before them.
  Commands open_;
  Commands decided_;
  std::multimap<FrameNumber, Commands::iterator> decided_by_tick_;
  FrameNumber followed_ = schedule::kNoTick;
  std::optional<std::uint64_t> edition_;
  FrameNumber told_decided_ = schedule::kNoTick;  ///< Desks know of all up to this tick.
  std::uint64_t turned_away_ = 0;
};

}  // namespace framelock
