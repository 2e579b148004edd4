#pragma once

#include "node/applier.h"
#include "node/join.h"

namespace framelock {

/// Founds a show, or orders its catalogue to start again. No catalogue can record that era, so this does: it
/// has the routers agree, take the file as their next version and draw tickets, and tells them each other's.
class FoundingCall {
 public:
  /// An order waits this long for the third router. A founding needs all three.
  static constexpr Duration kWaitForThird = 2s;

  FoundingCall(Node& node, MonoTime now, const std::array<Id, 3>& routers, FileListing file, Parts parts,
               Applier::Done done);

  /// No link opens to a router that this node's version lacks. So those that `next` adds are called as by
  /// `join`.
  void look_for_strangers(const Show& next);
  void hear_stranger(Bytes packet);

  void hear(MonoTime now, Id router, const FoundingReply& reply);
  /// Returns when to be polled next, or nothing once it has called back.
  std::optional<MonoTime> poll(MonoTime now);

 private:
  struct Stranger {
    NodeConfig config;
    JoinClient client;
    bool has_answered = false;
  };

  void call_strangers(MonoTime now);
  /// Whether it may go on with so many routers.
  ApplyAnswer no_answer() const;
  bool are_enough(MonoTime now, std::ptrdiff_t routers);

  Node& node_;
  Era era_;
  Parts held_;
  FoundingRequest request_;
  Applier::Done done_;
  MonoTime began_;
  MonoTime ask_at_;
  std::vector<Stranger> strangers_;
  std::set<Id> ready_;
  std::set<Id> have_run_it_;  ///< Those that say LastRun::kKept.
  /// Of a router that may only have been off for the last edit, which the other two can show.
  std::optional<ApplyAnswer> objection_;
  MonoTime objection_stands_at_ = kNever;
  MonoTime two_since_ = kNever;
  std::optional<ApplyAnswer> answer_;
};

}  // namespace framelock
