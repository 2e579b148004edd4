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
/// give.
class PendingCommands {
 public:
  PendingCommands(Node& node, CameraOutlook& outlook, const schedule::Member& member, Leasing& leasing,
                  ColdTakes& cold_takes)
      : node_(node), outlook_(outlook), member_(member), leasing_(leasing), cold_takes_(cold_takes) {}

  void add(MonoTime now, const Production& production, Id desk, const Submission& submission);
  /// Adds those that are neither in the state nor in one of this router's uncommitted slots, and any that
  /// they could overtake.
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
  struct Pending {
    CommandKey key;
    Command command;
    std::set<Id> desks;  ///< None if it has only been seen in a peer's batch.
    MonoTime arrived;
    Duration spread{};
    FrameNumber soonest_cold = kForever;  ///< The frame from which its cameras are asked for.
    FrameNumber offered = schedule::kNoTick;
    bool decided = false;
    int ticks_waited = 0;  ///< For holds, since it was last offered.
  };

  /// Null if there is no room.
  Pending* find_or_add(MonoTime now, const Command& command);
  void ask_from(Pending& pending, FrameNumber frame);
  void read_uncommitted_batches(MonoTime now);
  bool is_waiting(const CommandKey& key, const Pending& pending) const;
  void consider_backlog(MonoTime now, const Production& production, const Pending& pending);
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
  std::optional<Answer> answer_for(const CommandKey& key, const Pending& pending) const;

  Node& node_;
  CameraOutlook& outlook_;
  const schedule::Member& member_;
  Leasing& leasing_;
  ColdTakes& cold_takes_;
  Lessor& lessor_ = leasing_.lessor();
  /// In this order, so that a batch has each sender's commands in sequence.
  std::map<CommandKey, Pending> pending_;
  std::map<schedule::BatchBytes, FrameNumber> batches_read_;  ///< With their ticks.
  bool arrivals_ = false;
  std::pair<FrameNumber, FrameNumber> settled_;       ///< The committed and durable ticks at the last look.
  std::pair<FrameNumber, FrameNumber> holds_wanted_;  ///< The committed and next ticks at the last look.
  MonoTime next_look_;
  std::uint64_t turned_away_ = 0;
};

}  // namespace framelock
