#pragma once

#include <atomic>
#include <deque>

#include "node/node.h"
#include "schedule/command.h"
#include "schedule/testimony.h"

namespace framelock {

/// A desk's note of how far each production had come when it last answered. Routers ask for it before they
/// start. It is saved after the answer is given, so that no take waits for this disk.
class AnswerWitness {
 public:
  AnswerWitness(Node& node, Records& records);

  void note(Id production, const schedule::Milestone& answered);
  /// The words for a command, which `note_acknowledged` takes once `note` has had the reply.
  std::string describe(const std::string& operator_name, const Action& action) const;
  void note_acknowledged(Id production, std::string command, FrameNumber frame);
  void on_inquiry(MonoTime now, Id router, const schedule::Inquiry& inquiry);
  /// The present notes, and the last of each history that an order or a start on old disks has ended.
  std::vector<schedule::Milestone> milestones() const;
  MonoTime poll(MonoTime now);
  void add_status(MonoTime now, Status& status) const;

 private:
  using Note = std::map<Id, schedule::Milestone>;
  struct AcknowledgedCommand {
    schedule::Milestone answered;
    std::string words;
    FrameNumber frame = 0;
  };
  struct GivenUpCommands {
    std::string list;
    MonoTime alarm_until;
  };

  void keep_as_ended(const schedule::Milestone& last);
  void give_up(MonoTime now, Id production, std::span<const schedule::Milestone> lineage);

  Node& node_;
  Records& records_;
  Note note_;
  std::vector<schedule::Milestone> ended_;
  std::map<Id, std::deque<AcknowledgedCommand>> acknowledged_;  ///< The last few of each production.
  std::map<Id, GivenUpCommands> given_up_;
  bool is_unsaved_ = false;
  MonoTime save_at_ = MonoTime::min();
  std::shared_ptr<std::atomic<bool>> is_saving_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace framelock
