#pragma once

#include "sim/schedule/cluster.h"

namespace framelock::schedule::sim {

inline constexpr std::size_t kMostProcesses = 6;
inline constexpr int kRecoveryTicks = 150;

enum class Mishap : std::uint8_t { kCrash, kBlackout, kBadDisk, kBadBlackout, kZombie, kFalseAlarm };

enum class Hitch : std::uint8_t { kNone, kFirstsLedgersLost, kLedgersLost, kDisksStalled, kLastsDiskStalled };

/// Does to a cluster all that docs/internals/schedule.md says it survives, with one bad disk at a time.
class FaultInjector {
 public:
  /// With `restarts_replaced`, a supervisor starts a router again even when it left because it was replaced.
  FaultInjector(Cluster& cluster, Chance& chance, bool restarts_replaced)
      : cluster_(cluster), chance_(chance), restarts_replaced_(restarts_replaced) {}

  static constexpr int kRouters = kMembers;

  /// Cuts some processes off from the catalogue.
  void begin_spell();
  void cause(Mishap mishap, const ProcessPtr& victim);
  /// It is restarted anyway if the router or its disk cannot be spared.
  void crash(const ProcessPtr& victim, bool restart);
  /// Whether the other two members' disks are good.
  bool may_spoil(int member) const;

  /// Delivers it if the process is alive and is the right member, and lets a replaced process exit.
  void deliver(const Packet& packet, const ProcessPtr& process);
  /// Each member of the group finishes its save, polls, and is heard by the rest.
  void converse(const std::vector<ProcessPtr>& group, Hitch hitch = Hitch::kNone);

  /// Ends all faults. All three members must then vote and answer, hold every answer, and be rid of zombies.
  void require_recovery();

 protected:
  /// The member's processes, less the zombies that a settled one has replaced.
  std::vector<ProcessPtr> contenders(int member) const;
  void alarm(Process& victim);
  void start_spoiled(int member, bool is_in_place);
  Disk spoiled_disk(int member);
  bool has_recovered(std::size_t first_fresh_press) const;

  Cluster& cluster_;
  Chance& chance_;
  bool restarts_replaced_;
};

template <class Items>
auto pick(Chance& chance, const Items& items) {
  return std::data(items)[chance.below(std::size(items))];
}
template <class T>
T pick(Chance& chance, std::initializer_list<T> items) {
  return pick<std::initializer_list<T>>(chance, items);
}

}  // namespace framelock::schedule::sim
