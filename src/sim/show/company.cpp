#include "sim/show/company.h"

#include <fmt/core.h>

#include "receiver/receiver.h"
#include "router/router.h"
#include "show/show_file.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

using drill::EventKind;

constexpr double kStartWithinMs = 200;
/// Nodes take up a new show file one by one.
constexpr double kReloadWithinMs = 300;

bool votes_everywhere(const Status& status) {
  return std::ranges::none_of(status.metrics, [](const Metric& metric) {
    return metric.name == "schedule_votes" && metric.value == 0;
  });
}

}  // namespace

Company::Company(const drill::Drill& drill, const drill::Staging& staging, World& world,
                 drill::Record& record)
    : drill_(drill),
      world_(world),
      record_(record),
      staging_(staging),
      lineup_(staging.opening()),
      show_(parse_show(staging.show_text(lineup_), "the drill's show")),
      chance_(~drill.seed) {
  for (const auto& node : show_->nodes) {
    Member& member = *(by_node_[node.first] = &add_member(*show_, node.first));
    world_.after(from_ms(kStartWithinMs * chance_.share()), [this, &member] { start(member); });
  }
}

Company::~Company() {
  for (Member& member : members_) member.machine.kill();
}

Desk* Company::desk(Id id) const { return dynamic_cast<Desk*>(by_node_.at(id)->machine.node()); }

Company::Member& Company::add_member(const Show& show, Id node) {
  Machine& machine = world_.add_machine(show.nodes.at(node));
  const drill::SiteSpec& site = drill_.site_of(machine.config());
  machine.step_clock(site.clock_offset);
  machine.set_drift(site.clock_drift_ppm);
  Member& member = members_.emplace_back(Member{machine, Disk(world_, machine.random())});
  machine.on_record = [this, &machine](std::string_view lines) {
    for (std::size_t end = 0; (end = lines.find('\n')) != std::string_view::npos;
         lines.remove_prefix(end + 1)) {
      if (!record_.add_line(machine.config(), lines.substr(0, end)))
        throw std::logic_error("it wrote a bad record");
    }
  };
  machine.on_exit = [this, &member](const std::exception& error) {
    member.disk.crash();
    const auto twin = std::ranges::find_if(twins_, [&](const auto& entry) {
      return entry.second->machine.config().id == member.machine.config().id;
    });
    if (twin == twins_.end() || dynamic_cast<const Replaced*>(&error) == nullptr) {
      exits.push_back(fmt::format("{} exited: {}", member.machine.config().name, error.what()));
    } else if (twin->second->kills > 0) {  // It has only now heard of a twin that has come and gone.
      world_.after(0s, [this, &member] { revive(member); });
    }
  };
  return member;
}

void Company::start(Member& member) {
  Machine& machine = member.machine;
  const ShowPtr& show = member.own_show ? member.own_show : show_;
  switch (machine.config().role) {
    case Role::kVenue:
      machine.start<Venue>(show);
      break;
    case Role::kRouter:
      machine.start<Router>(show, member.disk);
      break;
    case Role::kReceiver:
      machine.start<Receiver>(show);
      break;
    case Role::kDesk:
      machine.start<Desk>(show);
      break;
  }
  if (member.pauses > 0) machine.pause();
}

/// As an engineer would, once its twin has been removed.
void Company::revive(Member& member) {
  if (member.machine.node() == nullptr && member.kills == 0) start(member);
}

void Company::stop(Member& member) {
  member.machine.kill();
  member.disk.crash();
}

void Company::time_rejoin(Member& member, ShowTime started) {
  world_.after(50ms, [this, &member, started] {
    Node* node = member.machine.node();
    if (node == nullptr || member.machine.paused()) return;
    longest_rejoin = std::max(longest_rejoin, world_.now() - started);
    if (!votes_everywhere(node->status(member.machine.now()))) time_rejoin(member, started);
  });
}

