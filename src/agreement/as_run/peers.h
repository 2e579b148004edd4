#pragma once

#include "as_run/message.h"
#include "as_run/wholeness.h"
#include "node/node.h"

namespace framelock {

/// Asks each of the show's other routers for its index: soon after any change, and then less and less often.
/// In a large show, a **stranger** is asked seldom: one that holds none of this router's logs, and is not to.
class LogPeers {
 public:
  explicit LogPeers(Node& node) : node_(node) {}

  /// `keepers` are to hold logs that this router keeps. Strangers need no asking unless it
  /// `keeps_other_logs`.
  void on_show(std::set<Id> keepers, bool keeps_other_logs);
  /// What they have said may no longer hold, or may no longer be enough.
  void ask_again();
  /// Until it has answered again, it counts as silent.
  void ask_again(Id router);
  /// Whether that is the number of the question that the router was asked. If so, its visit is over.
  bool take_answer(MonoTime now, Id router, std::uint64_t number, LogIndex index);
  MonoTime poll(MonoTime now);

  /// Of those that answered when last asked.
  const IndexByRouter& indexes() const { return indexes_; }
  /// Those that have ever answered this process, and this router itself.
  std::set<Id> heard() const;
  /// Whether each has answered once, or has had its chance.
  bool have_all_been_asked() const;
  /// Whether it has missed so many visits that it is more than restarting. That takes about half a minute.
  bool is_long_silent(Id router) const;

 private:
  struct Peer {
    std::uint64_t asking = 0;  ///< The number of the question that is under way.
    MonoTime asked;
    MonoTime due = MonoTime::min();
    Duration rest{};
    int missed_visits = 0;  ///< In a row.
    bool was_asked = false;
    bool was_heard = false;
    bool is_stranger = false;
  };

  void ask(MonoTime now, Id router, Peer& peer);
  void end_visit(MonoTime now, Id router, Peer& peer);

  Node& node_;
  std::map<Id, Peer> peers_;
  std::set<Id> keepers_;
  IndexByRouter indexes_;
  MonoTime due_ = MonoTime::min();
};

}  // namespace framelock
