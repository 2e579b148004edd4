#include "sim/machine.h"

#include "drill/record/recorder.h"
#include "io/socket_port.h"
#include "node/time_note.h"
#include "sim/world.h"
#include "wire/quiet.h"

namespace framelock::sim {
namespace {

/// What a poll takes when it leaves more to do.
constexpr Duration kBusyPoll = 10us;
/// The least that one takes of a core.
constexpr Duration kLeastPoll = 1us;
/// As in a real thread (io/loop.cpp), sending and reading take turns of this length.
constexpr Duration kTurn = 500us;
/// After this long, it gives its core to any other thread that is waiting.
constexpr Duration kLongestRun = 3ms;

MonoTime draw_uptime(std::uint64_t seed) { return MonoTime(1h + from_ms(Chance(~seed).share() * 1e9)); }

ShowPtr numbered(Show show, std::uint64_t version) {
  show.version = version;
  return std::make_shared<const Show>(std::move(show));
}

}  // namespace

Machine::Machine(World& world, NodeConfig config, std::uint64_t seed)
    : world_(world),
      config_(std::move(config)),
      seed_(seed),
      clock_(world.now(), draw_uptime(seed)),
      addresses_(config_.paths.size()) {
  for (int thread = 0; thread <= config_.workers; ++thread) threads_.emplace_back(*this, thread);
  for (std::size_t path = 0; path < config_.paths.size(); ++path) {
    const Endpoint& endpoint = config_.paths[path];
    rebind(static_cast<Path>(path), endpoint.address.is_set() ? endpoint.address : endpoint.bind);
  }
}

NodeSetup Machine::setup(ShowPtr show) {
  if (records == nullptr) show = numbered(*show, reloads_ + 1);
  return {std::move(show),
          config_.id,
          Bundle{}.issue(config_.key()),
          *this,
          records != nullptr ? *records : no_disk_,
          show_key};
}

void Machine::reload(const Show& show) { node_->reload(numbered(show, ++reloads_ + 1)); }

void Machine::run(std::unique_ptr<Node> node) {
  node_ = std::move(node);
  ++runs_;
  resume();
}

void Machine::kill() {
  node_.reset();
  no_disk_.put(TimeNote::kRecord, std::nullopt, {});
  for (Thread& thread : threads_) {
    thread.waiting.clear();
    thread.waiting_bytes = 0;
  }
}

void Machine::resume() {
  for (Thread& thread : threads_) {
    thread.was_paused = paused_;
    thread.wake();
  }
  paused_ = false;
}

void Machine::stall(int thread, Duration span) {
  MonoTime& busy_until = threads_.at(thread).busy_until;
  busy_until = std::max(busy_until, now() + span);
}

MonoTime Machine::now() const { return clock_.mono(world_.now()); }

std::unique_ptr<Observer> Machine::make_observer(WorkerKit& kit) {
  return std::make_unique<drill::Recorder>(
      kit, drill::Probes{
               on_record, [this] { return world_.now(); }, [this] { return now(); },
               [this](Id camera) { return cameras_off.contains(camera) || free_cameras.contains(camera); }});
}

void Machine::slew_clock(Duration by, double ppm) { clock_.slew(world_.now(), by, ppm); }

void Machine::set_drift(double ppm) {
  clock_.set_drift(world_.now(), ppm);
  for (Thread& thread : threads_) thread.wake();
}

void Machine::rebind(Path path, const Address& address) {
  const Address old = std::exchange(addresses_.at(path), address);
  for (Thread& thread : threads_) {
    if (old.is_set()) world_.sockets_.erase(old.plus(thread.index));
    if (address.is_set()) world_.sockets_[address.plus(thread.index)] = {&thread, path};
  }
}

void Machine::Thread::send(const Batch& batch) {
  const Address& from = machine.addresses_.at(batch.path);
  if (from.is_set()) machine.world_.carry(machine, from.plus(index), batch);
  spend(costs.of_send(batch.bytes.size()));
  pay_for(batch);
}

void Machine::Thread::spend(Duration time) {
  cpu_time += time;
  if (machine.processor) busy_until = std::max(busy_until, machine.now()) + time;
}

void Machine::Thread::pay_for(const Batch& batch) {
  if (index == kControlThread || machine.packet_cost == 0ns) return;
  busy_until = std::max(busy_until, machine.now());
  batch.for_each_packet([&](Bytes /*packet*/) {
    busy_until += machine.packet_cost;
    time_waited += machine.packet_cost;
  });
}

void Machine::Thread::read(Actor& actor) {
  const auto& [arrived, path, parcel] = waiting.front();
  const Batch batch{path, parcel.from, parcel.bytes, parcel.packet_bytes};
  actor.receive(arrived, batch);
  spend(costs.of_read(batch.bytes.size()));
  pay_for(batch);
  waiting_bytes -= parcel.bytes.size();
  waiting.pop_front();
}

void Machine::Thread::wake() {
  moderator.note_interrupt(0);
  const MonoTime now = machine.now();
  due = std::min(due, std::max(now, moderator.held_until()));
  machine.world_.set_timer(*this, due <= now ? machine.world_.now() : machine.clock_.when(due));
}

void Machine::Thread::receive(Path path, Datagrams& parcel) {
  const std::size_t room = index == kControlThread ? kControlBufferBytes : kMediaBufferBytes;
  if (!machine.node_) return;
  if (waiting_bytes >= room) {
    ++overflows;
    return;
  }
  waiting_bytes += parcel.bytes.size();
  waiting.push_back({machine.now(), path, std::move(parcel)});
  const Bytes bytes = waiting.back().parcel.bytes;
  if (index == kControlThread && is_quiet(bytes)) return;
  moderator.note_interrupt(bytes.size());
  wake();
}

void Machine::Thread::take_turn(Actor& actor) {
  const MonoTime now = machine.now();
  if (!std::exchange(has_more, false)) spend(costs.turn);
  // A process that was paused may well look at the time before it reads its sockets.
  if (std::exchange(was_paused, false)) actor.poll(now);
  while (!waiting.empty()) read(actor);
  moderator.end_turn(now, actor.longest_holdoff());
  due = now + 1h;
  const MonoTime wanted = actor.poll(now);
  due = std::min(due, wanted > now ? wanted : now + kBusyPoll);
  has_more = wanted <= now;
  moderator.note_timer(due);
  machine.world_.set_timer(*this, machine.clock_.when(due));
}

/// The poll that follows a read comes in the next turn, when the time for that read has passed.
void Machine::Thread::take_slow_turn(Actor& actor) {
  const MonoTime now = busy_until = machine.now();
  was_paused = false;
  due = now + 1h;
  MonoTime wanted = actor.poll(now);
  while (wanted <= now && now < busy_until && busy_until < now + kTurn) {
    wanted = actor.poll(now);
    busy_until += kBusyPoll;
  }
  if (!waiting.empty()) wanted = now;
  for (const MonoTime ends = busy_until + kTurn; !waiting.empty() && busy_until < ends;) read(actor);
  due = std::min(due, wanted > now ? wanted : now + kBusyPoll);
  machine.world_.set_timer(*this, machine.clock_.when(due));
}

void Machine::Thread::queue_for_core() {
  leave_core();
  stage = Stage::kQueued;
  machine.processor->take(machine.config_.role == Role::kReceiver && index != kControlThread, [this] {
    stage = Stage::kReading;
    stage_began = running_since = machine.now();
    if (!has_more) spend(costs.turn);
    machine.world_.set_timer(*this, machine.world_.now());
  });
}

void Machine::Thread::leave_core() {
  if (stage < Stage::kReading) return;
  stage = Stage::kAsleep;
  machine.processor->give_back();
}

/// Does one read or poll. The next comes when the time for this one has passed.
void Machine::Thread::step_on_core(Actor& actor) {
  const MonoTime now = machine.now();
  if (stage == Stage::kAsleep) return queue_for_core();
  if (stage == Stage::kPolling && due > now) {
    has_more = false;
    leave_core();
    return machine.world_.set_timer(*this, machine.clock_.when(due));
  }
  if (stage == Stage::kPolling && (!has_more || now >= stage_began + kTurn)) {
    if (now - running_since > kLongestRun) return queue_for_core();
    std::tie(stage, stage_began) = std::pair(Stage::kReading, now);
  }
  if (stage == Stage::kReading && (waiting.empty() || now >= stage_began + kTurn)) {
    std::tie(stage, stage_began) = std::pair(Stage::kPolling, now);
    is_drained = waiting.empty();
  }
  const std::uint64_t coded_before = codec::bytes_coded_by_thread();
  stage == Stage::kReading ? read(actor) : poll_on_core(actor);
  spend(machine.coded_byte_cost * static_cast<Duration::rep>(codec::bytes_coded_by_thread() - coded_before));
  machine.world_.set_timer(*this, machine.clock_.when(busy_until));
}

void Machine::Thread::poll_on_core(Actor& actor) {
  const MonoTime now = machine.now();
  moderator.end_turn(now, actor.longest_holdoff());
  due = now + 1h;
  const MonoTime wanted = actor.poll(now);
  has_more = wanted <= now;
  if (busy_until <= now) spend(kLeastPoll);
  due = std::min(due, wanted);
  moderator.note_timer(due);
  if (!waiting.empty()) due = std::min(due, is_drained ? std::max(now, moderator.held_until()) : now);
}

void Machine::Thread::on_timer() {
  timer = ShowTime::max();
  if (!machine.node_ || machine.paused_) return leave_core();
  if (stage == Stage::kQueued) return;
  due = std::max(due, busy_until);
  if (const MonoTime next = stage == Stage::kAsleep ? due : busy_until; machine.now() < next)
    return machine.world_.set_timer(*this, machine.clock_.when(next));
  try {
    Actor& actor = index == kControlThread ? *machine.node_ : machine.node_->worker(index - 1);
    if (machine.processor) return step_on_core(actor);
    index != kControlThread&& machine.packet_cost > 0ns ? take_slow_turn(actor) : take_turn(actor);
  } catch (const std::exception& error) {
    if (!machine.on_exit) throw;
    machine.kill();
    machine.on_exit(error);
  }
}

}  // namespace framelock::sim
