#pragma once

#include <atomic>

#include "node/node.h"
#include "schedule/testimony.h"

namespace framelock {

/// A desk's note of how far each production had come when it last answered. Routers ask for it before they
/// start. It is saved after the answer is given, so that no take waits for this disk.
class AnswerWitness {
 public:
  AnswerWitness(Node& node, Records& records);

  void note(Id production, const schedule::Milestone& answered);
  void on_inquiry(MonoTime now, Id router, const schedule::Inquiry& inquiry);
  MonoTime poll(MonoTime now);

 private:
  using Note = std::map<Id, schedule::Milestone>;

  Node& node_;
  Records& records_;
  Note note_;
  bool is_unsaved_ = false;
  MonoTime save_at_ = MonoTime::min();
  std::shared_ptr<std::atomic<bool>> is_saving_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace framelock
