#include "sim/schedule/runs.h"

namespace framelock::schedule::sim {

RunCounts RunCounts::of(const Cluster& cluster) {
  const MemberCounters counters = cluster.counters();
  return {cluster.checker().answers(),
          counters.joins,
          counters.freezes,
          counters.ledgers_loaded,
          cluster.checker().starts_on_two(),
          cluster.checker().moves(),
          cluster.checker().has_forked() ? 1U : 0U};
}

void RunCounts::add(const RunCounts& other) {
  answers += other.answers;
  joins += other.joins;
  freezes += other.freezes;
  ledgers_loaded += other.ledgers_loaded;
  starts_on_two += other.starts_on_two;
  moves += other.moves;
  forks += other.forks;
  leased_frames += other.leased_frames;
  quick_cuts += other.quick_cuts;
  least_slack = std::min(least_slack, other.least_slack);
  longest_return = std::max(longest_return, other.longest_return);
  latest_answer = std::max(latest_answer, other.latest_answer);
}

}  // namespace framelock::schedule::sim
