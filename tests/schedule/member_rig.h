#pragma once

#include <gtest/gtest.h>

#include "sim/schedule/fault_injector.h"

namespace framelock::schedule::sim {

/// Three routers that have just started a production, with instant disks and links.
class MemberRig : public testing::Test {
 protected:
  explicit MemberRig(const ClusterSetup& setup = {}) : cluster(setup, chance) { run(200ms); }

  ProcessPtr process(int member) const {
    return *std::ranges::find(cluster.processes(), member, &Process::member);
  }
  Member& logic(int member) const { return *process(member)->logic; }

  /// These members run and talk, with a turn each every 2 ms, and the rest are cut off.
  void run(Duration span, std::initializer_list<int> members = {0, 1, 2}, Hitch hitch = Hitch::kNone) {
    std::vector<ProcessPtr> group;
    for (const int member : members) group.push_back(process(member));
    for (; span > 0ns; span -= 2ms) {
      cluster.pass(2ms);
      injector.converse(group, hitch);
    }
  }

  /// Only member 0's saves finish.
  void run_with_one_disk(Duration span) {
    for (; span > 0ns; span -= 2ms) {
      cluster.pass(2ms);
      cluster.finish_save(*process(0));
      for (const ProcessPtr& sender : cluster.processes()) {
        for (const Packet& packet : cluster.poll(*sender)) cluster.deliver(packet, *process(packet.to));
      }
    }
  }

  std::uint64_t press() {
    const std::uint64_t sequence = cluster.press();
    for (const ProcessPtr& each : cluster.processes()) Cluster::submit(sequence, *each);
    return sequence;
  }

  void replace(int member, const Stored& disk) {
    cluster.kill(process(member));
    cluster.start(member, std::make_shared<Stored>(disk));
  }

  void restart(int member) { injector.crash(process(member), true); }

  /// These start again on their own disks. The rest stay dead.
  void cut_power(std::initializer_list<int> members = {0, 1, 2}) {
    std::map<int, Disk> disks;
    for (const ProcessPtr& each : std::vector(cluster.processes())) {
      disks[each->member] = each->disk;
      cluster.kill(each);
    }
    for (const int member : members) cluster.start(member, disks.at(member));
  }

  bool has(int member, std::uint64_t take) const {
    return logic(member).state().answers.contains(cluster.pressed(take).key);
  }
  bool on_time(int member) const { return logic(member).airable().contains(cluster.next_due()); }

  Chance chance{1};
  Cluster cluster;
  FaultInjector injector{cluster, chance, false};
};

}  // namespace framelock::schedule::sim
