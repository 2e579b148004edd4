#pragma once

#include "desk/desk.h"

namespace framelock {

/// The line-ups that this desk has seen on air. Three new machines know nothing of the routers that held a
/// production's as-run log before them, if those are off. So desks tell them.
class DeskLineups {
 public:
  explicit DeskLineups(Node& node) : node_(node) {}

  /// It may also be called before the node's threads start.
  void learn(Lineups lineups) { seen_.publish(std::move(lineups)); }
  /// Any thread may read it.
  const Latest<Lineups>& seen() const { return seen_; }
  /// Those that the show no longer has.
  Lineups past() const;
  void poll(MonoTime now, const Latest<Views>& views);

 private:
  void note(ShowTime now, const Views& views);
  void tell(MonoTime now);

  Node& node_;
  Latest<Lineups> seen_;
  std::shared_ptr<const Views> noted_;
  Lineups on_air_;  ///< In `noted_`.
  MonoTime next_telling_ = MonoTime::min();
};

}  // namespace framelock
