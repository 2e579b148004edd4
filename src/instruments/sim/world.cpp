#include "sim/world.h"

namespace framelock::sim {

NetworkPlan usual_network(const Show& show, std::uint64_t seed, const LinkSettings& like) {
  NetworkPlan plan{.seed = seed};
  for (const auto& [from, from_site] : show.sites) {
    for (const auto& [to, to_site] : show.sites) {
      if (from == to || (from_site.routers.empty() && to_site.routers.empty())) continue;
      const auto* delays = lookup(show.usual_delays, std::pair(from, to));
      for (Path path = 1; path <= show.paths && (delays == nullptr || path < delays->size()); ++path) {
        LinkSettings& link = plan.links.emplace_back(like);
        link.name = {from, to, path};
        link.delay = delays != nullptr ? delays->at(path) : show.usual_delay(from, to);
      }
    }
  }
  return plan;
}

World::World(const NetworkPlan& plan) : seed_(plan.seed), network_(plan) {}

World::~World() {
  for (Machine& machine : machines_) machine.kill();  // While every machine is still there to be sent to.
}

Machine& World::add_machine(const NodeConfig& config) {
  Machine& machine = machines_.emplace_back(*this, config, Chance::bits_at(~seed_, machines_.size()));
  by_node_[config.id] = &machine;
  return machine;
}

void World::impair(NetworkEvent event) {
  if (network_.zero() == kNever) start_events();
  event.at += network_time() - network_.zero();
  network_.add(event);
}

void World::at(ShowTime time, std::function<void()> job) {
  jobs_.emplace(++events_made_, std::move(job));
  events_.push({std::max(time, now_), events_made_, events_made_});
}

void World::set_timer(Machine::Thread& thread, ShowTime time) {
  time = std::max(time, now_);
  if (time >= thread.timer) return;
  thread.timer = time;
  events_.push({time, ++events_made_, &thread});
}

void World::run_until(ShowTime time) {
  while (!events_.empty() && events_.top().time <= time) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    if (const auto* thread = std::get_if<Machine::Thread*>(&event.what)) {
      if ((*thread)->timer == now_) (*thread)->on_timer();
    } else if (const auto* place = std::get_if<std::uint32_t>(&event.what)) {
      deliver(*place);
    } else {
      jobs_.extract(std::get<std::uint64_t>(event.what)).mapped()();
    }
  }
  now_ = std::max(now_, time);
}

Duration World::run_until(const std::function<bool()>& done, Duration limit) {
  const ShowTime start = now_;
  while (now_ - start < limit && !done()) run_for(1ms);
  return now_ - start;
}

std::vector<Duration> World::pass_in(const Machine& machine, std::size_t bytes) {
  const Fate fate = network_.passage(network_time(), Id{}, machine.config().id, kLan, nullptr).carry(bytes);
  std::vector<Duration> waits;
  for (const MonoTime arrival : std::span(fate.arrivals).first(fate.copies))
    waits.push_back(arrival - network_time());
  return waits;
}

void World::carry(const Machine& sender, const Address& from, const Batch& batch) {
  if (tap && !tap(sender, from, batch)) return;
  const Socket* socket = lookup(sockets_, batch.peer);
  if (socket == nullptr) return;
  const NodeConfig& source = sender.config();
  const NodeConfig& target = socket->thread->machine.config();
  LinkModel* link =
      source.site == target.site ? nullptr : network_.link({source.site, target.site, batch.path});
  Passage passage = network_.passage(network_time(), source.id, target.id, batch.path, link);
  const Duration* port_delay = lookup(port_delays, batch.peer);
  const ShowTime origin = kStart + (link == nullptr ? kLanDelay : port_delay != nullptr ? *port_delay : 0ns);

  // Packets that arrive together stay in one batch, as GRO would give them.
  std::uint32_t place = 0;
  MonoTime last_arrival = kNever;
  batch.for_each_packet([&](Bytes packet) {
    const Fate fate = passage.carry(packet.size());
    for (const MonoTime arrival : std::span(fate.arrivals).first(fate.copies)) {
      if (arrival != last_arrival)
        place = deliver_at(origin + arrival.time_since_epoch(), {from, batch.peer, {}, packet.size()});
      last_arrival = fate.copies == 1 ? arrival : kNever;
      Buffer& bytes = parcels_[place].bytes;
      if (bytes.size() == packet.size()) bytes.reserve(batch.bytes.size());
      bytes.insert(bytes.end(), packet.begin(), packet.end());
      bytes[bytes.size() - packet.size() + fate.corrupt_at] ^= fate.corrupt_mask;
    }
  });
}

std::uint32_t World::deliver_at(ShowTime time, Datagrams parcel) {
  if (free_places_.empty()) {
    free_places_.push_back(static_cast<std::uint32_t>(parcels_.size()));
    parcels_.emplace_back();
  }
  const std::uint32_t place = free_places_.back();
  free_places_.pop_back();
  parcels_[place] = std::move(parcel);
  events_.push({time, ++events_made_, place});
  return place;
}

void World::deliver(std::uint32_t place) {
  Datagrams parcel = std::move(parcels_[place]);
  free_places_.push_back(place);
  const Socket* socket = lookup(sockets_, parcel.to);
  if (socket != nullptr) socket->thread->receive(socket->path, parcel);
}

}  // namespace framelock::sim
