#pragma once

#include "sim/schedule/fault_injector.h"

namespace framelock::schedule::sim {

/// Changes which three of five routers are wanted. Any number of
/// disks may be emptied, since that can cost an order but no answer.
class Mover : public FaultInjector {
 public:
  static constexpr int kRouters = kMostRouters;

  Mover(Cluster& cluster, Chance& chance, bool restarts_replaced);

  void begin_spell();
  void cause(Mishap mishap, const ProcessPtr& victim);
  /// Ends all faults. The seats must then come to the wanted routers, and a spare must take a dead one's.
  void require_recovery();

 private:
  void restart(const ProcessPtr& victim, Disk disk);
  /// Three routers vote, none of them `absent`, and a new command has been answered.
  bool run_until_seated(Duration most, std::optional<Id> absent);

  bool has_lost_a_disk_ = false;
  double change_of_routers_ = pick(chance_, {0.0, 0.05, 0.2});
};

}  // namespace framelock::schedule::sim
