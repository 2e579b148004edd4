#pragma once

#include "node/node.h"
#include "node/reach.h"

namespace framelock {

/// Finds out why a receiver does not answer: it is down, its whole site is, or only the desk's way there is.
class ReachWatch {
 public:
  enum class Finding : std::uint8_t {
    kSiteAnswers,  ///< So the fault is the receiver's.
    kSiteHearsIt,  ///< So the fault is on the desk's way to it.
    kSiteIsLost,   ///< To those who feed it too. It may still air a fallback of its own.
    kUnknown,
  };

  /// An answer is believed for `true_for` from when it was asked for.
  ReachWatch(Node& node, Duration true_for) : node_(node), true_for_(true_for) {}

  /// Asks about these receivers of these outputs. An answer stands only for those of the last call.
  void ask(MonoTime now, const std::vector<std::pair<Id, const Output*>>& overdue);
  /// False if it makes no sense.
  bool on_answer(MonoTime now, const Message& message);
  Finding find(MonoTime now, Id receiver, const Output& output) const;

 private:
  struct Witness {
    MonoTime heard;                   ///< Or else when it was first asked.
    MonoTime back = MonoTime::min();  ///< When it last answered after a silence.
    std::optional<Reach> answer;
  };

  const Site& site_of(Id receiver) const;
  /// The nodes elsewhere that send this site the output, or the cameras from which it is made there.
  std::vector<Id> feeders_of(const Site& site, const Output& output) const;

  Node& node_;
  Duration true_for_;
  /// By the site, and the node that is asked about it.
  std::map<std::pair<Id, Id>, Witness> witnesses_;
};

}  // namespace framelock
