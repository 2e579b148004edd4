// Runs real nodes on simulated machines, over a simulated network, on one thread. A seed fixes every step.
//
//   World world(usual_network(*show, seed));
//   auto& venue = world.add_machine(show->nodes.at(id)).start<Venue>(show);
//   world.after(2s, [&] { world.machine(id).kill(); });
//   world.run_for(5s);
#pragma once

#include <queue>
#include <unordered_map>

#include "impairment/network_model.h"
#include "sim/machine.h"

namespace framelock::sim {

/// The links that a show file calls usual, each with the jitter, loss and MTU of `like`.
NetworkPlan usual_network(const Show& show, std::uint64_t seed, const LinkSettings& like = {});

class World {
 public:
  /// The true time at which every world begins, in January 2027.
  static constexpr ShowTime kStart{1'799'100'000s};
  static constexpr Duration kLanDelay = 50us;

  explicit World(const NetworkPlan& plan);
  ~World();

  /// It has the addresses of `config`, and clocks that are true. Several may stand for one node.
  Machine& add_machine(const NodeConfig& config);
  /// The last that was added for this node.
  Machine& machine(Id node) { return *by_node_.at(node); }
  std::deque<Machine>& machines() { return machines_; }

  ShowTime now() const { return now_; }
  void at(ShowTime time, std::function<void()> job);
  void after(Duration wait, std::function<void()> job) { at(now_ + wait, std::move(job)); }
  void run_until(ShowTime time);
  void run_for(Duration span) { run_until(now_ + span); }
  /// Looks every millisecond. Returns how long it took, or `limit` if it never came true.
  Duration run_until(const std::function<bool()>& done, Duration limit);

  /// Makes this moment the zero of the plan's events. Call it once at most, and before `impair`.
  void start_events() { network_.start(network_time()); }
  /// Adds an event whose `at` counts from now.
  void impair(NetworkEvent event);

  /// Sees each batch as it is sent, and loses it by returning false.
  std::function<bool(const Machine& sender, const Address& from, const Batch& batch)> tap;
  /// Added to the way of what other sites send to these ports, as where a carrier picks routes by port.
  std::map<Address, Duration> port_delays;
  /// For a packet to the machine from equipment on its LAN: how long each copy that gets through is held up.
  std::vector<Duration> pass_in(const Machine& machine, std::size_t bytes);
  /// Puts packets straight into a socket.
  void inject(Datagrams parcel) { deliver_at(now_, std::move(parcel)); }

 private:
  friend Machine;

  struct Socket {
    Machine::Thread* thread = nullptr;
    Path path = kLan;
  };
  struct AddressHash {
    std::size_t operator()(const Address& address) const {
      return XXH3_64bits_withSeed(address.ip.data(), address.ip.size(), address.port);
    }
  };
  struct Event {
    ShowTime time;
    std::uint64_t order = 0;
    /// A thread's timer, or the key of a job, or the place of a parcel.
    std::variant<Machine::Thread*, std::uint64_t, std::uint32_t> what;

    bool operator<(const Event& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  MonoTime network_time() const { return MonoTime(now_ - kStart); }
  void set_timer(Machine::Thread& thread, ShowTime time);
  void carry(const Machine& sender, const Address& from, const Batch& batch);
  /// Returns the parcel's place.
  std::uint32_t deliver_at(ShowTime time, Datagrams parcel);
  void deliver(std::uint32_t place);

  std::uint64_t seed_;
  NetworkModel network_;
  ShowTime now_ = kStart;
  std::uint64_t events_made_ = 0;
  std::priority_queue<Event> events_;
  std::map<std::uint64_t, std::function<void()>> jobs_;
  std::vector<Datagrams> parcels_;
  std::vector<std::uint32_t> free_places_;
  std::unordered_map<Address, Socket, AddressHash> sockets_;
  std::map<Id, Machine*> by_node_;
  std::deque<Machine> machines_;
};

}  // namespace framelock::sim
