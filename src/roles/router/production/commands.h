#pragma once

#include "node/node.h"
#include "router/cut_list.h"
#include "router/production/cold_takes.h"
#include "router/production/command_queue.h"
#include "router/production/leasing.h"
#include "router/production/replier.h"
#include "schedule/member.h"
#include "schedule/view.h"

namespace framelock {

/// Joins a production's queue of commands to the router's links, cameras and leases: it judges each command
/// for a slot, and sends its answer.
class PendingCommands {
 public:
  PendingCommands(Node& node, CameraOutlook& outlook, const schedule::Member& member, Leasing& leasing,
                  ColdTakes& cold_takes);

  void add(MonoTime now, const Production& production, Id desk, const Submission& submission);
  /// Adds those in play that are in none of this router's uncommitted slots.
  void offer(MonoTime now, const Production& production, FrameNumber tick, std::size_t most_bytes,
             CommandBatch& batch);
  /// Has the lessor ask for the holds that takes need in `tick`, the next to close.
  void want_holds(MonoTime now, const Production& production, FrameNumber tick);
  /// More frames are in hand, so a take may now need a hold.
  void look_again() { holds_wanted_ = {}; }
  bool empty() const { return queue_.size() == 0; }
  /// Sends the answers that are on two disks, but no `ack` if there is a `doubt` that it could be kept.
  /// Returns whether the undecided commands have changed.
  bool settle(MonoTime now, Reason doubt);
  /// Lists the cameras of undecided commands, so that they are asked for while the slots are being decided.
  void add_standby(std::map<Id, OutputCuts>& outputs) const;
  void add_status(Status& status, const Labels& labels) const;

 private:
  using Pending = PendingCommand;

  ScheduleProgress progress() const;
  void ask_from(Pending& pending, FrameNumber frame);
  void read_uncommitted_batches(MonoTime now);
  /// Puts the head of the queue in play, which asks for its cameras.
  std::vector<Pending*> line_up(MonoTime now, const Production& production);
  void consider_backlog(MonoTime now, const Production& production, Pending& pending);
  /// Whether it would have expired by the tick after this one.
  bool is_last_chance(const Command& command, FrameNumber tick) const;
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

  Node& node_;
  CameraOutlook& outlook_;
  const schedule::Member& member_;
  Leasing& leasing_;
  ColdTakes& cold_takes_;
  Lessor& lessor_ = leasing_.lessor();
  CommandQueue queue_;
  Replier replier_{node_, member_};
  std::map<schedule::BatchBytes, FrameNumber> batches_read_;  ///< With their ticks.
  bool arrivals_ = false;                                     ///< Since the last `settle`.
  bool standby_changed_ = false;                              ///< Likewise.
  std::pair<FrameNumber, FrameNumber> settled_;       ///< The committed and durable ticks at the last look.
  std::pair<FrameNumber, FrameNumber> holds_wanted_;  ///< The committed and next ticks at the last look.
  MonoTime next_look_;
};

}  // namespace framelock
