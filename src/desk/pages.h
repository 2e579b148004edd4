#pragma once

#include <deque>

#include "access/pages.h"
#include "node/node.h"

namespace framelock {

/// Reads and edits operators' pages, which the routers keep. It merges the copies of all that it has a link
/// to, and writes the result back unless they agree.
class DeskPages {
 public:
  enum class Failure : std::uint8_t { kNone, kTooManyPages, kChanged, kBusy, kNoRouters };
  /// The book is what two disks now hold, unless it failed.
  using Done = std::function<void(Failure, const PageBook&)>;

  explicit DeskPages(Node& node) : node_(node) {}

  /// With no pages to edit, it reads.
  void edit(MonoTime now, const std::string& operator_name, PageEdits edits, Done done);
  /// False if it makes no sense.
  bool on_message(MonoTime now, const Message& message);
  MonoTime poll(MonoTime now);

 private:
  struct Job {
    PageEdits edits;
    std::vector<Done> callers;
  };
  /// One book, offered to every router.
  struct Round {
    std::uint64_t number = 0;
    PageBook offered;
    bool is_writing = false;
    std::map<Id, PageBook> answers;
    MonoTime began;
    MonoTime next_ask;
  };
  /// An operator's jobs take turns, so that no edit undoes another. The round is for the first.
  struct Queue {
    std::deque<Job> jobs;
    Round round;
  };

  void begin_round(MonoTime now, Queue& queue, PageBook offered, bool is_writing);
  void advance(MonoTime now, const std::string& operator_name, Queue& queue);
  void finish(MonoTime now, Queue& queue, Failure failure, const PageBook& book = {});

  Node& node_;
  std::map<std::string, Queue> queues_;  ///< By operator.
  MonoTime next_look_;
};

}  // namespace framelock
