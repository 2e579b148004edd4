#include <fmt/core.h>

#include "node/own_status.h"

namespace framelock {
namespace {

/// A run of lost probes, or a restart, is over sooner than this.
constexpr Duration kAlarmAfter = 1s;
/// A new version reaches every node that is well in less than this.
constexpr Duration kSpreadsWithin = 5s;

void add_counters(const LinkCounters& counters, Status& status) {
  const auto add = [&](const char* name, Labels labels, std::uint64_t count) {
    status.add(name, std::move(labels), static_cast<double>(count));
  };
  add("control_packets_sent_total", {}, counters.packets_sent);
  add("control_sent_bytes_total", {}, counters.bytes_sent);
  add("control_packets_accepted_total", {}, counters.packets_accepted);
  for (const auto& [reason, count] : {std::pair{"copy", counters.copies},
                                      {"junk", counters.junk},
                                      {"version", counters.wrong_version},
                                      {"forged", counters.forged},
                                      {"stale", counters.stale},
                                      {"malformed", counters.malformed},
                                      {"forbidden", counters.forbidden}}) {
    add("control_packets_dropped_total", {{"reason", reason}}, count);
  }
  for (const auto& [reason, count] : {std::pair{"unreachable", counters.unreachable},
                                      {"oversized", counters.oversized},
                                      {"backlogged", counters.backlogged},
                                      {"incomplete", counters.incomplete}}) {
    add("control_messages_dropped_total", {{"reason", reason}}, count);
  }
}

/// Returns whether it raised an alarm.
bool add_failed_send(MonoTime now, const Show& show, const Peer& peer, Path path, Status& status) {
  const std::string& name = peer.config->name;
  const FailedSend& failed = peer.failed_sends.at(path);
  const bool is_too_large = failed.error == std::errc::message_size;
  // A slow link tries a full-size packet only now and then.
  if (failed.at < now - (is_too_large ? 1min : kSignLasts)) return false;
  const PeerRun* run = peer.main_run(now);
  if (failed.at < now - kSignLasts && (run == nullptr || !run->ways[path].watch.narrow())) return false;
  if (is_too_large) {
    status.alarm(
        "path_mtu", name,
        fmt::format("Path {} to {} is down: this machine's interface has a smaller MTU than the show's "
                    "{}, and refuses packets of {} bytes.",
                    path, name, show.mtu, show.packet_bytes()),
        std::to_string(path));
  } else {
    status.alarm("path_down", name,
                 fmt::format("Path {} to {} is down: this machine cannot send on it ({}).", path, name,
                             std::make_error_code(failed.error).message()),
                 std::to_string(path));
  }
  return true;
}

void add_lost_probes(MonoTime now, const Show& show, const std::string& name, const PathWatch& watch,
                     Path path, bool link_up, Status& status) {
  if (watch.narrow() && watch.reachable(now)) {
    status.alarm(
        "path_mtu", name,
        fmt::format("Path {} to {} passes small packets, but drops those of {} bytes that the show's "
                    "MTU of {} allows.",
                    path, name, show.packet_bytes(), show.mtu),
        std::to_string(path));
  } else if (link_up && !watch.reachable(now) && now - watch.reached_at() > kAlarmAfter) {
    status.alarm("path_down", name,
                 watch.hearing(now)
                     ? fmt::format("Path {} to {} is down: it is heard, but does not hear.", path, name)
                     : fmt::format("Path {} to {} is down.", path, name),
                 std::to_string(path), now - watch.reached_at());
  }
}

void add_path_metrics(const std::string& name, const PathWatch& watch, Path path, const PathHealth& health,
                      Status& status) {
  const Labels labels{{"peer", name}, {"path", std::to_string(path)}};
  status.add("path_up", labels, health.up ? 1 : 0);
  status.add("path_delay_seconds", labels, to_seconds(health.delay));
  status.add("path_jitter_seconds", labels, to_seconds(health.jitter));
  status.add("path_loss_ratio", labels, health.loss);
  status.add("path_probes_received_total", labels, static_cast<double>(watch.probes_received()));
  status.add("path_probes_lost_total", labels, static_cast<double>(watch.probes_lost()));
}

/// A node may be behind while a version spreads, but one number never rightly has two files.
void add_other_version(MonoTime now, const Show& show, const Peer& peer, Status& status) {
  if (peer.differs_since == kNever) return;
  const PeerRun& run = *peer.main_run(now);
  const std::uint64_t theirs = run.versions.value_or(VersionsTold{}).in_use;
  // This node may have taken that version in this very turn, and have yet to tell its links.
  if (theirs == show.version && run.versions && run.versions->file == static_cast<std::uint32_t>(show.digest))
    return;
  // A link that nobody keeps any longer stays up for a while, with no news of either end's version.
  if (theirs != show.version && peer.differs_since >= run.heard_at - kSpreadsWithin) return;
  const std::string& name = peer.config->name;
  status.alarm("show_differs", name,
               theirs == show.version
                   ? fmt::format("{} runs another file as version {} of the show.", name, theirs)
                   : fmt::format("{} runs version {} of the show, and this node version {}.", name, theirs,
                                 show.version),
               "", now - peer.differs_since);
}

void add_faults_of_setup(MonoTime now, const Show& show, const Peer& peer, bool link_up, Status& status) {
  const std::string& name = peer.config->name;
  // A peer keeps calling. A stray packet or two is no cause for alarm.
  const OtherVersion& other = peer.other_version;
  if (!link_up && other.last_heard > now - kSignLasts &&
      other.last_heard - other.first_heard >= kAlarmAfter) {
    status.alarm("wire_version", name,
                 fmt::format("{} speaks version {} of the wire, and this node only version {}.", name,
                             other.number, kWireVersion));
  }
  if (!link_up && peer.forged_at > now - kSignLasts) {
    status.alarm(
        "wrong_secret", name,
        fmt::format("Packets in the name of {} fail authentication. Its secret may be another show's.",
                    name));
  }
  if (!link_up && peer.other_show_at > now - kSignLasts) {
    status.alarm(
        "other_show", name,
        fmt::format("{} has this show's secret, but belongs to another show, so it is not heard.", name));
  }
  if (link_up) add_other_version(now, show, peer, status);
  // After a restart, the old run was last heard before the new one was first heard.
  if (peer.runs.size() > 1 && std::ranges::count_if(peer.runs, [&](const PeerRun& each) {
                                return each.hearing(now) &&
                                       each.heard_at > peer.runs.back().started + kAlarmAfter;
                              }) > 1) {
    status.alarm("name_in_use", name, fmt::format("Two processes are running as {}.", name));
  }
}

/// A restart may be over before any alarm, and still cost frames. An idle link is too quiet to time one.
void add_restart(MonoTime now, const Peer& peer, Status& status) {
  if (peer.runs.size() < 2 || peer.wanted(now).value_or(kSlowestPace) > kSteadyPace) return;
  const MonoTime left = peer.runs.end()[-2].heard_at;
  const MonoTime back = peer.runs.back().started;
  if (back <= left) return;
  status.add("link_restart_age_seconds", {{"peer", peer.config->name}}, to_seconds(now - back));
  status.add("link_restart_gap_seconds", {{"peer", peer.config->name}}, to_seconds(back - left));
}

}  // namespace

void add_link_status(MonoTime now, const Show& show, const Mesh& mesh, Status& status) {
  add_counters(mesh.counters(), status);
  for (const auto& [id, peer] : mesh.peers()) {
    if (peer.config == nullptr) continue;
    const std::string& name = peer.config->name;
    const LinkHealth link = peer.measure(now);
    add_faults_of_setup(now, show, peer, link.up, status);
    if (!link.up && !peer.wanted(now)) continue;

    status.add("link_up", {{"peer", name}}, link.up ? 1 : 0);
    status.add("link_delay_seconds", {{"peer", name}}, to_seconds(link.delay));
    add_restart(now, peer, status);
    MonoTime reached_at = std::max(peer.wanted_since, peer.forgotten_heard_at);
    const PeerRun* run = peer.main_run(now);
    for (const Path path : peer.paths) {
      const bool is_explained = add_failed_send(now, show, peer, path, status);
      if (run == nullptr) {
        // One that has yet to be met may be only a round trip away.
        if (now - reached_at > kAlarmAfter)
          status.add("path_up", {{"peer", name}, {"path", std::to_string(path)}}, 0);
        continue;
      }
      const PathWatch& watch = run->ways[path].watch;
      if (!is_explained) add_lost_probes(now, show, name, watch, path, link.up, status);
      // Figures for every idle path would grow with the whole show, and be too rough to act on.
      if (!link.up || watch.pace(now, peer.wanted(now)).value_or(kSlowestPace) <= kSteadyPace)
        add_path_metrics(name, watch, path, link.paths.at(path), status);
      reached_at = std::max(reached_at, watch.reached_at());
    }
    if (!link.up && now - reached_at > kAlarmAfter) {
      status.alarm("peer_down", name, fmt::format("{} does not answer on any path.", name), "",
                   now - reached_at);
    }
  }
}

}  // namespace framelock