/// The real store sets a corrupt file aside, which leaves an empty disk.
void Company::restore_disk(Member& member, const Member& from, drill::Disk kind) {
  if (kind != drill::Disk::kKept) disk_losses.push_back(world_.now());
  member.disk.contents = kind == drill::Disk::kKept  ? from.disk.contents
                         : kind == drill::Disk::kOld ? from.old_disk
                                                     : Disk::Contents();
}

void Company::reload() {
  show_ = parse_show(staging_.show_text(lineup_), "the drill's show");
  for (const auto& [id, member] : by_node_) {
    world_.after(from_ms(kReloadWithinMs * chance_.share()), [this, &machine = member->machine] {
      if (machine.node() != nullptr) machine.node()->reload(show_);
    });
  }
}

void Company::start_events() {
  world_.start_events();
  const auto copy_disks = [this] {
    for (Member& member : members_) member.old_disk = member.disk.contents;
  };
  copy_disks();  // For an event that comes before the usual copy.
  world_.after(drill::kOldDiskAt, copy_disks);
  for (const drill::Event& event : drill_.events) {
    world_.after(event.at, [this, &event] { set(event, true); });
    if (event.lasts) world_.after(event.at + *event.lasts, [this, &event] { set(event, false); });
  }
}

void Company::set(const drill::Event& event, bool on) {
  if (event.kind == EventKind::kCameraOff) {
    for (const std::string& camera : event.cameras) {
      auto& off = by_node_.at(id_of(camera.substr(0, camera.find('/'))))->machine.cameras_off;
      on ? void(off.insert(id_of(camera))) : void(off.erase(id_of(camera)));
    }
  } else if (event.kind >= EventKind::kAddCamera && event.kind <= EventKind::kSetDelay) {
    if (!on) return;
    lineup_.apply(drill_, event, world_.now());
    reload();
  } else {
    for (const std::string& node : event.nodes) set_on_node(event, on, *by_node_.at(id_of(node)));
  }
}

void Company::set_on_node(const drill::Event& event, bool on, Member& member) {
  const int sign = on ? 1 : -1;
  switch (event.kind) {
    case EventKind::kKill:
      member.kills += sign;
      if (on) return stop(member);
      if (member.machine.node() == nullptr) restore_disk(member, member, event.disk);
      if (member.kills > 0) return;
      start(member);
      return time_rejoin(member, world_.now());
    case EventKind::kMove: {
      if (on) return stop(member);
      lineup_.apply(drill_, event, world_.now());
      reload();
      const Id id = member.machine.config().id;
      Member& moved = *(by_node_[id] = &add_member(*show_, id));
      restore_disk(moved, member, event.disk);
      start(moved);
      return time_rejoin(moved, world_.now());
    }
    case EventKind::kTwin:
      return set_twin(event, on, member);
    case EventKind::kPause:
      member.pauses += sign;
      return member.pauses > 0 ? member.machine.pause() : member.machine.resume();
    case EventKind::kSlowDisk:
      member.disk.slower += sign * event.amount;
      return;
    case EventKind::kFullDisk:
      member.disk.full += sign;
      return;
    case EventKind::kClockStep:
      return member.machine.step_clock(sign * event.amount);
    default:  // The network's own.
      return;
  }
}

void Company::set_twin(const drill::Event& event, bool on, Member& member) {
  if (!on) {
    ++twins_.at(&event)->kills;
    stop(*twins_.at(&event));
    return revive(member);
  }
  drill::Lineup lineup = lineup_;
  lineup.machines.at(event.nodes.front()) = lineup_.spare_machine(drill_, event);
  const ShowPtr show = parse_show(staging_.show_text(lineup), "the twin's show");
  Member& twin = *(twins_[&event] = &add_member(*show, member.machine.config().id));
  twin.own_show = show;
  restore_disk(twin, member, event.disk);
  start(twin);
}

}  // namespace framelock::sim
