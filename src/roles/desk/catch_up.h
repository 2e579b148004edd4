#pragma once

#include <list>

#include "catalogue/messages.h"
#include "node/node.h"

namespace framelock {

/// Waits until the desk runs every version that had been acknowledged, anywhere, when the wait began.
/// Two of the catalogue's three routers had each of those, so of any two that answer afterwards, one has it.
class CatchUp {
 public:
  using Done = std::function<void(bool has_caught_up)>;

  explicit CatchUp(Node& node) : node_(node) {}

  /// Calls back once, from a later poll.
  void wait(MonoTime now, Duration patience, Done done);
  void hear(Id router, const AdoptionReply& reply);
  MonoTime poll(MonoTime now);

 private:
  struct Waiter {
    Done done;
    MonoTime deadline;
    std::uint64_t question = 0;  ///< The first to be asked after it came.
    /// Each router's first answer, so that a show that keeps changing cannot keep it waiting.
    std::map<Id, std::uint64_t> versions;
  };

  bool has_caught_up(const Waiter& waiter) const;

  Node& node_;
  std::list<Waiter> waiters_;
  std::uint64_t next_question_ = 0;
  MonoTime ask_at_;
};

}  // namespace framelock
