#include "sim/show/sim_cluster.h"

#include <fmt/core.h>

#include "receiver/receiver.h"
#include "router/router.h"
#include "show/show_file.h"
#include "sim/show/founding.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

using drill::EventKind;

constexpr double kStartWithinMs = 200;
/// A process reads a new version on a thread that may be busy.
constexpr double kReloadWithinMs = 100;

bool votes_everywhere(const Status& status) {
  return std::ranges::none_of(status.metrics, [](const Metric& metric) {
    return (metric.name == "schedule_votes" || metric.name == "show_version") && metric.value == 0;
  });
}

}  // namespace

SimCluster::SimCluster(const drill::Drill& drill, const drill::Staging& staging, World& world,
                       drill::Record& record, bool is_founded)
    : drill_(drill),
      world_(world),
      record_(record),
      staging_(staging),
      lineup_(staging.opening()),
      engineer_(drill.seed, staging.show_text(lineup_)),
      opening_(engineer_.read_alone(staging.show_text(lineup_))),
      applied_text_(staging.show_text(lineup_)),
      chance_(~drill.seed) {
  for (const auto& node : opening_->nodes) {
    SimNode& sim_node = *(by_node_[node.first] = &add_node(*opening_, node.first));
    if (node.second.role == Role::kRouter && is_founded) {
      sim_node.disk.contents.records.put(std::string(kVersionRecord), encode(engineer_.first_version()));
      found_eras(sim_node.disk, *opening_, node.first);
    }
    world_.after(from_ms(kStartWithinMs * chance_.share()), [this, &sim_node] { start(sim_node); });
  }
  // Only a twin that is in touch can tell a late picture from a late way, and an excuse says there may be
  // none.
  const bool is_delayed =
      std::ranges::all_of(drill.events, [](const auto& event) { return event.excuses.empty(); });
  const drill::Terms terms = drill::Terms::of(drill, {});
  for (const Id camera : terms.free_cameras)
    free_cameras_.emplace_back(world, *opening_, camera, drill.seed, is_delayed);
}

SimCluster::~SimCluster() {
  for (SimNode& sim_node : sim_nodes_) sim_node.machine.kill();
}

std::vector<drill::Incident> SimCluster::slips() const {
  std::vector<drill::Incident> all;
  for (const FreeCamera& camera : free_cameras_)
    all.insert(all.end(), camera.slips.begin(), camera.slips.end());
  return all;
}

Desk* SimCluster::desk(Id id) const { return dynamic_cast<Desk*>(by_node_.at(id)->machine.node()); }

SimCluster::SimNode& SimCluster::add_node(const Show& show, Id node) {
  Machine& machine = world_.add_machine(show.nodes.at(node));
  const drill::SiteSpec& site = drill_.site_of(machine.config());
  machine.step_clock(site.clock_offset);
  machine.set_drift(site.clock_drift_ppm);
  if (const drill::HostSpec* host = drill_.host_of(machine.config().name); host != nullptr && host->cores > 0)
    machine.processor = processors_.try_emplace(host, std::make_shared<Processor>(host->cores)).first->second;
  SimNode& sim_node = sim_nodes_.emplace_back(SimNode{machine, Disk(world_, machine.random())});
  machine.show_key = engineer_.first_version().file.show_key;
  machine.records = &sim_node.disk;
  machine.on_record = [this, &machine](std::string_view lines) {
    for (std::size_t end = 0; (end = lines.find('\n')) != std::string_view::npos;
         lines.remove_prefix(end + 1)) {
      if (!record_.add_line(machine.config(), lines.substr(0, end)))
        throw std::logic_error("it wrote a bad record");
    }
  };
  machine.on_exit = [this, &sim_node](const std::exception& error) {
    sim_node.disk.crash();
    const auto twin = std::ranges::find_if(twins_, [&](const auto& entry) {
      return entry.second->machine.config().id == sim_node.machine.config().id;
    });
    if (twin == twins_.end() || dynamic_cast<const Replaced*>(&error) == nullptr) {
      exits.push_back(fmt::format("{} exited: {}", sim_node.machine.config().name, error.what()));
    } else if (twin->second->kills > 0) {  // It has only now heard of a twin that has come and gone.
      world_.after(0s, [this, &sim_node] { revive(sim_node); });
    }
  };
  return sim_node;
}

