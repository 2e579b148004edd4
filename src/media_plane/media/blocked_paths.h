#pragma once

#include "node/node.h"

namespace framelock {

/// Finds paths that pass probes and no media. Those use different ports, which a firewall or a NAT may treat
/// differently. For the control thread.
class BlockedPaths {
 public:
  explicit BlockedPaths(Node& node) : node_(node) {}

  void note_sent(MonoTime now, Id peer, Path path);
  void note_arrival(Id peer, Path path) { unheard_.erase({peer, path}); }
  /// For how long media has been sent on a path that is up, with no word that any has arrived.
  Duration silence(Id peer, Path path) const;
  /// Call it several times a second.
  void poll(MonoTime now);
  void report(Status& status) const;

 private:
  /// Of sending, with no word that anything has arrived.
  struct Spell {
    MonoTime first;
    MonoTime last;
    Address control;  ///< The peer's. Media goes to the ports above it.
  };

  Node& node_;
  std::map<std::pair<Id, Path>, Spell> unheard_;
  MonoTime next_look_ = MonoTime::min();
};

}  // namespace framelock
