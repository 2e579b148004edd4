#include "sim/schedule/fault_injector.h"
#include "sim/schedule/runs.h"

namespace framelock::schedule::sim {
namespace {

constexpr int kSpells = 16;

class Snapshots {
 public:
  explicit Snapshots(std::uint64_t seed) : chance_(seed) {}

  RunCounts run() {
    talk(cluster_.processes(), 6s);
    for (const ProcessPtr& process : cluster_.processes()) snapshots_[process->member] = *process->disk;
    for (int spell = 0; spell < kSpells; ++spell) {
      if (chance_.happens(change_of_routers_)) want_others();
      std::vector<ProcessPtr> group = cluster_.processes();
      for (int away = pick(chance_, {0, 0, 1, 1, 2}); away > 0; --away)
        std::erase(group, pick(chance_, group));
      talk(group, pick<Duration>(chance_, {1s, 3s, 8s, 14s}));
      for (const ProcessPtr& process : group) {
        if (chance_.happens(new_snapshot_)) snapshots_[process->member] = *process->disk;
      }
      talk(group, pick<Duration>(chance_, {0s, 2s}));
      if (chance_.happens(0.5)) cut_power();
    }
    return RunCounts::of(cluster_);
  }

 private:
  void want_others() {
    std::vector<Id> routers;
    for (const ProcessPtr& process : cluster_.processes()) routers.push_back(node_of(process->member));
    for (Id& wanted : cluster_.wanted) std::erase(routers, wanted = pick(chance_, routers));
    for (const ProcessPtr& process : cluster_.processes()) process->wanted = cluster_.wanted;
  }

  void talk(const std::vector<ProcessPtr>& group, Duration span) {
    for (; span > 0s; span -= stride_) {
      if (chance_.happens(0.1)) Cluster::submit(cluster_.press(), *pick(chance_, group));
      cluster_.pass(stride_);
      injector_.converse(group);
    }
  }

  /// Three routers do not wait for a silent desk, so where it may be silent only one disk goes back.
  void cut_power() {
    const bool is_desk_heard = !may_desk_be_silent_ || chance_.happens(0.5);
    for (const ProcessPtr& process : std::vector(cluster_.processes())) {
      const bool goes_back = chance_.happens(rollback_) && !(may_desk_be_silent_ && has_gone_back_);
      has_gone_back_ |= goes_back;
      cluster_.kill(process);
      const Disk disk = goes_back ? std::make_shared<Stored>(snapshots_[process->member]) : process->disk;
      cluster_.start(process->member, disk)->hears_desk = is_desk_heard;
    }
  }

  Chance chance_;
  Rate rate_{4};
  Duration stride_ = rate_.period() / 3;
  bool may_desk_be_silent_ = chance_.happens(0.5);
  double change_of_routers_ = pick(chance_, {0.0, 0.2, 0.5});
  double new_snapshot_ = pick(chance_, {0.1, 0.9});
  double rollback_ = pick(chance_, {0.1, 0.3});
  Cluster cluster_{{.rate = rate_,
                    .hops = {stride_, stride_, stride_},
                    .host_clock_error = 0s,
                    .routers = kMostRouters,
                    .desk_remembers = true},
                   chance_};
  FaultInjector injector_{cluster_, chance_, false};
  PerRouter<Stored> snapshots_;
  bool has_gone_back_ = false;
};

}  // namespace

RunCounts run_snapshots(std::uint64_t seed) { return Snapshots(seed).run(); }

}  // namespace framelock::schedule::sim
