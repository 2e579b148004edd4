#pragma once

#include <deque>
#include <set>

#include "access/pages.h"
#include "node/node.h"

namespace framelock {

/// Reads and edits operators' pages, which the routers keep. It merges the copies of all that it has a link
/// to, and writes the result back unless they agree.
///
/// An edit goes first to one router, the **judge**, which takes it only if nothing has changed since the
/// reading. Desks that hear the same routers choose the same judge, so their edits take turns. Those that do
/// not may each save the same page, and the book then keeps both.
class DeskPages {
 public:
  enum class Failure : std::uint8_t { kNone, kTooManyPages, kChanged, kBusy, kNoRouters };
  struct Reading {
    PageBook book;  ///< Two disks now hold it.
    /// So many routers have not answered that an edit may have been confirmed by those alone.
    bool may_be_old = false;
  };
  using Done = std::function<void(Failure, const Reading&)>;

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
    int times_overtaken = 0;
  };
  enum class Step : std::uint8_t { kRead, kJudge, kWrite };
  /// One book, offered to the judge or to every router.
  struct Round {
    Step step = Step::kRead;
    PageBook offered;
    bool may_be_old = false;  ///< Of the reading.
    Id judge{};
    std::optional<std::uint64_t> judges_digest;  ///< In the reading.
    std::uint64_t number = 0;
    std::map<Id, PageBook> answers;
    std::set<Id> new_disks;  ///< Of those that have answered.
    MonoTime began;
    MonoTime next_ask;
  };
  /// An operator's jobs take turns, so that no edit undoes another. The round is for the first.
  struct Queue {
    std::deque<Job> jobs;
    Round round;
  };

  /// As in PageBook.
  struct Author {
    std::uint64_t id = 0;
    std::uint64_t version = 0;  ///< Of its last edit, which may have reached no router, or only some.
  };

  void begin_round(MonoTime now, Queue& queue, Round round);
  void advance(MonoTime now, const std::string& operator_name, Queue& queue);
  void ask(MonoTime now, const std::string& operator_name, Round& round, const std::vector<Id>& routers);
  void take_reading(MonoTime now, const std::string& operator_name, Queue& queue, std::size_t unheard);
  void take_verdict(MonoTime now, Queue& queue, const PageBook& judges);
  void finish(MonoTime now, Queue& queue, Failure failure, const Reading& reading);

  Node& node_;
  std::map<std::string, Queue> queues_;    ///< By operator.
  std::map<std::string, Author> authors_;  ///< By operator.
  MonoTime next_look_;
};

}  // namespace framelock
