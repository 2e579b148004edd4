#include "sim/schedule/mover.h"

namespace framelock::schedule::sim {

Mover::Mover(Cluster& cluster, Chance& chance, bool restarts_replaced)
    : FaultInjector(cluster, chance, restarts_replaced) {
  for (int member = 0; member < kRouters; ++member) cluster_.spares.push_back(node_of(member));
}

void Mover::begin_spell() {
  if (chance_.happens(change_of_routers_)) {
    std::vector<Id> routers = cluster_.spares;
    for (Id& wanted : cluster_.wanted) std::erase(routers, wanted = pick(chance_, routers));
  }
  FaultInjector::begin_spell();
  for (const ProcessPtr& process : cluster_.processes()) {
    if (process->hears_catalogue) process->wanted = cluster_.wanted;
  }
}

void Mover::restart(const ProcessPtr& victim, Disk disk) {
  if (chance_.happens(0.3)) cluster_.finish_save(*victim);
  cluster_.kill(victim);
  cluster_.start(victim->member, std::move(disk));
}

void Mover::cause(Mishap mishap, const ProcessPtr& victim) {
  if (mishap == Mishap::kFalseAlarm) return alarm(*victim);
  const bool empties = mishap == Mishap::kBadDisk || mishap == Mishap::kBadBlackout;
  has_lost_a_disk_ |= empties;
  restart(victim, empties ? std::make_shared<Stored>() : victim->disk);
  if (mishap != Mishap::kBlackout && mishap != Mishap::kBadBlackout) return;
  for (const ProcessPtr& process : std::vector(cluster_.processes())) restart(process, process->disk);
}

bool Mover::run_until_seated(Duration most, std::optional<Id> absent) {
  const std::size_t fresh = cluster_.presses().size();
  const Rate rate = cluster_.setup().rate;
  std::vector<ProcessPtr> group = cluster_.processes();
  std::erase_if(group, [&](const ProcessPtr& process) { return node_of(process->member) == absent; });
  const auto is_well_seated = [&](const ProcessPtr& process) {
    if (!process->logic->votes()) return false;
    const Seat& seat = process->logic->state().seats[process->logic->place()];
    return absent || std::ranges::count(cluster_.wanted, seat.node) +
                             std::ranges::count(cluster_.wanted, seat.stands_for) >
                         0;
  };
  for (FrameNumber tick = 0; tick < kRecoveryTicks + rate.frames_in(most); ++tick) {
    if (tick % 4 == 0) Cluster::submit(cluster_.press(), *pick(chance_, group));
    for (int round = 0; round < 3; ++round) {
      cluster_.pass(rate.period() / 3);
      converse(group);
    }
    const auto presses = std::span(cluster_.presses()).subspan(fresh);
    if (std::ranges::count_if(group, is_well_seated) == kMembers &&
        std::ranges::any_of(presses, [](const Press& press) { return press.answered.has_value(); }))
      return true;
  }
  return false;
}

void Mover::require_recovery() {
  for (const ProcessPtr& process : cluster_.processes()) {
    process->clock_error = process->extra_lead = {};
    process->clock_locked = process->hears_catalogue = true;
    process->wanted = cluster_.wanted;
  }
  bool is_seated = run_until_seated(20s, std::nullopt);
  if (!is_seated && has_lost_a_disk_) {
    for (const ProcessPtr& process : std::vector(cluster_.processes())) restart(process, process->disk);
    cluster_.checker().forgive_losses();
    cluster_.call_era();
    is_seated = run_until_seated(20s, std::nullopt);
  }
  if (!is_seated)
    throw Violation("progress: the seats did not come to the wanted routers" + cluster_.describe());
  if (cluster_.setup().rate.frames <= 4) {
    const ProcessPtr seated = *std::ranges::find_if(
        cluster_.processes(), [](const ProcessPtr& each) { return each->logic->votes(); });
    if (!run_until_seated(40s, node_of(seated->member)))
      throw Violation("progress: no spare took the seat" + cluster_.describe());
  }
  cluster_.checker().require_honest_airings();
}

}  // namespace framelock::schedule::sim
