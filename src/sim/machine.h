// A simulated machine, which runs one node at a time.
#pragma once

#include <deque>
#include <set>

#include "impairment/chance.h"
#include "node/node.h"
#include "sim/host_clock.h"
#include "sim/processor.h"
#include "sim/work.h"
#include "wire/moderation.h"

namespace framelock::sim {

class World;

/// Packets on their way, laid end to end as in a Batch.
struct Datagrams {
  Address from;
  Address to;
  Buffer bytes;
  std::size_t packet_bytes = 0;
};

class Machine final : public Host {
 public:
  /// World::add_machine makes these.
  Machine(World& world, NodeConfig config, std::uint64_t seed);
  ~Machine() override { kill(); }

  /// Starts `Role(NodeSetup, arguments...)` with its proper secret, in place of whatever was running.
  template <class Role, class... Arguments>
  Role& start(const ShowPtr& show, Arguments&&... arguments) {
    kill();
    auto made = std::make_unique<Role>(setup(show), std::forward<Arguments>(arguments)...);
    Role& role = *made;
    run(std::move(made));
    return role;
  }
  NodeSetup setup(ShowPtr show);
  void run(std::unique_ptr<Node> node);
  /// For a node that is tried without a catalogue: makes that file its next version.
  void reload(const Show& show);
  /// Destroys the node, so it must not be called from the node's own code.
  void kill();
  /// Packets wait in its sockets, as far as there is room.
  void pause() { paused_ = true; }
  void resume();
  /// One thread alone stands still, as when its core is taken away.
  void stall(int thread, Duration span);

  /// Null unless one is running.
  Node* node() const { return node_.get(); }
  /// How many nodes it has started.
  std::uint64_t runs() const { return runs_; }
  bool paused() const { return paused_; }
  const NodeConfig& config() const { return config_; }
  MonoTime now() const;

  void step_clock(Duration by) { clock_.step(by); }
  void slew_clock(Duration by, double ppm);
  void set_drift(double ppm);
  /// Changes the address at which others see it on one path, as a NAT does. The old one goes dead.
  void rebind(Path path, const Address& address);

  /// Its disk. Without one there is no catalogue, and a router takes the show that it is given for version 1.
  Records* records = nullptr;
  PublicKey show_key{};
  /// Gets each line of the node's record. Without it, the node keeps none.
  std::function<void(std::string_view line)> on_record;
  /// Hears of an exception that has ended the node. Without it, the exception ends the simulation.
  std::function<void(const std::exception& error)> on_exit;
  std::set<Id> cameras_off;
  std::set<Id> free_cameras;  ///< It makes no test signal for these, since they send RTP.
  /// Set it before the node starts, for work to take its time on those cores. Without one it is only counted.
  std::shared_ptr<Processor> processor;
  /// What a fault adds to each packet that a worker sends or reads. This always takes its time, and
  /// as in a live drill it is a wait, which is no processor time.
  Duration packet_cost{};
  /// What each byte takes that a thread on a `processor` encodes or decodes. The usual costs allow only for
  /// short messages.
  Duration coded_byte_cost{};

  Port& port(int thread) override { return threads_.at(thread); }
  ShowTime wall(MonoTime now) override { return clock_.wall(now); }
  std::uint64_t random() override { return Chance::bits_at(seed_, drawn_++); }
  Duration cpu_time(int thread) const override { return threads_.at(thread).cpu_time; }
  Duration busy_time(int thread) const override { return cpu_time(thread) + threads_.at(thread).time_waited; }
  std::uint64_t overflows(int thread) const override { return threads_.at(thread).overflows; }
  std::unique_ptr<Observer> make_observer(WorkerKit& kit) override;

 private:
  friend World;

  /// One thread and its sockets.
  struct Thread final : Port {
    struct Waiting {
      MonoTime arrived;
      Path path = kLan;
      Datagrams parcel;
    };

    /// Where it is in the loop of a real thread (io/loop.cpp), if the machine has a processor.
    enum class Stage : std::uint8_t { kAsleep, kQueued, kReading, kPolling };

    Thread(Machine& owner, int number)
        : machine(owner), index(number), costs(costs_of(owner.config().role, number == kControlThread)) {}
    void send(const Batch& batch) override;
    void wake() override;
    void receive(Path path, Datagrams& parcel);
    void take_turn(Actor& actor);
    void take_slow_turn(Actor& actor);
    void read(Actor& actor);
    void step_on_core(Actor& actor);
    void poll_on_core(Actor& actor);
    void queue_for_core();
    void leave_core();
    void spend(Duration time);
    void pay_for(const Batch& batch);
    void on_timer();

    Machine& machine;
    int index;
    WorkCosts costs;
    Duration cpu_time{};
    Duration time_waited{};  ///< For `packet_cost`.
    MonoTime due = kNever;
    MonoTime busy_until;  ///< With the work that it has done.
    Stage stage = Stage::kAsleep;
    MonoTime stage_began;
    MonoTime running_since;
    bool has_more = false;   ///< Its last poll left more to do, so the next is of the same turn.
    bool is_drained = true;  ///< It last stopped reading because nothing was left.
    InterruptModerator moderator;
    bool was_paused = false;
    ShowTime timer = ShowTime::max();  ///< The earliest that the world holds for it.
    std::deque<Waiting> waiting;
    std::size_t waiting_bytes = 0;
    std::uint64_t overflows = 0;
  };

  World& world_;
  NodeConfig config_;
  std::uint64_t seed_;
  std::uint64_t drawn_ = 0;
  std::uint64_t runs_ = 0;
  HostClock clock_;
  std::vector<Address> addresses_;  ///< Indexed by Path.
  std::deque<Thread> threads_;
  bool paused_ = false;
  VolatileRecords no_disk_;
  std::uint64_t reloads_ = 0;
  std::unique_ptr<Node> node_;
};

}  // namespace framelock::sim