void SimCluster::start(SimNode& sim_node) {
  Machine& machine = sim_node.machine;
  const auto saved = sim_node.disk.get(kVersionRecord);
  const ShowPtr show = saved ? engineer_.read(decode<Version>(*saved).value()) : opening_;
  if (!show->nodes.contains(machine.config().id)) return;
  switch (machine.config().role) {
    case Role::kVenue:
      machine.start<Venue>(show);
      break;
    case Role::kRouter:
      machine.start<Router>(show, sim_node.disk);
      break;
    case Role::kReceiver:
      machine.start<Receiver>(show);
      if (auto* receiver = dynamic_cast<Receiver*>(machine.node())) receiver->connect(outlet_);
      break;
    case Role::kDesk:
      machine.start<Desk>(show);
      break;
  }
  machine.node()->set_on_version([this, &sim_node](const VersionPtr& /*version*/) {
    world_.after(from_ms(kReloadWithinMs * chance_.share()) + slow_readers[sim_node.machine.config().id],
                 [this, &sim_node, run = sim_node.machine.runs()] {
                   const Node* node = sim_node.machine.node();
                   if (node != nullptr && sim_node.machine.runs() == run)
                     use_version(sim_node, *node->version());
                 });
  });
  if (sim_node.pauses > 0) machine.pause();
}

void SimCluster::use_version(SimNode& sim_node, const Version& version) {
  const ShowPtr& show = engineer_.read(version);
  const std::pair used(sim_node.machine.runs(), version.number);
  if (std::exchange(sim_node.version_used, used) == used) return;
  if (!show->nodes.contains(sim_node.machine.config().id)) return stop(sim_node);
  add_new_nodes(version);
  const Show& running = sim_node.machine.node()->show();
  if (running.rate == show->rate) return sim_node.machine.node()->reload(show);
  sim_node.machine.kill();
  start(sim_node);
}

/// As `framelock join` would.
void SimCluster::add_new_nodes(const Version& version) {
  const ShowPtr& show = engineer_.read(version);
  for (const auto& [id, node] : show->nodes) {
    if (by_node_.contains(id)) continue;
    SimNode& added = *(by_node_[id] = &add_node(*show, id));
    added.disk.contents.records.put(std::string(kVersionRecord), encode(version));
    start(added);
  }
}

void SimCluster::apply(Id through, std::string text, Insistence insistence,
                       std::function<void(const ApplyAnswer&)> done) {
  Node& node = *by_node_.at(through)->machine.node();
  node.apply(engineer_.approve(*node.version(), std::move(text), insistence), std::move(done));
}

/// As an engineer would, once its twin has been removed.
void SimCluster::revive(SimNode& sim_node) {
  if (sim_node.machine.node() == nullptr && sim_node.kills == 0) start(sim_node);
}

void SimCluster::stop(SimNode& sim_node) {
  sim_node.machine.kill();
  sim_node.disk.crash();
}

void SimCluster::time_rejoin(SimNode& sim_node, ShowTime started) {
  world_.after(50ms, [this, &sim_node, started] {
    Node* node = sim_node.machine.node();
    if (node == nullptr || sim_node.machine.paused()) return;
    longest_rejoin = std::max(longest_rejoin, world_.now() - started);
    if (!votes_everywhere(node->status(sim_node.machine.now()))) time_rejoin(sim_node, started);
  });
}

/// The real store sets a corrupt file aside, which leaves an empty disk.
void SimCluster::restore_disk(SimNode& sim_node, const SimNode& from, drill::Disk kind) {
  if (kind != drill::Disk::kKept) disk_losses.push_back(world_.now());
  sim_node.disk.contents = kind == drill::Disk::kKept  ? from.disk.contents
                           : kind == drill::Disk::kOld ? from.old_disk
                                                       : Disk::Contents();
}

/// As an engineer would, through any desk that is well, and again until the show has the drill's file.
void SimCluster::apply_lineup() {
  const std::string text = staging_.show_text(lineup_);
  if (text == applied_text_) return;
  world_.after(50ms, [this] { apply_lineup(); });
  const auto is_well = [](const auto& entry) {
    const Machine& machine = entry.second->machine;
    const VersionPtr version = machine.node() != nullptr ? machine.node()->version() : nullptr;
    return machine.config().role == Role::kDesk && !machine.paused() && version && !version->proposed;
  };
  const auto desk = std::ranges::find_if(by_node_, is_well);
  if (desk == by_node_.end()) return;
  const VersionPtr version = desk->second->machine.node()->version();
  if (version->file.text == text) applied_text_ = text;
  if (version->file.text == text || (version->number == applying_over_ && world_.now() < applying_until_))
    return;
  applying_over_ = version->number;
  applying_until_ = world_.now() + 20s;
  apply(desk->first, text, text == refused_text_ ? Insistence::kForce : Insistence::kAsk,
        [this, text](const ApplyAnswer& answer) {
          if (answer.result == ApplyResult::kRefused) refused_text_ = text;
        });
}

