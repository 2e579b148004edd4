#include "sim/schedule/cluster.h"

#include <fmt/core.h>

#include "wire/codec.h"

namespace framelock::schedule::sim {
namespace {

constexpr std::uint32_t kOutputs = 12;
constexpr std::size_t kPastDisks = 24;
/// After a leap, the last frames stand for all.
constexpr FrameNumber kFramesAired = 4;

const Adopt& first_adoption() {
  static const Adopt outputs = [] {
    Adopt made;
    for (std::uint32_t output = 0; output < kOutputs; ++output) made.outputs[Id{output}] = {{Id{0}}};
    return made;
  }();
  return outputs;
}

void add(MemberCounters& sum, const MemberCounters& more) {
  sum.bad_reports += more.bad_reports;
  sum.joins += more.joins;
  sum.freezes += more.freezes;
  sum.ledgers_loaded += more.ledgers_loaded;
}

}  // namespace

Cluster::Cluster(const ClusterSetup& setup, Chance& chance)
    : setup_(setup), chance_(chance), checker_(setup.clocks_mostly_true) {
  for (int member = 0; member < setup.routers; ++member) {
    routers_.push_back(node_of(member));
    homes_[member].disk = start(member, std::make_shared<Stored>())->disk;
    past_disks_[member].emplace_back();
  }
  call_era();
}

void Cluster::call_era(std::optional<int> absent) {
  called_ = {.number = called_.value_or(era_).number + 1, .routers = wanted};
  absent_from_call_ = absent;
}

void Cluster::tend_era(Process& process) {
  for (int place = 0; place < kMembers && called_; ++place) {
    if (called_->routers[place] != node_of(process.member) || process.member == absent_from_call_) continue;
    process.logic->draw_ticket(called_->number);
    called_->tickets[place] = process.logic->drawn_ticket().value_or(kNoTicket);
    if (std::ranges::count(called_->tickets, kNoTicket) == (absent_from_call_ ? 1 : 0))
      era_ = *std::exchange(called_, std::nullopt);
  }
  if (era_.number != 0) process.logic->found(era_);
}

void Cluster::pass(Duration span, bool show_time_too) {
  now_ += span;
  if (show_time_too) show_time_ += span;
}

ProcessPtr Cluster::start(int member, Disk disk) {
  const ProcessPtr& process = processes_.emplace_back(std::make_shared<Process>());
  process->member = member;
  process->disk = std::move(disk);
  process->owed = checker_.answers();
  process->life_began = ++step_;
  process->wanted = wanted;
  process->host_clock_error =
      std::chrono::round<Duration>(setup_.host_clock_error.value_or(0s) * (2 * chance_.share() - 1));
  const auto batch = [this, self = process.get()](FrameNumber tick) { return batch_for(*self, tick); };
  const auto fetch = [self = process.get()](MonoTime now, Id source, const PartName& part) {
    auto begun =
        std::make_shared<PartFetch>(PartFetch{.source = source, .pieces = {{{part}}}, .progressed = now});
    self->fetches.push_back(begun);
    return begun;
  };
  if (setup_.are_ledgers_long) process->carrier.emplace(LedgerCarrier{process->shelf, fetch, 0});
  process->logic.emplace(MemberSetup{.node = node_of(member),
                                     .rate = setup_.rate,
                                     .random = [this] { return chance_.below(UINT64_MAX); },
                                     .batch_for = batch,
                                     .carrier = process->carrier ? &*process->carrier : nullptr},
                         *process->disk);
  process->life = process->logic->life();
  process->knowledge = knowledge_of(process->disk);
  started_on_[process->life.process] = {member, process->disk};
  ++milestones_;
  return process;
}

void Cluster::kill(const ProcessPtr& process) {
  add(of_the_dead_, process->logic->counters());
  process->alive = false;
  processes_.erase(std::ranges::find(processes_, process));
}

std::vector<Packet> Cluster::poll(Process& process) {
  if (process.hears_catalogue) tend_era(process);
  const auto [one, other] = peers_of(process.member % kMembers);
  const Timebase timebase{
      .locked = process.clock_locked, .mono_origin = now_, .show_origin = show_time_ + process.clock_error};
  Conditions conditions{timebase, setup_.rate, production_, setup_.lead + process.extra_lead};
  conditions.wanted = process.wanted;
  conditions.spares = spares;
  conditions.ready = routers_;
  conditions.links.fill({setup_.hops[0], true});
  conditions.links[one] = {setup_.hops[other], true};
  conditions.links[other] = {setup_.hops[one], true};
  conditions.usual = setup_.hops;
  if (setup_.host_clock_error)
    conditions.least_generation =
        static_cast<std::uint64_t>((show_time_ + process.host_clock_error).time_since_epoch() / 1us);
  conditions.desks.is_whole = process.hears_desk;
  if (setup_.desk_remembers && process.hears_desk) {
    conditions.desks.answered = {&desks_answers_, 1};
    conditions.known = desks_seating_;
  }
  Effects effects = process.logic->poll(now_, conditions);
  if (effects.wake <= now_) throw Violation("progress: a router asks to be woken in the past");
  process.wake = effects.wake;
  forks_ += effects.other_history ? 1 : 0;
  observe(process);
  if (effects.save) {
    ++traffic_.saves;
    traffic_.saved_bytes += encode(*effects.save).size();
    process.saving_joined = effects.save->snapshot ? process.joined : std::nullopt;
    process.saving_knowledge = process.knowledge;
    process.saving_knowledge.promised = effects.save->papers.number;
    if (effects.save->snapshot || !effects.save->ticks.empty()) {
      process.saving_knowledge.saved = process.logic->ledger().point();
      process.saving_knowledge.is_put_back = false;
    }
    process.saving = std::move(effects.save);
  }
  std::vector<Packet> packets;
  for (const Report& report : effects.reports) {
    checker_.sent(report);
    packets.push_back({process.member, member_of(report.to), ++step_, encode(report),
                       process.logic->ledger().point(), process.knowledge.saved});
    if (report.standing.starting && report.standing.starting->proposal)
      judge_proposal(*report.standing.starting->proposal);
    if (report.standing.starting) last_asked_[process.member][process.disk] = step_;
    ++traffic_.reports;
    traffic_.report_bytes += packets.back().bytes.size();
  }
  return packets;
}

Knowledge& Cluster::knowledge_of(const Disk& disk) {
  if (!knowledge_.contains(disk)) knowledge_[disk] = Knowledge::of(*disk);
  return knowledge_[disk];
}

void Cluster::judge_proposal(const Proposal& proposal) {
  if (setup_.desk_remembers || !proposed_.insert(proposal.generation).second) return;
  std::vector<std::pair<int, Disk>> founders;
  for (const Life& life : proposal.lives) {
    if (life != kNoLife) founders.push_back(started_on_.at(life.process));
  }
  const auto misleads = [&](const auto& one, const auto& other) {
    return is_unseen_rollback(one.first, knowledge_of(one.second), furthest_[one.first],
                              knowledge_of(other.second));
  };
  if (founders.size() == 2 && (misleads(founders[0], founders[1]) || misleads(founders[1], founders[0])))
    checker_.allow_fork(proposal.generation);
}

bool Cluster::is_challenged(int member) const {
  return std::ranges::any_of(last_asked_[member], [&](const auto& asked) {
    return asked.first != homes_[member].disk && asked.second > homes_[member].joined;
  });
}

/// A part comes beside the next packet from that router, if one of its processes still has it.
void Cluster::bring_parts(int source, Process& process) {
  std::erase_if(process.fetches, [&](const std::weak_ptr<PartFetch>& each) {
    const auto fetch = each.lock();
    if (!fetch || fetch->source != node_of(source)) return !fetch;
    const PartName name = fetch->pieces.front().request.part;
    for (const ProcessPtr& sender : processes_) {
      const PartBytes part = sender->member == source ? sender->shelf.find(name) : nullptr;
      if (!part) continue;
      fetch->held[name] = std::make_shared<const Buffer>(*part);
      fetch->pieces.clear();
    }
    return fetch->is_done();
  });
}

void Cluster::deliver(const Packet& packet, Process& process) {
  bring_parts(packet.from, process);
  const Report report = decode<Report>(packet.bytes).value();
  process.logic->receive(now_, node_of(packet.from), report);
  const Ledger& ledger = process.logic->ledger();
  process.knowledge.heard = std::max(process.knowledge.heard, packet.reached);
  if (process.logic->joined() && !report.standing.starting &&
      report.standing.generation == ledger.generation &&
      packet.saved.generation == ledger.generation.number &&
      ledger.state.seats.place_of(report.standing.life)) {
    Point& seen = process.knowledge.peers_saved[packet.from];
    seen = std::max(seen, packet.saved);
  }
  if (process.logic->counters().bad_reports > 0) throw Violation("progress: a true report was taken for bad");
  observe(process);
}

void Cluster::finish_save(Process& process) {
  if (!process.saving) return;
  process.disk->add(*std::exchange(process.saving, std::nullopt));
  process.logic->saved();
  const Knowledge& saved = knowledge_[process.disk] = process.saving_knowledge;
  process.knowledge.saved = saved.saved;
  process.knowledge.is_put_back = saved.is_put_back;
  Knowledge& furthest = furthest_[process.member];
  furthest.saved = std::max(furthest.saved, saved.saved);
  furthest.promised = std::max(furthest.promised, saved.promised);
  if (process.saving_joined) settle(process, *process.saving_joined);
  std::vector<Stored>& past = past_disks_[process.member];
  (past.size() < kPastDisks ? past.emplace_back() : past[1 + chance_.below(kPastDisks - 1)]) = *process.disk;
}

void Cluster::settle(const Process& process, Step joined) {
  if (joined <= homes_[process.member].joined) return;
  homes_[process.member] = {joined, process.disk};
  ++milestones_;
}

void Cluster::observe(Process& process) {
  const Member& logic = *process.logic;
  if (logic.in_dispute() || logic.counters().divergences > 0)
    throw Violation("progress: routers that agree think that they differ");
  process.knowledge.heard = std::max(process.knowledge.heard, logic.ledger().point());
  if (std::exchange(process.life, logic.life()) != process.life) process.life_began = ++step_;
  if (std::exchange(process.joins, logic.counters().joins) != process.joins) {
    process.joined = process.life_began;
    process.seen_changed = process.seen_committed = process.seen_durable = kNoTick;
    checker_.joined(logic.ledger());
    checker_.require_answers(logic.ledger(), process.owed);
    ++milestones_;
  }
  if (logic.joined() && process.seen_committed != logic.committed()) {
    checker_.committed(logic.ledger(), process.seen_changed != logic.state().changed);
    const TickRange frames =
        logic.airable().from(std::max(process.seen_committed, logic.committed() - kFramesAired) + 1);
    for (FrameNumber frame = frames.first; frame <= frames.last; ++frame)
      checker_.aired(logic.ledger(), frame);
    desks_seating_ = std::max(desks_seating_, logic.seating());
    process.seen_changed = logic.state().changed;
    process.seen_committed = logic.committed();
  }
  if (process.seen_durable != logic.durable()) release_answers(process);
}

void Cluster::release_answers(Process& process) {
  const Member& logic = *process.logic;
  const TickRange ticks{std::exchange(process.seen_durable, logic.durable()) + 1, logic.durable()};
  for (const auto& [key, answer] : logic.state().answers) {
    Press& press = presses_[key.id.sequence - 1];
    if (!ticks.contains(answer.tick) || !checker_.released(logic.ledger(), press.command, key, answer))
      continue;
    press.answered = show_time_;
    press.answer = answer;
    desks_answers_ = std::max(desks_answers_, logic.answered());
    ++milestones_;
  }
}

std::uint64_t Cluster::press() {
  const auto draw_id = [&](std::uint32_t count) {
    return Id{static_cast<std::uint32_t>(chance_.below(count))};
  };
  const std::uint64_t sequence = presses_.size() + 1;
  Take take{.not_after = next_due() + setup_.rate.frames_in(15s), .exact = chance_.happens(0.2)};
  if (take.exact) take.not_before = take.not_after = next_due() + static_cast<FrameNumber>(chance_.below(20));
  do {
    take.changes[draw_id(kOutputs)] = {draw_id(100)};
  } while (chance_.happens(0.1));
  const Command command{{"operator", sequence}, "operator", next_due(), take};
  presses_.push_back({command, key_of(command), show_time_});
  return sequence;
}

CommandBatch Cluster::batch_for(Process& process, FrameNumber tick) const {
  const ScheduleState& state = process.logic->state();
  CommandBatch batch;
  if (state.outputs.empty()) batch.adopt.emplace(first_adoption()).rate = setup_.rate;
  std::erase_if(process.inbox, [&](Process::Pending& pending) {
    const Press& press = pressed(pending.sequence);
    if (state.answers.contains(press.key)) return true;
    if (pending.offered > process.logic->committed()) return false;
    pending.offered = tick;
    batch.commands.push_back({press.command});
    return press.command.pressed < state.remembers;  // The machine is to answer it `unknown`.
  });
  return batch;
}

std::string Cluster::describe() const {
  std::string text;
  for (const ProcessPtr& process : processes_) {
    const Member& logic = *process->logic;
    text += fmt::format(
        "\n  member {}: life {}.{}, ticket {}, joined {}, votes {}, doubt {}, committed {:+} from now, "
        "generation {}, seats",
        process->member, logic.life().process % 1000, logic.life().count,
        static_cast<std::uint64_t>(process->disk->papers.ticket) % 1000, logic.joined(), logic.votes(),
        static_cast<int>(logic.doubt()), logic.committed() - next_due(), logic.ledger().generation.number);
    for (const Seat& seat : logic.state().seats.places) {
      text +=
          fmt::format(" [{} {}.{} {} {:+}]", member_of(seat.node), seat.life.process % 1000, seat.life.count,
                      static_cast<std::uint64_t>(seat.ticket) % 1000, seat.first - next_due());
    }
  }
  return text;
}

MemberCounters Cluster::counters() const {
  MemberCounters sum = of_the_dead_;
  for (const ProcessPtr& process : processes_) add(sum, process->logic->counters());
  return sum;
}

}  // namespace framelock::schedule::sim
