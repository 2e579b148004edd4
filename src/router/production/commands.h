#pragma once

#include <set>

#include "node/node.h"
#include "router/cut_list.h"
#include "router/production/cold_takes.h"
#include "router/production/leasing.h"
#include "schedule/member.h"
#include "schedule/view.h"

namespace framelock {

/// Past this many, a router takes no more until some are answered. The desk tries again.
inline constexpr std::size_t kMaxPendingCommands = 8192;

/// The commands that one router holds for one production, from their arrival until their answers are safe to
/// give. They queue by their turns. Only the first few are in play, so that a flood waits without costing
/// work.
class PendingCommands {
 public:
  PendingCommands(Node& node, CameraOutlook& outlook, const schedule::Member& member, Leasing& leasing,
                  ColdTakes& cold_takes)
      : node_(node), outlook_(outlook), member_(member), leasing_(leasing), cold_takes_(cold_takes) {}

  void add(MonoTime now, const Production& production, Id desk, const Submission& submission);
  /// Adds those in play that are in none of this router's uncommitted slots.
  void offer(MonoTime now, const Production& production, FrameNumber tick, std::size_t most_bytes,
             CommandBatch& batch);
  /// Has the lessor ask for the holds that takes need in `tick`, the next to close.
  void want_holds(MonoTime now, const Production& production, FrameNumber tick);
  /// More frames are in hand, so a take may now need a hold.
  void look_again() { holds_wanted_ = {}; }
  bool empty() const { return pending_.empty(); }
  /// Sends the answers that are on two disks. Returns whether the undecided commands have changed.
  bool settle(MonoTime now);
  /// Lists the cameras of undecided commands, so that they are asked for while the slots are being decided.
  void add_standby(std::map<Id, OutputCuts>& outputs) const;
  void add_status(Status& status, const Labels& labels) const;

 private:
  /// Of the schedule's state: the committed tick, and how often the whole has been replaced.
  using Version = std::pair<FrameNumber, std::uint64_t>;

  struct Pending {
    CommandKey key;
    Command command;
    std::set<Id> desks;  ///< None if it has only been seen in a peer's batch.
    MonoTime arrived;
    Duration spread{};
    std::optional<MonoTime> taken_up;     ///< When it came into play.
    FrameNumber soonest_cold = kForever;  ///< The frame from which its cameras are asked for.
    FrameNumber offered = schedule::kNoTick;
    int ticks_waited = 0;               ///< For holds, since it was last offered.
    std::optional<Remembered> outcome;  ///< Once it is decided.
    std::optional<Version> looked_at;   ///< The state in which it has that outcome.
  };

  /// Null if there is no room.
  Pending* find_or_add(MonoTime now, const Command& command);
  void ask_from(Pending& pending, FrameNumber frame);
  void read_uncommitted_batches(MonoTime now);
  /// Brings what it knows of its answer up to date.
  bool is_decided(Pending& pending);
  /// The head of the queue, but for those on offer. Each comes after all that it waits for. This puts them in
  /// play, which asks for their cameras.
  std::vector<Pending*> line_up(MonoTime now, const Production& production);
  void consider_backlog(MonoTime now, const Production& production, Pending& pending);
  bool waits_for_frames(MonoTime now, const Production& production, FrameNumber tick,
                        const Pending& pending) const;
  /// A strained router makes a slow cut, if the take accepts one.
  bool does_without_hold(MonoTime now, FrameNumber tick, const Command& command) const;
  bool waits_for_hold(MonoTime now, const Production& production, FrameNumber tick, Pending& pending);
  /// By estimate alone, for a batch that is sent at `sent`.
  FrameNumber cold_frame(MonoTime now, MonoTime sent, const Production& production,
                         const Pending& pending) const;
  Changes expected_changes(const Pending& pending) const;
  JudgedCommand judge(MonoTime now, const Production& production, FrameNumber tick,
                      const Pending& pending) const;
  std::optional<Remembered> outcome_of(const Pending& pending) const;

  Node& node_;
  CameraOutlook& outlook_;
  const schedule::Member& member_;
  Leasing& leasing_;
  ColdTakes& cold_takes_;
  Lessor& lessor_ = leasing_.lessor();
  std::map<std::pair<std::uint64_t, CommandKey>, Pending> pending_;  ///< By turn.
  std::map<schedule::BatchBytes, FrameNumber> batches_read_;         ///< With their ticks.
  bool arrivals_ = false;                                            ///< Since the last `settle`.
  bool standby_changed_ = false;                                     ///< Likewise.
  std::pair<FrameNumber, FrameNumber> settled_;       ///< The committed and durable ticks at the last look.
  std::pair<FrameNumber, FrameNumber> holds_wanted_;  ///< The committed and next ticks at the last look.
  MonoTime next_look_;
  std::uint64_t turned_away_ = 0;
};

}  // namespace framelock
