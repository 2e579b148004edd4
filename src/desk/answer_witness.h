#pragma once

#include <atomic>
#include <deque>

#include "node/node.h"
#include "schedule/command.h"
#include "schedule/testimony.h"

namespace framelock {

/// A desk's note of how far each production had come when it last answered. Routers ask for it before they
/// start.
class AnswerWitness {
 public:
  AnswerWitness(Node& node, Records& records);

  void note(MonoTime now, Id production, const schedule::Milestone& answered);
  /// Whether a power cut would leave a note that covers it.
  bool has_saved(Id production, const schedule::Milestone& answered) const;
  /// The words for a command, which `note_acknowledged` takes once `note` has had the reply.
  std::string describe(const std::string& operator_name, const Action& action) const;
  void note_acknowledged(Id production, std::string command, FrameNumber frame);
  void on_inquiry(MonoTime now, Id router, const schedule::Inquiry& inquiry, schedule::Sighting sighting);
  /// The present notes, and the last of each history that an order or a start on old disks has ended.
  std::vector<schedule::Milestone> milestones() const;
  /// Returns whether a save has ended, which wakes the control thread. In a burst, many answers share one.
  bool poll();
  void add_status(MonoTime now, Status& status) const;

 private:
  using Note = std::map<Id, schedule::Milestone>;
  struct AcknowledgedCommand {
    schedule::Milestone answered;
    std::string words;
    FrameNumber frame = 0;
  };
  /// A note that a later era's has replaced, before routers had said whether they lack its commands.
  struct Replaced {
    schedule::Milestone note;
    std::deque<AcknowledgedCommand> commands;
    MonoTime until;
  };
  struct GivenUpCommands {
    std::string list;
    MonoTime alarm_until;
  };

  void keep_as_ended(const schedule::Milestone& last);
  void give_up(MonoTime now, Id production, const std::deque<AcknowledgedCommand>& commands,
               std::span<const schedule::Milestone> lineage);

  Node& node_;
  Records& records_;
  Note note_;
  Note saved_;
  std::optional<Note> saving_;
  std::vector<schedule::Milestone> ended_;
  std::map<Id, std::deque<AcknowledgedCommand>> acknowledged_;  ///< The last few of each production.
  std::map<Id, Replaced> replaced_;
  std::map<Id, GivenUpCommands> given_up_;
  bool is_unsaved_ = false;
  std::shared_ptr<std::atomic<bool>> has_save_ended_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace framelock
