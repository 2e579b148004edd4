#include "drill/run/cluster.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "access/token_file.h"
#include "drill/faults/fault_layer.h"
#include "drill/report/frame_rows.h"
#include "drill/report/text_file.h"
#include "io/cores.h"
#include "io/http_client.h"
#include "show/keys/private_file.h"
#include "show/keys/secrets.h"
#include "show/show_file.h"

namespace framelock::drill {
namespace {

/// Each host gets cores that no other host has, from the last down.
void deal_cores(const Drill& drill, std::map<std::string, Machine>& machines) {
  std::vector<int> left = usable_cores();
  for (const HostSpec& host : drill.hosts) {
    if (host.cores > std::ssize(left))
      throw InputError(
          fmt::format("the drill's hosts have more cores than this machine's {}", usable_cores().size()));
    for (const std::string& node : host.nodes)
      machines.at(node).keep_to({left.end() - host.cores, left.end()});
    left.resize(left.size() - host.cores);
  }
}

}  // namespace

Cluster::Cluster(const Drill& drill, const Staging& staging, const Folder& folder, int link_board,
                 std::filesystem::path next_release)
    : drill_(drill),
      staging_(staging),
      folder_(folder),
      next_release_(next_release.empty() ? this_program() : std::move(next_release)),
      lineup_(staging.opening()) {
  write_private_file(folder.show_file(), staging.show_text(lineup_));
  show_ = load_show(folder.show_file());
  write_missing_bundles(*show_);
  const ShowPtr whole = parse_show(staging.show_text(lineup_.fullest(drill)), folder.show_file());
  for (const auto& [id, node] : whole->nodes) {
    std::filesystem::remove(folder.log(node));
    Faults& faults =
        machines_.try_emplace(node.name, folder, node, folder.show_file()).first->second.faults();
    if (!show_->nodes.contains(id)) machines_.at(node.name).kill(false);
    const SiteSpec& site = drill.site_of(node);
    faults.wall_offset_ns = site.clock_offset.count();
    faults.link_board = link_board;
    faults.drift_ppb = std::llround(site.clock_drift_ppm * 1000);
    faults.drift_origin_ns = true_time().time_since_epoch().count();
  }
  deal_cores(drill, machines_);
  if (std::ranges::count(drill.events, EventKind::kFinishUpgrade, &Event::kind) > 0)
    write_private_file(
        token_file(),
        issue_tokens(*show_, {{.name = "upgrader", .productions = {"*"}, .supervisor = true}}).front());
}

std::vector<std::string> Cluster::tend() {
  std::vector<std::string> ends;
  const auto tend_all = [&](auto& machines) {
    for (auto& [key, machine] : machines) {
      if (auto end = machine.tend()) ends.push_back(std::move(*end));
    }
  };
  tend_all(machines_);
  tend_all(twins_);
  judge_finishes(false, ends);
  return ends;
}

void Cluster::begin(const Event& event, ShowTime start) {
  bend(event, +1);
  if (event.kind == EventKind::kTwin) start_twin(event);
  if (event.kind == EventKind::kFinishUpgrade) finish_upgrade(event);
  if (event.kind == EventKind::kMove || is_change(event.kind)) rewrite_show(event, start);
}

void Cluster::undo(const Event& event) {
  twins_.erase(&event);
  bend(event, -1);
}

/// `sign` is +1 as the event begins, and -1 as it is undone.
void Cluster::bend(const Event& event, int sign) {
  for (const std::string& name : event.nodes) {
    Machine& machine = machines_.at(name);
    switch (event.kind) {
      case EventKind::kKill:
      case EventKind::kMove:
        if (sign > 0) machine.swap_disk(event.disk);
        if (event.on_next_release) machine.install(*event.on_next_release ? next_release_ : this_program());
        sign > 0 ? machine.kill(event.gently || event.kind == EventKind::kMove) : machine.revive();
        break;
      case EventKind::kPause:
        sign > 0 ? machine.pause() : machine.resume();
        break;
      case EventKind::kSlowDisk:
        machine.faults().sync_extra_ns += sign * event.amount.count();
        break;
      case EventKind::kSlowThreads:
        machine.faults().packet_extra_ns += sign * event.amount.count();
        break;
      case EventKind::kClockStep:
        machine.faults().wall_offset_ns += sign * event.amount.count();
        break;
      case EventKind::kFullDisk:
        machine.faults().disk_full = (full_disks_[name] += sign) > 0;
        break;
      case EventKind::kTwin:
        machine.add_rivals(sign);
        break;
      default:
        break;
    }
  }
  if (event.kind != EventKind::kCameraOff) return;
  for (const std::string& camera : event.cameras) {
    const int standing = cameras_off_[camera] += sign;
    if (standing != (sign > 0 ? 1 : 0)) continue;
    for (const std::string& gateway : drill_.nodes_named(camera.substr(0, camera.find('/')))) {
      auto& slots = machines_.at(gateway).faults().cameras_off;
      auto* slot = std::ranges::find_if(
          slots, [&](const auto& off) { return off == (sign > 0 ? Id{} : id_of(camera)); });
      if (slot == slots.end())
        throw InputError(fmt::format("a venue can have {} cameras off at most", slots.size()));
      *slot = sign > 0 ? id_of(camera) : Id{};
    }
  }
}

/// The twin is on a machine of its own, with a show file that says so. No other node's does.
void Cluster::start_twin(const Event& event) {
  const std::string& name = event.nodes.front();
  Lineup lineup = lineup_;
  const int machine = lineup.machines[name] = lineup.spare_machine(drill_, event);
  const auto file = folder_.cluster() / fmt::format("twin{}", machine) / "show.toml";
  write_private_file(file, "secrets = \"../secrets\"\n" + staging_.show_text(lineup));
  const NodeConfig node = load_show(file)->nodes.at(id_of(name));
  machines_.at(name).disk_as(event.disk).restore(node.store);
  twins_.try_emplace(&event, folder_, node, file).first->second.add_rivals(1);
}

void Cluster::rewrite_show(const Event& event, ShowTime start) {
  lineup_.apply(drill_, event, start + event.at);
  write_private_file(folder_.show_file(), staging_.show_text(lineup_));
  if (adds_site(event.kind)) write_missing_bundles(*load_show(folder_.show_file()));
  for (auto& [name, machine] : machines_) {
    machine.reload();
    if (owner_of(name) == event.site) adds_site(event.kind) ? machine.revive() : machine.retire();
  }
}

/// The command's output is kept beside the nodes' logs.
void Cluster::finish_upgrade(const Event& event) {
  const std::vector<std::string> command{next_release_,       "upgrade",      "--finish",  "--show",
                                         folder_.show_file(), "--token-file", token_file()};
  finishes_.try_emplace(&event, command, folder_.top() / "upgrade.log");
}

void Cluster::judge_finishes(bool is_last, std::vector<std::string>& ends) {
  for (auto at = finishes_.begin(); at != finishes_.end();) {
    auto& [event, command] = *at;
    const std::optional<int> status = is_last ? command.wait(10s).value_or(-1) : command.status();
    // With only one program there is nothing to refuse.
    const int expected = event->is_refused && next_release_ != this_program() ? 1 : 0;
    if (status && status != expected)
      ends.push_back(fmt::format("`upgrade --finish` ended with status {}, and not {}: see upgrade.log",
                                 *status, expected));
    at = status ? finishes_.erase(at) : std::next(at);
  }
}

void Cluster::keep_old_disks() {
  for (const Event& event : drill_.events) {
    if (event.disk != Disk::kOld) continue;
    for (const std::string& node : event.nodes) machines_.at(node).keep_old_disk();
  }
}

void Cluster::save_metrics() {
  const ShowPtr show = load_show(folder_.show_file());
  for (const auto& [id, node] : show->nodes) {
    if (!machines_.at(node.name).is_running()) continue;
    try {
      const auto response =
          http::fetch({node.metrics.ip_string(), node.metrics.port}, {.target = "/metrics"}, 1s);
      write_file(node_file(folder_.nodes(), node, "metrics"),
                 [&](std::ostream& out) { out << response.body; });
    } catch (const std::exception& error) {
      // On a machine that is swamped, each of the others would keep us waiting too.
      return spdlog::warn("No metrics from {}, or any node after it: {}", node.name, error.what());
    }
  }
}

std::vector<std::string> Cluster::stop() {
  std::vector<std::string> ends;
  judge_finishes(true, ends);
  twins_.clear();
  for (auto& [name, machine] : machines_) machine.ask_to_stop();
  for (auto& [name, machine] : machines_) {
    if (auto end = machine.await_stop()) ends.push_back(std::move(*end));
  }
  return ends;
}

}  // namespace framelock::drill
