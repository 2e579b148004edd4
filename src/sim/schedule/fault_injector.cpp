#include "sim/schedule/fault_injector.h"

#include "wire/codec.h"

namespace framelock::schedule::sim {
namespace {

void lose_ledger(Packet& packet) {
  Report report = decode<Report>(packet.bytes).value();
  report.ledger.clear();
  report.label.reset();
  packet.bytes = encode(report);
}

}  // namespace

std::vector<ProcessPtr> FaultInjector::contenders(int member) const {
  const Cluster::Home& home = cluster_.home(member);
  std::vector<ProcessPtr> found;
  std::ranges::copy_if(cluster_.processes(), std::back_inserter(found), [&](const ProcessPtr& process) {
    return process->member == member &&
           (process->disk == home.disk || !process->joined || *process->joined > home.joined);
  });
  return found;
}

bool FaultInjector::may_spoil(int member) const {
  return std::ranges::all_of(peers_of(member), [&](int peer) {
    const std::vector<ProcessPtr> rivals = contenders(peer);
    return !rivals.empty() && !cluster_.is_challenged(peer) &&
           std::ranges::all_of(
               rivals, [&](const ProcessPtr& rival) { return rival->disk == cluster_.home(peer).disk; });
  });
}

void FaultInjector::crash(const ProcessPtr& victim, bool restart) {
  if (chance_.happens(0.3)) cluster_.finish_save(*victim);
  const bool at_home = victim->disk == cluster_.home(victim->member).disk;
  const bool spare = may_spoil(victim->member);
  const bool needed = contenders(victim->member) == std::vector{victim} || (at_home && !spare);
  cluster_.kill(victim);
  if (needed || (restart && (at_home || spare))) cluster_.start(victim->member, victim->disk);
}

void FaultInjector::begin_spell() {
  for (const ProcessPtr& process : cluster_.processes()) process->hears_catalogue = chance_.happens(0.7);
}

Disk FaultInjector::spoiled_disk(int member) {
  const std::vector<Stored>& past = cluster_.past_disks(member);
  if (chance_.happens(1.0 / 3)) return std::make_shared<Stored>();
  if (chance_.happens(0.5)) return std::make_shared<Stored>(pick(chance_, past));
  return std::make_shared<Stored>(std::ranges::max(past, {}, [](const Stored& disk) {
    const Ledger ledger = Ledger::restore(disk).value();
    return std::pair(ledger.generation, ledger.next);
  }));
}

/// A store that is put back in place may show no sign of it. One that runs beside its original is a copy.
void FaultInjector::start_spoiled(int member, bool is_in_place) {
  const Disk disk = spoiled_disk(member);
  const auto is_twin = [&](const ProcessPtr& process) { return process->member == member; };
  if (is_in_place && std::ranges::none_of(cluster_.processes(), is_twin) && chance_.happens(0.7)) {
    cluster_.note_rollback(disk);
  } else {
    disk->is_copy = true;
  }
  cluster_.start(member, disk);
}

/// Tells it of a later generation that nobody runs. To leave without need must be safe.
void FaultInjector::alarm(Process& victim) {
  if (!victim.logic->joined()) return;
  Generation later = victim.logic->ledger().generation;
  ++later.number;
  const Report report{.to = node_of(victim.member),
                      .rate = cluster_.setup().rate,
                      .standing = {.life = {1}, .generation = later}};
  victim.logic->receive(cluster_.now(), node_of((victim.member + 1) % kMembers), report);
}

void FaultInjector::cause(Mishap mishap, const ProcessPtr& victim) {
  if (mishap == Mishap::kFalseAlarm) return alarm(*victim);
  if (mishap == Mishap::kCrash) return crash(victim, chance_.happens(0.7));
  if (mishap != Mishap::kBlackout) {
    if (!may_spoil(victim->member) || cluster_.processes().size() >= kMostProcesses) return;
    if (mishap != Mishap::kZombie) cluster_.kill(victim);
    start_spoiled(victim->member, mishap != Mishap::kZombie && contenders(victim->member).empty());
    if (mishap != Mishap::kBadBlackout) return;
  }
  for (int member = 0; member < kMembers; ++member) {
    for (const ProcessPtr& process : contenders(member)) crash(process, true);
  }
}

void FaultInjector::deliver(const Packet& packet, const ProcessPtr& process) {
  if (!process->alive || process->member != packet.to) return;
  cluster_.deliver(packet, *process);
  if (process->logic->replaced()) crash(process, restarts_replaced_);
}

void FaultInjector::converse(const std::vector<ProcessPtr>& group, Hitch hitch) {
  for (const ProcessPtr& sender : group) {
    if (!sender->alive) continue;
    const bool is_stalled =
        hitch == Hitch::kDisksStalled || (hitch == Hitch::kLastsDiskStalled && sender == group.back());
    if (!is_stalled) cluster_.finish_save(*sender);
    for (Packet& packet : cluster_.poll(*sender)) {
      if (hitch == Hitch::kLedgersLost || (hitch == Hitch::kFirstsLedgersLost && sender == group.front()))
        lose_ledger(packet);
      for (const ProcessPtr& recipient : group) deliver(packet, recipient);
    }
  }
}

bool FaultInjector::has_recovered(std::size_t first_fresh_press) const {
  const auto fresh = std::span(cluster_.presses()).subspan(first_fresh_press);
  const auto answered =
      std::ranges::find_if(fresh, [](const Press& press) { return press.answered.has_value(); });
  return cluster_.processes().size() == kMembers && answered != fresh.end() &&
         std::ranges::all_of(cluster_.processes(), [&](const ProcessPtr& process) {
           return process->logic->votes() && process->logic->committed() >= answered->answer.tick;
         });
}

void FaultInjector::require_recovery() {
  restarts_replaced_ = false;
  for (int member = 0; member < kMembers; ++member) {
    while (contenders(member).size() > 1) cluster_.kill(pick(chance_, contenders(member)));
  }
  const std::size_t owed = cluster_.checker().answers();
  const std::size_t first_fresh_press = cluster_.presses().size();
  for (int tick = 0; !has_recovered(first_fresh_press); ++tick) {
    if (tick == kRecoveryTicks) throw Violation("progress: sealing did not resume" + cluster_.describe());
    for (int member = 0; member < kMembers; ++member) {
      // The one that was spared may join on older replies than its dead rival did, and so be a zombie.
      if (contenders(member).empty()) cluster_.start(member, cluster_.home(member).disk);
    }
    const std::vector<ProcessPtr> everyone = cluster_.processes();
    for (const ProcessPtr& process : everyone) {
      process->clock_error = process->extra_lead = {};
      process->clock_locked = process->hears_catalogue = true;
    }
    if (tick % 4 == 0) Cluster::submit(cluster_.press(), *pick(chance_, everyone));
    for (int round = 0; round < 3; ++round) {
      cluster_.pass(cluster_.setup().rate.period() / 3);
      converse(everyone);
    }
  }
  for (const ProcessPtr& process : cluster_.processes()) {
    cluster_.checker().require_answers(process->logic->ledger(), owed);
  }
  cluster_.checker().require_honest_airings();
}

}  // namespace framelock::schedule::sim