void SimCluster::start_events() {
  world_.start_events();
  const auto copy_disks = [this] {
    for (SimNode& sim_node : sim_nodes_) sim_node.old_disk = sim_node.disk.contents;
  };
  copy_disks();  // For an event that comes before the usual copy.
  world_.after(drill::kOldDiskAt, copy_disks);
  for (const drill::Event& event : drill_.events) {
    world_.after(event.at, [this, &event] { set(event, true); });
    if (event.lasts) world_.after(event.at + *event.lasts, [this, &event] { set(event, false); });
  }
}

void SimCluster::set(const drill::Event& event, bool on) {
  if (event.kind == EventKind::kCameraOff) {
    for (const std::string& camera : event.cameras) {
      for (const std::string& gateway : drill_.nodes_named(camera.substr(0, camera.find('/')))) {
        auto& off = by_node_.at(id_of(gateway))->machine.cameras_off;
        on ? void(off.insert(id_of(camera))) : void(off.erase(id_of(camera)));
      }
    }
  } else if (event.kind >= EventKind::kAddCamera && event.kind <= EventKind::kSetDelay) {
    if (!on) return;
    lineup_.apply(drill_, event, world_.now());
    apply_lineup();
  } else {
    for (const std::string& node : event.nodes) set_on_node(event, on, *by_node_.at(id_of(node)));
  }
}

void SimCluster::set_on_node(const drill::Event& event, bool on, SimNode& sim_node) {
  const int sign = on ? 1 : -1;
  switch (event.kind) {
    case EventKind::kKill:
      sim_node.kills += sign;
      if (on) return stop(sim_node);
      if (sim_node.machine.node() == nullptr) restore_disk(sim_node, sim_node, event.disk);
      if (sim_node.kills > 0) return;
      start(sim_node);
      return time_rejoin(sim_node, world_.now());
    case EventKind::kMove: {
      if (on) return stop(sim_node);
      lineup_.apply(drill_, event, world_.now());
      apply_lineup();
      const Id id = sim_node.machine.config().id;
      SimNode& moved = *(by_node_[id] = &add_node(*parse_show(staging_.show_text(lineup_)), id));
      restore_disk(moved, sim_node, event.disk);
      start(moved);
      return time_rejoin(moved, world_.now());
    }
    case EventKind::kTwin:
      return set_twin(event, on, sim_node);
    case EventKind::kPause:
      sim_node.pauses += sign;
      return sim_node.pauses > 0 ? sim_node.machine.pause() : sim_node.machine.resume();
    case EventKind::kSlowDisk:
      sim_node.disk.slower += sign * event.amount;
      return;
    case EventKind::kSlowThreads:
      sim_node.machine.packet_cost += sign * event.amount;
      return;
    case EventKind::kDelay:
      if (!event.media_only) return;
      for (const int path : event.links.paths) {
        const NodeConfig& config = sim_node.machine.config();
        for (int worker = 1; worker <= config.workers; ++worker)
          world_.port_delays[config.paths.at(path).address.plus(worker)] += sign * event.amount;
      }
      return;
    case EventKind::kFullDisk:
      sim_node.disk.full += sign;
      return;
    case EventKind::kClockStep:
      return sim_node.machine.step_clock(sign * event.amount);
    default:  // The network's own.
      return;
  }
}

void SimCluster::set_twin(const drill::Event& event, bool on, SimNode& sim_node) {
  if (!on) {
    ++twins_.at(&event)->kills;
    stop(*twins_.at(&event));
    return revive(sim_node);
  }
  drill::Lineup lineup = lineup_;
  lineup.machines.at(event.nodes.front()) = lineup_.spare_machine(drill_, event);
  const ShowPtr show = parse_show(staging_.show_text(lineup), "the twin's show");
  SimNode& twin = *(twins_[&event] = &add_node(*show, sim_node.machine.config().id));
  restore_disk(twin, sim_node, event.disk);
  start(twin);
}

}  // namespace framelock::sim
