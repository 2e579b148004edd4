#pragma once

#include <deque>

#include "node/node.h"
#include "schedule/member.h"
#include "schedule/view.h"

namespace framelock {

/// Sends a production's answers to desks, and then word that the third router's disk has them too. A desk
/// gives an answer out when it has had that word, or has saved its own note.
class Replier {
 public:
  Replier(Node& node, const schedule::Member& member) : node_(node), member_(member) {}

  /// Unless `doubt` is kNone, it says why this router could not keep an answer, and it withholds those.
  void send(MonoTime now, Id desk, Replies replies, Reason doubt);
  void poll(MonoTime now);

 private:
  struct OnTwoDisks {
    Id desk{};
    FrameNumber tick = 0;  ///< No command that `answered` counts is later.
    schedule::Milestone answered;
  };

  Node& node_;
  const schedule::Member& member_;
  std::deque<OnTwoDisks> on_two_disks_;
};

}  // namespace framelock
