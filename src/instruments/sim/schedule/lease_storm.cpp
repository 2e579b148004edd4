// Leases with nobody keeping time: the real state machine, lessors and holders, under any order of events.
#include <fmt/core.h>

#include "impairment/chance.h"
#include "schedule/lease_holder.h"
#include "schedule/lessor.h"
#include "sim/schedule/runs.h"

namespace framelock::schedule::sim {
namespace {

constexpr int kSteps = 1500;
constexpr FrameNumber kFirstTick = 1000;
constexpr std::array kOutputs{Id{1}, Id{2}};
constexpr std::array kReceivers{Id{11}, Id{12}};
constexpr std::size_t kLevels = 2;
/// A message may be passed by this many later ones, and now and then by any number.
constexpr std::size_t kUsualDisorder = 8;

class LeaseStorm {
 public:
  explicit LeaseStorm(std::uint64_t seed) : chance_(seed) {
    apply_cold_start(state_, kFirstTick);
    apply_slot(state_, tick_, 0, {adoption(true)});
    for (const Id receiver : kReceivers) start(receiver);
  }

  RunCounts run() {
    for (int step = 0; step < kSteps; ++step) {
      const std::uint64_t draw = chance_.below(1000);
      if (draw < 60) {
        commit();
      } else if (draw < 700) {
        deliver();
      } else if (draw < 945) {
        play(pick(processes_));
      } else if (draw < 990) {
        press();
      } else if (draw < 997) {
        start(pick(kReceivers));
      } else {
        cold_start();
      }
    }
    for (const Played& played : played_) {
      const Sources* decided = lookup(decided_, played.place);
      if (decided != nullptr && *decided != played.sources)
        throw Violation(
            fmt::format("leases: frame {} was played with the wrong sources", played.place.second));
    }
    return counts_;
  }

 private:
  /// One life of a receiver. It may go on playing after the next has begun.
  struct Process {
    Id receiver{};
    LeaseHolder holder;
    FrameNumber next = 0;
  };
  struct Letter {
    int member = 0;
    Id receiver{};
    std::variant<Lease, Hold, HolderMessage> body;
  };
  struct Played {
    std::pair<Id, FrameNumber> place;
    Sources sources;
  };

  template <class Items>
  auto pick(Items& items) -> decltype(items[0]) {
    return items[chance_.below(items.size())];
  }
  FrameNumber up_to(int most) { return static_cast<FrameNumber>(chance_.below(most + 1)); }
  Id fresh_source() { return Id{++sources_}; }

  Adopt adoption(bool has_all) {
    Adopt adopt{.version = state_.adoption.version + 1};
    for (const Id output : std::span(kOutputs).first(has_all ? kOutputs.size() : 1))
      adopt.outputs[output] = {Sources(kLevels, fresh_source())};
    return adopt;
  }

  void start(Id receiver) {
    if (chance_.happens(0.7))
      std::erase_if(processes_, [&](const Process& old) { return old.receiver == receiver; });
    processes_.push_back({receiver, LeaseHolder(chance_.below(~0ULL)), tick_});
  }

  /// A take of one level or all, of one output or both. Or a booking, or a cancel of the last.
  void press() {
    Command command{.id = {"anna", ++sequence_}, .operator_name = "anna", .pressed = tick_};
    Take take;
    for (const Id output : kOutputs) {
      if (chance_.happens(0.4) && !(take.changes.empty() && output == kOutputs.back())) continue;
      const Id source = fresh_source();
      take.changes[output] =
          chance_.happens(0.3) ? only(chance_.below(kLevels), source, kLevels) : Sources(kLevels, source);
    }
    command.action = take;
    if (chance_.happens(0.2)) {
      const FrameNumber frame = tick_ + 1 + up_to(8);
      command.action = Take{take.changes, frame, frame, true};
      booking_ = command.id;
    } else if (chance_.happens(0.2)) {
      command.action = Cancel{booking_};
    }
    const int member = static_cast<int>(chance_.below(kMembers));
    Lessor& lessor = lessors_.at(member);
    lessor.want_hold(tick_ + (chance_.happens(0.8) ? 1 : 2), changes_of(command));
    if (const std::optional<Hold> hold = lessor.take_request()) {
      for (const Id receiver : kReceivers) wire_.push_back({member, receiver, *hold});
    }
    pending_.at(member).push_back(std::move(command));
  }

  CommandBatch batch_of(int member) {
    CommandBatch batch;
    Lessor& lessor = lessors_.at(member);
    std::set<Id> reachable(kReceivers.begin(), kReceivers.end());
    if (chance_.happens(0.02)) reachable.erase(pick(kReceivers));  // It may be wrong.
    batch.holders = lessor.take_changes(state_.leases, reachable);
    if (has_all_outputs_ != (state_.outputs.size() == kOutputs.size()))
      batch.adopt = adoption(has_all_outputs_);
    batch.version = batch.adopt ? batch.adopt->version : state_.adoption.version;
    if (chance_.happens(0.2)) return batch;
    for (Command& command : std::exchange(pending_.at(member), {})) {
      Held held = lessor.held(changes_of(command));
      batch.commands.push_back({.command = std::move(command), .held = std::move(held)});
    }
    return batch;
  }

