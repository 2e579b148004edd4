#include "sim/schedule/fault_injector.h"

#include "wire/codec.h"

namespace framelock::schedule::sim {
namespace {

constexpr int kRecoveryTicks = 150;

void lose_ledger(Packet& packet) {
  Report report = decode<Report>(packet.bytes).value();
  report.ledger.clear();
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
    return !rivals.empty() && std::ranges::all_of(rivals, [&](const ProcessPtr& rival) {
      return rival->disk == cluster_.home(peer).disk;
    });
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

/// It may have run before this one, since, or by clocks that were far ahead, and after any number of
/// restarts.
Stored FaultInjector::disk_of_another_show() {
  if (!other_shows_.empty() && chance_.happens(0.7)) return pick(chance_, other_shows_);
  Roster roster = pick(chance_, cluster_.processes())->logic->roster();
  for (Incarnation& life : roster) {
    life = {.number = (chance_.happens(0.8) ? life.number : 0) +
                      chance_.below(pick<std::uint64_t>(chance_, {3, 1000})),
            .tag = chance_.below(UINT32_MAX)};
  }
  Ledger ledger;
  ledger.begin(roster, cluster_.next_due() + pick<FrameNumber>(chance_, {-1'000'000, 0, 1'000'000'000}));
  ++ledger.next;
  ++ledger.state.commands;
  return other_shows_.emplace_back(Stored{roster, encode(ledger)});
}

Disk FaultInjector::spoiled_disk(int member) {
  // Beside two disks that have never run, it would rightly be taken for the only one left.
  if (cluster_.checker().answers() > 0 && chance_.happens(0.3))
    return std::make_shared<Stored>(disk_of_another_show());
  const std::vector<Stored>& past = cluster_.past_disks(member);
  if (chance_.happens(1.0 / 3)) return std::make_shared<Stored>();
  if (chance_.happens(0.5)) return std::make_shared<Stored>(pick(chance_, past));
  return std::make_shared<Stored>(std::ranges::max(past, {}, [](const Stored& disk) {
    const Ledger ledger = Ledger::restore(disk).value();
    return std::pair(ledger.generation, ledger.next);
  }));
}

/// Tells it that both its peers are starting, as stale reports can. A needless freeze must be safe.
void FaultInjector::alarm(Process& victim) {
  if (!victim.logic->joined()) return;
  for (const int peer : peers_of(victim.member)) {
    const Report report{
        .from = static_cast<std::uint8_t>(peer),
        .to = static_cast<std::uint8_t>(victim.member),
        .standing = {
            .roster = victim.logic->roster(), .firm = true, .origin = victim.logic->ledger().origin}};
    victim.logic->receive(cluster_.now(), peer, report);
  }
}

void FaultInjector::cause(Mishap mishap, const ProcessPtr& victim) {
  if (mishap == Mishap::kFalseAlarm) return alarm(*victim);
  if (mishap == Mishap::kCrash) return crash(victim, chance_.happens(0.7));
  if (mishap != Mishap::kBlackout) {
    if (!may_spoil(victim->member) || cluster_.processes().size() >= kMostProcesses) return;
    if (mishap != Mishap::kZombie) cluster_.kill(victim);
    cluster_.start(victim->member, spoiled_disk(victim->member));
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
      if (hitch == Hitch::kFirstsLedgersLost && sender == group.front()) lose_ledger(packet);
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
      process->clock_locked = true;
      // Only another show's disk may need an order.
      if (!other_shows_.empty() && process->logic->doubt() == Doubt::kLaterShow) process->logic->give_order();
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