  void commit() {
    ++tick_;
    has_all_outputs_ = chance_.happens(has_all_outputs_ ? 0.98 : 0.5);  // Reloads.
    PerMember<CommandBatch> batches;
    for (int member = 0; member < kMembers; ++member) batches.at(member) = batch_of(member);
    for (int member = 0; member < kMembers; ++member) {
      for (const Answer& answer : apply_slot(state_, tick_, member, batches.at(member))) {
        ++counts_.answers;
        const bool is_quick = answer.result == Result::kAck && !state_.leases.holders.empty() &&
                              answer.frame < tick_ + lease_frames(state_.rate);
        counts_.quick_cuts += is_quick ? 1 : 0;
      }
    }
    for (const auto& [id, output] : state_.outputs) {
      if (tick_ >= output.first_frame)
        decided_[{id, tick_}] = cut_in_force(output.cuts, tick_)->second.cameras;
    }
    if (chance_.happens(0.1)) saved_leases_ = state_.leases;
    const int member = static_cast<int>(chance_.below(kMembers));
    for (const Id receiver : kReceivers) {
      wire_.push_back(
          {member, receiver, write_lease(state_, generation_, tick_, receiver, kOutputs, generation_)});
      if (chance_.happens(0.5)) wire_.push_back({member, receiver, odd_lease(receiver)});
    }
  }

  /// From a router on another file, which has one of the outputs, and another window.
  Lease odd_lease(Id receiver) {
    const std::array outputs{pick(kOutputs)};
    return write_lease(state_, generation_, tick_, receiver, outputs,
                       std::max(generation_, tick_ - up_to(3)));
  }

  /// The disks have every acknowledged cut, but perhaps an old list of holders.
  void cold_start() {
    tick_ += up_to(1);
    generation_ = tick_ + 1;
    state_.leases = chance_.happens(0.5) ? saved_leases_ : Leases{};
    apply_cold_start(state_, generation_);
    commit();
  }

  void deliver() {
    if (wire_.empty()) return;
    const std::size_t among = chance_.happens(0.05) ? wire_.size() : std::min(wire_.size(), kUsualDisorder);
    const auto at = wire_.end() - 1 - static_cast<std::ptrdiff_t>(chance_.below(among));
    const Letter letter = *at;
    if (chance_.happens(0.8)) wire_.erase(at);
    if (chance_.happens(0.05)) return;
    if (const auto* message = std::get_if<HolderMessage>(&letter.body))
      return lessors_.at(letter.member).hear(letter.receiver, *message);

    Process* process = &pick(processes_);
    while (process->receiver != letter.receiver) process = &pick(processes_);
    LeaseHolder& holder = process->holder;
    std::optional<Hold> promise;
    if (const auto* hold = std::get_if<Hold>(&letter.body)) {
      promise = holder.promise(*hold);
    } else {
      holder.hear(std::get<Lease>(letter.body));
      if (holder.is_listed()) return;
    }
    wire_.push_back({letter.member, letter.receiver, HolderMessage{{}, holder.incarnation(), promise}});
  }

  /// It wanders from behind the schedule to beyond any lease, and may step back, as with a clock that is
  /// wrong.
  void play(Process& process) {
    if (process.next > tick_ + lease_frames(state_.rate) + 1) {
      if (chance_.happens(0.1)) process.next = tick_ - up_to(2);
      return;
    }
    if (chance_.happens(0.5)) return;
    const FrameNumber frame = process.next++;
    for (const Id output : kOutputs) {
      const Sources* sources = process.holder.play(output, frame);
      if (sources == nullptr) continue;
      played_.push_back({{output, frame}, *sources});
      counts_.leased_frames += frame > tick_ ? 1 : 0;
    }
  }

  Chance chance_;
  ScheduleState state_;
  Leases saved_leases_;
  FrameNumber generation_ = kFirstTick;
  FrameNumber tick_ = kFirstTick;
  bool has_all_outputs_ = true;
  PerMember<Lessor> lessors_;
  PerMember<std::vector<Command>> pending_;
  std::uint64_t sequence_ = 0;
  std::uint32_t sources_ = 100;
  CommandId booking_{"anna"};
  std::vector<Process> processes_;
  std::vector<Letter> wire_;
  std::vector<Played> played_;
  std::map<std::pair<Id, FrameNumber>, Sources> decided_;
  RunCounts counts_;
};

}  // namespace

RunCounts run_lease_storm(std::uint64_t seed) { return LeaseStorm(seed).run(); }

}  // namespace framelock::schedule::sim
